# Flushes in turn

**Problem.** The store flushed its partitions in turn, but never told the log. So whenever the log reached its limit, it flushed every group. The replicas of a copy set have equal logs, and did that
within 0.2 s of each other, every 75 s at the target's rate. A spike that rotated by time took the worst window's read p99 from 15.6 to 5.5 ms, and its write p99 from 28.7 to 10.7 ms.

**Decision.** The log requests the turns (`FlushRotation`), so it learns each position, and the store only counts key changes. A rotation ends after 75% of the log's limit or 1.2 million key changes.
`LogCompactor` asks only the groups that block its oldest segment.

| Option | Assessment |
|---|---|
| Keep the turns in the store, and report every flush | The store would need the log's size, and each flush a Raft position. The unreported flushes that remain are those for memory, and cost only one redundant turn. |
| Offset a replica by its rank among the voters | Needs a phase that all nodes share, which any restart ends. **The node's identifier** selects the first group and the time within a turn instead. After a restart two replicas can coincide by chance. |
| Rotate by time, as the spike did | Too slow for a bulk load, and wasteful at a low rate |

A restarted log knows no flushed position, so all groups would have blocked its oldest segment, during the node's catch-up. Each replica therefore requests a flush when it starts, which has nothing to write.

**Measured** with three nodes, 32 partitions and 3,000 incompressible writes/s for 150 s, by polling the manifests. Single runs; the builds also differ in their log entries.

| | Most partitions that one node flushed or compacted within a second | Manifest changes per node |
|---|--:|--:|
| Before | 29 to 30, in the same second on all nodes | 150 to 157 |
| In turn | **1** | 97 to 103 |

The latency of this version was not measured by itself on an idle machine.
