# Leader placement that cannot overload a node

[Predicted utilization](leader-utilization.md) has since replaced the bound and the weights for saturated CPUs.

## Problem

On [15 machines](../measurements/where-the-time-goes.md), two of five source nodes led nothing for up to 30 minutes, and one sink node ended with all 32 leaders.
The [weights of slow nodes](slow-nodes.md) were trusted without a bound. The recorded metrics and the code show five causes.

| Cause | Evidence |
|---|---|
| **A node in an apply backlog counted as lost.** It refuses leaders while any replica replays its log, which flickers in a catch-up. Once any node had a reduced weight, each plan moved the leaders of all refusing nodes to those that accepted at that instant. | One sink node went from 1 to 29 leaders in 4 s, without an election warning or a lost link. `LeaderPlacementTest` reproduces 32 of 32. |
| **The hold of 3 minutes then kept them there.** | They arrived from 38:56, and the first left at 41:57. |
| **Steal time alone degraded a node.** | A sink node that used 0.9 of 8 cores, with a queueing delay of 1 ms, stayed at weight 0. Another, with 5 cores stolen, kept 8 leaders because the replica set's quota was used up. |
| **One slow sample restarted a wait of up to 12 minutes.** | A source node stayed at 0 for 30 minutes, mostly with under 2 cores stolen. |
| **A severe delay emptied a node after 8 s,** also if its load had caused it. | 11 of the logged decreases, all to 0, name the disk or the network. |

A sixth was seen on 40 local nodes: when most nodes lost their link to an overloaded sink for seconds, the link failover moved a replica set's leaders to its one connected node.

## Decision

Weights and request rates only propose moves. The plan checks each move against rules that hold whatever those inputs are.

| Rule | Why |
|---|---|
| A target stays within 1.25 times its share among all replicas, or 1.125 times that among the live ones. | With 6.4 leaders per node, that is 8, so four nodes can empty one. The recorded nodes saturated at 10. |
| If the old leader is degraded or saturated, the bound also applies to the number of leaders. Its rates may not fall. | Clients wait for it. With a bound on the load alone, a node got 13 leaders in the model. |
| A target needs a queueing delay below 10 ms, or below a third of the old leader's delay. Up to its even share, it need only be no slower. | The recorded delay was 2 to 6 ms on healthy nodes, and 40 to 150 ms on saturated ones. |
| Only an unusable node is emptied beyond the bound, up to twice the share: its disk, CPU or network stayed slow after a first decrease. | A delay that load causes ends with the load. |
| A node in a backlog receives nothing, and keeps what it has. | The first cause |
| While moves are costly, a node gets one leader per 40 s ÷ its share, and none just after it lost one. | The delay that a move causes is measured before the next. Chains of moves otherwise reached 9 leaders. |
| Shares and imbalance timers are per node. | Leaders stay within a replica set. Among 40 nodes, one is always imbalanced, which kept the site's single timer expired. |
| A link failover to a minority of the replicas waits 60 s more, except for partition 0. | The sixth cause. Partition 0 renews the source's lease; a review found that the first version delayed it too. |

The detector now needs queues as well as steal time, and a slow sample cancels only three fast ones. Its backoff applies only to the weight that failed.
A node whose peers are saturated and three times slower takes leaders back, whatever its fault. The detector's own quota is gone, because the plan's bound replaces it.

## The closed-loop model

`LeaderPlacementTest` runs real control planes in simulated time. A node's queueing delay, backlog and request rate follow from its leaders, their cold caches and its steal time.
The costs are estimates from the recorded runs. Five nodes have 32 partitions, unless stated.

| Scenario | Old rules | New rules |
|---|---|---|
| One slow disk, and random backlogs for 120 s | 752 moves; up to 32 leaders | 0 moves; 8 |
| Wandering steal time for 15 minutes | 996 moves; up to 28 leaders; 31% of requests at a saturated node | 60 moves; 8; 11% |
| 40 nodes and 256 partitions, 90 s of it, before backlogs were modelled | Up to 12 leaders | 8 |
| The same nodes lose a zone, which returns | Not run | 14 after the elections, 12 within a minute; 6 or 7 within 2 minutes of the return, in 88 moves |

**Moving helps only while the peers have capacity.** The table gives the share of the demand above a node's capacity, for three seeds, before the last two small changes of the pacing and the hold.

| Cost of all work | Leaders never move | New rules |
|--:|---|---|
| 1 | 3.9%, 2.4%, 2.9% | 2.1%, 1.6%, 2.7% |
| 1.2 | 6.3%, 4.4%, 6.1% | 3.8%, 3.6%, 5.0% |
| 1.4 | 9.7%, 8.4%, 10.3% | 8.6%, 8.0%, 10.2% |

At 1.4, more requests meet a saturated node than without moves: 70 to 81% against 60 to 68%. No placement repairs a site that lacks the capacity.

## Real processes

`scripts/measure-slow-node DIR FAULT --memory 512MiB --keys 500000 --write-rate 2000 --read-rate 10000`, five nodes on 12 reserved cores, one run each. Each node held 1.2 GB, so moves were costly.

- **`disk`:** the read p99 was 3.2 ms before the fault, 11 s in its first 10 s, failed in the next 10 s, and 3.2 ms from then on. The node led nothing after 9 s, before its weight fell, probably because its threads were blocked.
  The weight was 0.5 after about 10 s and 0 after 24 s. The leaders returned singly, within 90 s of the fault's end.
- **`cpu`:** the node kept up on its share of one CPU. The read p99 rose from 8 ms to between 15 and 27, and no leader moved.

## What failed

- The first model passed on the old rules, because its nodes never refused leaders. Only with that did it show 32 of 32.
- Returning a partition to a degraded default leader, at equal utilization, made that node shed another one in the same second.
- The quick return costs moves. `LoadBalanceTest` allows 20, and its stolen nodes now need queues to be degraded. With queues whatever the load, it counted 28; with queues above half a share, 21.
  A first wait of 40 s after steal time gave 20. In the model, that wait changed the unserved share from 2.3% to 2.8% at cost 1, and from 3.8% to 3.6% at 1.2.
  With queues whatever the load, the final rules make 25 moves where the old ones made 19. [The review](../measurements/test-review-0.4.0.md#third-review-6e7477e1-to-fb972c29) restored that case.

## Not done

- These rules have not run on machines with real steal time.
- Elections, and the handover of a node that cannot write, ignore the bound. The plan corrects the result after 10 s.
- A degraded node is still a link gateway. The recorded nodes without leaders had queueing delays of 0 to 4 ms, and the link is about 1% of a node's bytes.
