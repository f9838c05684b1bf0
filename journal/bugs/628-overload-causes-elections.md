# Bug 628: overload alone caused thousands of elections

- **Found by** an independent model that saturated a site with more data than cache.
- **Symptom.** With disk reads of 4 ms and 1,024 writes in flight per node, 2,697 leaders changed in 75 s, and 1,264 writes had an unknown outcome.
- **Cause.** `StallMonitor` took a probe that waited 5 s behind client work for a hung disk, and the node then dropped all its leaders.
  The queues were that long partly because `ParallelReader` dropped a prefetch that found no free thread, so that a partition's worker did the read.
- **Fix.** A scheduler has a progress token. It stalls only if one of its tasks runs for 5 s, or if it waits while no worker takes any task. Prefetches wait for a thread.
  A turn of `Dispatcher` also ends after 20 ms: 4,000 simultaneous reads were one task of the thread that runs consensus.
- **Numbers.** The finder's script, on a busy host. All three runs had no election and no unknown outcome.

  | Change | Writes in 75 s |
  |---|--:|
  | The progress token | 28,781 and 25,232 |
  | Also queued prefetches | 39,495 |

- **Tests.** `BusyNodeTest.longQueuesAreNoStallAndMoveNoLeader`, `WorkerPoolTest.onlyASchedulerThatWaitsForAWorkerSharesTheProgressOfOthers`,
  `ParallelReaderTest.prefetchWaitsForAThreadInsteadOfBeingDropped` and `OverloadTest.longTurnYieldsToTheEventLoopAndContinues`.
- **Cost.** One clock reading per connection and turn.
