# Bugs 56, 170, 171 and 185: ioredis repeated `EXEC` without its `WATCH`

- **Found by** independent models that tested clients.
- **Symptom.** After a cut of 3 s, a transaction overwrote an acknowledged `INCRBY`.
- **Cause.** After `TRYAGAIN`, `CLUSTERDOWN` or `MOVED`, ioredis repeats `MULTI` to `EXEC`, but not `WATCH`.
- **Fix.** A transaction that watches keys gets no error that libraries retry: `EXECABORT` with the cause, or a null if the leader changed after `WATCH`.
- **Test.** `WatchFailureTest`
- **Cost.** The application must repeat such a transaction itself. A library that repeats a transaction after a closed connection still runs it unguarded, as with Valkey.

| Earlier attempt | Why it failed |
|---|---|
| Keep the error, and abort the connection's next `EXEC` on that slot | Another `EXEC`, or a second `TRYAGAIN` (171), cleared that state. |
| Recognize the retry by its keys | It can arrive at the new leader (170). |
| Replace the errors of queued commands and of the partition only | A keyless query such as `COMMAND` can lack memory at `EXEC` (185). |
| Redirect every transaction of a `READONLY` connection | Its `WATCH` may have run at the leader too. |
