# Balance by load and bytes, and hot keys

## Problem

Nothing measured a partition's load. Leaders were balanced by count and only over all nodes, so after a zone loss the survivors led 6 to 14 partitions.

## Leaders

| Option | Verdict |
|---|---|
| Each node sheds to its least loaded peer | Several choose the same peer at once |
| The plan in the metadata document | Each change is a synced write of the whole document at every node, and a stored format |
| **Assignments in the metadata leader's heartbeats** | One planner and no format. Losing them costs only transfers. |

The load is the rate of requests that need the leader, which is what an operator can check. A write costs more than a read, but most of that at every replica.
A partition returns to its first replica when the balance allows, because sites of equal size agree on those and save a hop.

Leaders move above 1.15 times the mean and return up to 1.08. A burst of 3 s first moved leaders, because the smoothed rates stayed high for the 10 s of the rule; the last sample must now confirm the imbalance.

Leaders stay within their replica set. A whole set that is busier than the others is not relieved.

## Replicas

The planner counts a replica by its partition's size, from the hash tree's uncompressed bytes. File sizes vary by a fifth with compactions. In `SizeBalancerTest`, with 40 nodes and one large partition:

| Its size ÷ the others' | Fullest node ÷ mean, before and after | Moves | Replica sets |
|--:|---|--:|--:|
| 10 | 1.24, 1.09 | 25 | 8 |
| 20 | 1.48, 1.08 | 70 | 8 |
| 30 | 1.71, 1.07 | 115 | 8 |

The expected fragmentation did not occur: the planner's preference for existing sets moves whole partitions.

## Hot keys and slots

A fixed sampling rate is too coarse for an idle site or too costly for a busy one. The interval grows by one every 4,096 requests of a 5 s window, and each sample counts by it.
A million requests then take about 22,000 samples.

The hash tree counts keys by slot group, which is a slot with 256 or more partitions. Exact counts for fewer partitions would need a stored counter per slot, in every batch; a bounded scan divides the group's count instead.
