# Bug 471: an invalid blocking pop waited at a sink

- **Found by** an independent model that tested the fix of [bug 213](213-waiting-pops-hold-memory.md).
- **Symptom.** Behind another waiter, `BLMPOP 0 1 key UP` blocked. With a timeout, it could get the null of another pop's attempt. Valkey 9.1 answers `ERR syntax error` at once.
- **Cause.** Such a pop starts with a local read, but only an attempt checked its arguments.
- **Fix.** The pop first runs on an empty keyspace. If that fails, it starts with an attempt, which reports the error.
- **Test.** `ForwardingTest.invalidPopBehindAnotherWaiterFailsWithoutWaiting`; all four cases timed out before.
- **Cost.** One more parse per pop that finds a waiter at a sink.
- **Not a bug.** Inside `MULTI`, twelve invalid pops got errors, as in Valkey. If both the timeout and the direction are invalid, Valkey reports the direction and Headwater the timeout.
