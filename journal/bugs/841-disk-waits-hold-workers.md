# Bug 841: a wait for the disk held a worker that all partitions share

- **Found by** a model that measured [cache misses](../decisions/cache-misses.md).
- **Symptom.** Two slow reads, or two full write buffers, stopped every partition of a node with two workers.
- **Cause.** Only the write throttle had spare threads. Reads and checkpoints had lost theirs because of [bug 840](840-long-task-counts-as-missing-leader.md).
- **Fix.** Every RocksDB call that may need the disk, and the wait for a checkpoint, run in `WorkerPool.callBlocking`. The end of such a call counts as progress, so a task with many slow reads is no hung disk, and moves no leader.
- **Tests.** `BlockingCallTest` and `WorkerPoolTest.endOfABlockingCallIsProgressOfItsTask`
- **Cost.** Up to 32 more threads, and two short locks per such call on a worker.
