# Bug 116: a script's push to a key outside `KEYS` woke no waiter

- **Found by** an independent model that tested clients.
- **Symptom.** Whichever waiter polled first got the element, up to 500 ms later.
- **Cause.** Only declared keys were signalled.
- **Fix.** A script records the written keys that have waiters.
- **Test.** `BlockingCommandsTest.wakesTheOldestWaiterOfAKeyThatAScriptDoesNotDeclare`
