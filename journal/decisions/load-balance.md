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

## Results

Five processes with 32 partitions took 5,900 requests/s, in proportion to 1 / (partition + 2). The busiest node had 2.78 times the mean in the first 10 s, 2.26 in the next, and 1.13 to 1.14 in the following six.

Six processes in two replica sets held 2.8 GB in the partitions of one set. Within 10 minutes each set had two of the four large partitions.

**The statistics have a measurable cost** on the cheapest request: pipelined `GET`s of 100,000 cached keys on one node, from `valkey-benchmark -c 16 -P 32`, on a busy machine.

| Build, alternating | CPU ns per `GET` | Median |
|---|---|--:|
| Without the slot counters and the sampler | 4,313, 3,853, 4,410, 4,856, 4,346, 4,393 | 4,370 |
| With them | 5,023, 4,943, 4,780, 4,716, 4,210, 4,750 | 4,765 |

A profile attributes 2% to the sampler and the partition counters. An earlier one had 4% in the computation of a request's size at its end, which moved to the parser without a gain that this noise could show.
The rest is not located; the 384 KiB of slot counters, which random keys touch out of cache, are the likely cause. Sampling them too would make small counts wrong.
