# Bug 634: a replay stalled after a restart of the source's node

- **Found by** an independent model that tested replication.
- **Symptom.** 60 s after a heal, 39,608 of one partition's 40,000 writes were still pending, on a link that was 3% used.
- **Cause.** A replica does not know the sizes of queue rows from before its restart, so each read of 64 KiB reserved the largest possible row, 34 MiB. That exceeds the send pool, and is granted only when the pool is empty.
  Other sessions kept it in use: they reserve within their share, which needs no turn, and then charge more.
- **Fix.**
  - Such a read reserves only its 64 KiB. `RequestBudget` covers the run itself. If it ends with a large row, it drops that row, and the next read reserves the row's size.
  - In `HeapBudget`, the bytes of an account that has overtaken a waiting request delay no request. So each request waits only for bytes from before it, in every pool.
- **Rejected.** Granting a request once the pool has released as many bytes as it held: small sessions would then let any number of large rows in.
- **Tests.** `ReplicationMemoryTest.replayAfterARestartDoesNotWaitForTheWholePool` and `HeapBudgetTest.accountsThatOvertakeByTheirShareCannotStarveARequest`.
- **Cost.** A row above 512 KiB from before a restart is read twice.
