# Outages with the default memory and partition count

Tests missed bugs 80 to 84 because `local` uses few partitions. `DefaultSizeOutageTest` runs three sites of one node with
2 GiB and 256 partitions. These are single runs on a busy machine; no node exited, and the sites ended equal.

| Scenario | Duration |
|---|--:|
| 500,000 keys, 8 values of 16 MiB, an overflow, purged deletes, a failover and a failback (in CI) | 43 s |
| The same with 20 million keys, 128 such values and a million purged deletes | 549 s |
| A former source rejoins after 2 million lost deletes | 178 s |

## Cost of the bounds of bugs 80 to 85

`CatchUpScenario` in virtual time, with 256 partitions, 3,000 writes/s and a cut of 20 s; two seeds each.

| Queue | Seconds before | After | Link MB before | After |
|---|--:|--:|--:|--:|
| 32 GiB | 4.0, 3.7 | 3.9, 3.9 | 3.46, 3.30 | 3.41, 3.41 |
| 256 KiB | 4.5, 4.4 | 4.6, 4.4 | 4.22, 4.08 | 4.26, 4.12 |

That cut has fewer changes per partition than the window of key references, which fell from 131,072 to about 700 at this
size. A long stream therefore sends more whole keys than these numbers show. That cost and the CPU cost were not measured.
