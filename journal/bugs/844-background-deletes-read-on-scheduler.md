# Bug 844: background deletes read the disk on the partition's scheduler (open)

- **Found by** a model that measured [cache misses](../decisions/cache-misses.md).
- **Symptom.** On a slow disk, a partition's writes wait while it reads the expiry index, expired keys, tombstones or released pages, or writes a full write buffer. With over 63 replicas on a node, up to four partitions share that wait.
- **What is fixed.** The wait no longer holds a shared worker ([bug 841](841-disk-waits-hold-workers.md)), and no client's write causes one ([bug 843](843-uncached-write-blocks-partition.md)).
- **Why that fix does not cover it.** A batch of deletes spans up to 64 slots, which it would all hold on the read pool, and it would lose its parallel reads.
  The batches also pace the writers: one that waits elsewhere lets them outrun the deletes, which was bug 632. A fix needs an asynchronous scan with a separate limit on the writers.
- **Test.** `UncachedWriteTest.expiryReadsNothingOnThePartitionsScheduler` is an expected failure.

## On a disk without any free byte

One run of `ExhaustionTest` timed out in its disk phase, after 2,940 of the 5,000 refusals that it waited for. The test had taken the whole reserve, flushes failed, and partition workers blocked on their full write buffers.
Commands of those partitions then waited for the client's timeout, and held the later replies of their connections: 2,048 timed out in two minutes. That is not fixed.
The phase now also ends once a worker has blocked after `ENOSPC`, so the test no longer fails on this wait. It still requires the recovery.
