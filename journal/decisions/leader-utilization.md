# Leaders move by predicted utilization

## Problem

In `copy-set` at `6582c268`, the mean node had two idle cores and the slowest had 17 waiting threads. The generators share one window, so that node throttled the whole load.
It kept seven leaders at weight 0: three peers with idle cores were at the [bound of 8](leader-placement.md), and the fourth had weight 0 too. The source also moved 73 leaders in 30 minutes, some back and forth.

A [weight](slow-nodes.md) says only that a node is slower than its peers. Nothing said how much a peer could take, so the bound had to assume the worst, and a weight had to find its level by trial, with a cold cache per trial.

## Decision

Every node keeps each peer's **cost**: its utilization divided by its work. The work is the load that it leads, plus a fifth of the load of all its replicas.
A cost does not change when a leader moves or when clients slow down. So the plan can predict a move, and need not wait for the 10 s in which the nodes measure it.

| Part | Choice | Why |
|---|---|---|
| Utilization | The higher of the CPU load ÷ 0.9, at most 0.8, and `d ÷ (d + 4 ms) + d ÷ 400 ms` for the queueing delay `d`, at most 1.15 | Only the CPU load shows headroom. Only the delay shows a saturated thread or a quota. With the cap, overloaded nodes are equal, and nothing moves between them. |
| The source of a move | Its lowest cost of 26 s, or 8 s if the data fits in memory, from the delay alone, predicts over 0.88 (20 ms). | A burst of steal time moves nothing, nor do busy CPUs without queues. |
| Its target | Its highest cost of 26 s predicts 0.1 less than the source has now. | The move would have paid in every recent sample, so noise cannot reverse it. |
| A return, or a move for balance | If the target has ever saturated, its highest cost of 50 s predicts at most 0.75. From the third saturation in 10 minutes, that window grows by twice the time since the second. | Half of all moves were returns into the next period of steal time. |

The detector now lowers a weight by only one step for steal time or long queues, which names the cause in `status` and moves the first leader. Its steps, backoff and holds for those causes are gone.
It still empties a node with a faulty disk or network, or severe pauses: those delays do not follow the load, so there is nothing to predict.

A node may lead twice its share, but only if it reports its CPU load, which needs `cluster_version` 2. Otherwise the former bound applies.

## The model

`LoadedSite` runs real control planes, and now has unequal processors, noise, a leader's added cost in a catch-up, and a shared window. A run of 11 minutes takes 25 CPU-seconds,
so designs were compared in a throw-away copy with the same planner and detector but no Raft. For the old rules, the two gave 84 and 84, 89 and 86, 50 and 44, and 82 and 79% in the first four scenarios below.

Cells are the share of the time in which no node throttles the clients, and the moves in 30 minutes, as means of 10 seeds. Steal time wanders between 0 and 3.4 cores, except in the last two.

| Scenario | Weights and a bound | Utilization |
|---|--:|--:|
| Equal processors | 86%, 100 | 91%, 71 |
| Processors that need 0.8 to 1.4 times the work | 86%, 63 | 98%, 40 |
| Those, with 1.5 times a leader's work, as in a catch-up | 44%, 84 | 82%, 57 |
| Those processors, with steal time that changes every 20 s | 83%, 105 | 91%, 71 |
| The catch-up, with background work that fills all CPUs | 44%, 84 | 81%, 47 |
| Two nodes of about half the speed | 28%, 47 | 100%, 2 |
| Equal nodes near saturation | 100%, 0 | 100%, 4 |

An earlier version shows what each part gains, as the mean of nine scenarios: the old rules had 74%, the prediction within the bound of 8 had 83%, and with the CPU load and no such bound 93%.

**A site without spare capacity gains nothing.** With 1.4 times the work, `LeaderPlacementTest` leaves 8.8% of the demand unserved, and left 8.6% before.
Most of the remaining loss is the 26 s before a move. A window of 16 s gained one point, and moved 16 leaders for bursts of 12 s.

## What failed

| Attempt | Result |
|---|---|
| A utilization of `(d ÷ 40 ms)^¼` | An idle node seemed half utilized, so it did not regain its leaders in 90 s. |
| Counting the CPU load by half, because background work yields | A node at 87% without queues got a leader back, and saturated again. |
| A fixed window of 50 s for returns | 83 moves in 30 minutes instead of 59, and 41 in `LoadBalanceTest`, which allows 20 |
| A window of 10 minutes from the second saturation | Steal time and then a lost zone are two causes. The survivor of both stayed at 4 leaders. |
| Moves for balance to any node that is less utilized than the source | Bursts made two slow nodes exchange leaders: 51 moves instead of 43. |
| Moves for balance from any degraded node | 43 moves instead of 37, for no gain |
| A CPU load that could show saturation, which `bb96d59b` had | The model had no background work. On real processes with busy CPUs, a starved node kept 2 leaders, and another kept the 17 that it had won in elections. With that in the model: 30%, below the old rules. |

## Real processes

`scripts/measure-slow-node DIR pair --write-rate 500 --read-rate 12000 --keys 50000 --fault-seconds 70 --busy-loops N` starves two of five nodes. All shared four CPUs of a busy machine, and each row is a single run.
The new build also has other changes.

| Loops | Rules | Read p99 of each 10 s from 10 s on, ms | Leaders of the slow nodes |
|--:|---|---|---|
| 2 | Old | 864, 420, 89, 166, 274, 11 | 10, 0, 6, 6, 0, 0 |
| 2 | New | 363, 226, 125, 162, 79, 109 | 10, 8, 7, 7, 7, 7 |
| 5 | Old | 3,834, 1,622, 72, 86, 55, 45 | 7, 0, 0, 0, 0, 0 |
| 5 | New | failed, 163, 62, 54, 55, 38 | 1, 0, 0, 0, 0, 0 |

With two loops, the old rules oscillate and the new ones settle. But they settle at a delay just below 20 ms, so **the p99 stays higher than with empty slow nodes.** With five, both empty them.

`copy-set` at `bb96d59b` ran on quieter hosts, and moved one source leader from the start of the load to the end of the catch-up. Its nodes had delays of 2 to 5 ms at a CPU load of 0.55.
In the catch-up all five were at 0.85, with 10 to 80 ms. No placement helps there.

## What a move costs

- **Link bytes.** Every replica keeps the retained snapshot, and closed gaps are durable. In `CatchUpScenario` with three replicas, three of six leaders were moved 5 s after the heal, at the source or at one sink.
  The catch-up took 15.6 instead of 15.4 s and 2% more bytes. The reverse direction had 2.6 to 3.5 bytes per missed write instead of 1.1.
- **A slow follower**, from reading: `ProposalThrottle` follows the quorum, so one or two slow followers of five do not delay a leader. One that needs a snapshot discards its retained snapshot.

## Not done

- A saturated node that leads nothing is still a follower and a gateway of the link.
- A node with a mean delay of 5 to 20 ms sheds at most a quarter of its leaders, although it then sets the site's p99.
- The new rules have not met real steal time of several cores. The cost of a cold cache is the earlier estimate.
- A partition whose few requests are expensive makes each of its leaders look slow. It can move once a minute.
