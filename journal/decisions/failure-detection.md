# Replacing a failed leader sooner

## Problem

Clients waited 1.0 to 1.2 s after a node was paused, and 0.2 to 0.3 s after it was killed. The election timeout was a fixed 0.8 s, because busy machines
delay heartbeats. After a closed connection, the first successor waited for the next tick, and the second for 100 ms more. The second is needed
whenever the first lacks the last entries, which under load is common.

## Options

| Option | Result |
|---|---|
| A fixed timeout of 0.5 s | Rejected on paper: each needless election ends the writes in flight with an unknown outcome. |
| **0.5 s, plus three times the longest delay of the last 10 to 20 s, up to 0.8 s** | A delay is a late local tick, or a silence of that peer beyond 150 ms. A process starts at 0.8 s. |
| The same from 0.4 s | A first pause of 280 ms at an idle leader caused an election, because heartbeats are 100 ms apart. |

A node is not suspected early while one of its messages is partly received, because a large entry delays the heartbeats behind it.
Reads use no lease, so no timeout affects correctness.

The succession no longer waits for ticks:

- The first successor campaigns when it suspects the leader.
- A follower that has refused its pre-vote because it still heard the leader answers again once it suspects the leader too.
- A follower that refuses it for a shorter log campaigns itself. Several such followers do so 15 ms apart.
- A follower that has granted a pre-vote postpones its own turn.

## Results

`FailoverTest`: the longest time until 32 groups have leaders, in 10 simulated seeds in which some followers lack the last entry.

| Voters | Kill | Hang of a punctual node | Hang in the first 10 s |
|---|--:|--:|--:|
| 3 | 9 ms | 497 ms | 807 ms |
| 5 | 22 ms | 511 ms | 808 ms |

`scripts/measure-node-failure` with three nodes, 256 partitions and up to 10,000 writes/s and reads/s, on an idle machine. The probe adds up to 50 ms.

| Longest stall, s | 0.3.0 | Now |
|---|---|---|
| Kill | 0.22, 0.22, 0.22 | 0.22, 0.22, 0.18 |
| Pause | 0.87, 0.88, 0.87 | 0.58, 0.62, 0.57 |

The kill did not gain, probably because the kernel closes the sockets [only after it has freed the memory](node-failure.md). A stall of 3.0 s, which 0.3.0 once
had on six busy CPUs, did not recur with either build.

The script now also probes the 55 s after each return, in which the node catches up and regains its leaders. In one run on 12 cores, the longest stalls were 0.22 and 0.23 s after kills, and 0.56 s after both pauses.
At the returns they were 0.25 and 0.12 s, and 0.20 and 0.34 s. The outages lasted 4 s, so this does not reproduce [the stall after a long one](../bugs/020-returning-node.md).
