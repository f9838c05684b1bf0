# Bug 843: a write that missed the cache blocked its partition, and delayed a handover

- **Found by** an independent model that tested deep pipelines on a slow disk.
- **Symptom.** Cached keys of other slots waited for 4 to 53 s, throughput fell to a third, and a degraded node needed 37 to 51 s for its handover.
- **Cause.** The partition's scheduler itself read pages, a script's undeclared keys, and keys that the cache had evicted since their prefetch. While it waited, more prefetches were evicted, so the state persisted. A handover first ran that whole backlog.
- **Fix.** A client's write runs on the scheduler against memory only. At its first miss it moves to the read pool in `CostClass.DISK`, like a large write, and only its slot waits.
  A handover already fails the unproposed writes beside such a write. If the run takes over a second, the scheduler repeats the first read, so that a hung disk still shows as a stall.
- **Numbers.** The finder's scripts, one run each on a busy host:

  | Case | Longest wait of a cached key | Other |
  |---|---|---|
  | Evicted keys, reads of 10 ms | 6.1 s, now 0.28 | 770 writes/s, now 2,560 |
  | The same, one of three nodes with reads of 100 ms | 23 s, now 0.19 | Its last leader leaves after 45 s, now 19 |
  | Pages, one of three nodes with reads of 15 ms | 53 s, now 0.41 | Its first leader left after 51 s; now all by 19 |

- **Checks on real processes.** With reads of 3 ms, 188,405 pipelined increments and reads of cold pages and undeclared keys all had the expected reply, and the sink had the same fields. A page read that hung moved the leader after 7.3 s.
- **Tests.** `UncachedWriteTest`: `writeOfAnUndeclaredUncachedKeyDelaysOnlyItsSlot`, `writeWhosePrefetchHasNoEffectReadsOnTheReadPool` and `schedulerRepeatsAReadThatHangsOnTheReadPool`
- **Cost.** Such a write runs twice, and takes two more thread hops. A node runs 12 to 32 of them at a time.
