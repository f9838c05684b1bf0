# Bug 629: a busy source reported partitions without a leader

- **Found by** an independent model that saturated a site with more data than cache.
- **Symptom.** While writes succeeded, all 30 samples of `status` had partitions with "no leader" and a disconnected sink, and `/readyz?role=source` returned 503.
- **Cause.** The request for a partition's status waited behind client work for longer than its 800 ms.
- **Fix.** It runs on the scheduler's *priority view*. Such a task needs no worker: a thread of its own runs it under the scheduler's lock, or the worker does after its current task. `/readyz` uses the same request.
- **Rejected.** Keeping a late partition's last report would give failover and switchover old answers that look current. The requests of a takeover stay in the ordinary queue, whose order they may rely on.
- **Tests.** `BusyNodeTest.statusAndReadinessDoNotWaitBehindTheQueues` and `WorkerPoolTest.priorityTaskNeedsNoWorkerButNeverOverlapsATaskOfItsScheduler`.
- **Cost.** One thread per node, and one uncontended lock per time slice.
