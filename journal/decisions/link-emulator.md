# The link emulator

## Problem

Every replication figure depends on the link between sites: 80 to 150 ms, one shared cap, and cuts.
An emulator that lets a sender exceed the cap, or that buffers without bound, would flatter catch-up
times and hide queueing delay. It must also run without root, which excludes `tc netem`.

## Design

A TCP proxy in its own process, on one Netty event loop. Only the first option of each row was
built; the others were rejected on paper.

| Question | Choice | Alternative and why not |
|---|---|---|
| Rate limit | Each buffer is one timestamp, the time at which it drains. A segment's delivery time is computed when it is admitted. | A token bucket has no queue, so saturation adds no delay. |
| Fairness | One FIFO per site and direction, with round-robin admission | Per-flow queues let a heartbeat connection bypass the backlog, which an ordinary router does not. |
| Two caps on one path | Reserve the sender's egress and the receiver's ingress at admission, then add the latency | With the ingress reserved at arrival time, a 75 ms flow would delay a 40 ms flow on an idle link. |
| Data in flight at a cut | Becomes pending again | Delivering it at the heal is a burst above the cap. |
| Control | The command writes `deployment.json`; a connection to the control port makes the emulator reread it | A command protocol would let any local user or web page change the link. A Unix socket's path is limited to 108 bytes. |
| Node isolation | A `Network` decorator in the launcher's main class, with a memory-mapped flag | Proxying traffic inside a site would add a hop to every Raft message. |

## Accuracy

`EmulatorBenchmark 1 10 47 200 1000`: six saturating connections from one site to two (80 and
150 ms), 8 s per row, every byte checked. The round trips are medians of 15 probes on a seventh
connection at 80 ms. One run per row on a 32-core virtual machine at a load average of 10 to 15,
with BBR. CPU is the event loop's, kernel time included. Segments were at most 64 KiB.

| Cap, Mbit/s | Measured | Smallest ÷ largest share | Idle RTT, ms | Saturated RTT, ms | Backlog per sender, KiB | CPU, cores |
|---|---|---|---|---|---|---|
| 1 | 0.999 | 0.991 | 83.2 | 257 | 1198 | 0.034 |
| 10 | 9.998 | 0.999 | 82.1 | 194 | 966 | 0.078 |
| 47 | 47.002 | 0.999 | 81.7 | 194 | 1326 | 0.085 |
| 200 | 200.009 | 0.999 | 81.7 | 194 | 1830 | 0.157 |
| 1000 | 999.934 | 0.939 | 81.5 | 184 | 4739 | 0.464 |

The rate is within 0.1% and the idle round trip 1.5 to 3.2 ms too long. The saturated round trip is
the 80 ms, the 100 ms buffer and one round of admission, which takes 70 ms at 1 Mbit/s.

## What each change gains

"Backlog" is what a sender has written and the receiver has not read.

| Variant | Backlog at 47 Mbit/s, KiB | CPU at 1000 Mbit/s |
|---|---|---|
| 32 KiB receive buffers, loopback's segment size | 3282 | 0.46 |
| The same with NIO instead of epoll (the fallback outside Linux) | 3237 | 0.43 |
| `TCP_MAXSEG` of 1460 | 1326, 1377 | 0.46, 0.41 |
| and link segments up to 256 KiB (**chosen**) | 1274 | 0.37 |
| and 128 KiB receive buffers | 2317 | 0.32 |

The wrong guess: small receive buffers in the proxy do not make the backlog small. Most of it is in
the sender's own send buffer, which Linux sizes from the segment size and the congestion window.
Advertising Ethernet's segment size was expected to leave about 400 KiB; it left 1.3 MiB, which is
1.4 s for each of six senders at 47 Mbit/s. A node therefore cannot use a full socket as its signal
of a full link, and must limit its unacknowledged bytes itself.
