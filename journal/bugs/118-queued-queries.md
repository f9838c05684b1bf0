# Bug 118: `TIME` in a transaction returned the time of queueing

- **Found by** an independent model that tested clients.
- **Symptom.** `TIME`, `PUBSUB` and the count of `PUBLISH` were as old as their `QUEUED` reply.
- **Cause.** Commands without keys were evaluated when they were queued.
- **Fix.** They are evaluated when `EXEC` arrives.
- **Test.** `PubSubTest.evaluatesTheQueriesOfATransactionAtExec`
