# Pacing the link

## Problem

All source nodes and both sinks share one cap of unknown, changing capacity (1 to 1000 Mbit/s), with
round trips of 80 and 150 ms. Catch-up time is proportional to 1 ÷ utilization. But TCP alone fills
every buffer: behind the link emulator each saturating sender has a backlog of 1 to 5 MB
(link-emulator.md), which is 1.4 s at a sixth of 47 Mbit/s, and live writes and heartbeats would wait
behind it. The link must stay at least 95% full with a few hundred milliseconds of queueing.

## Design

The gateway acknowledges each chunk with its arrival time. `DelayWindow` scales the bytes in flight
by `1 + (target - queue delay) ÷ round trip`, four times per round trip.

- Queue delay is the one-way delay minus its minimum over the last 6 to 12 s.
- The target is 30 ms at 128 MB/s and grows by 25 ms for each factor of e below that (150 ms at
  1 MB/s). Connections that see one queue are in equilibrium only at equal rates.
- While the link is congested, one node asks the whole site every 4 s to stop sending for the queue
  delay plus 30 ms. Each connection then measures its true minimum.
- Ahead of the window are 40 to 70 ms of encoded frames and 80 ms of packets.

## Method

`mvn -pl server -am test -Dtest=LinkPacingTest -DexcludedGroups=none` runs the production classes in
virtual time over one FIFO bottleneck, with incompressible packets and one seed. Fairness is the
slowest connection's bytes ÷ the fastest one's. Delay runs from `send` to delivery, without
propagation. Alternatives were temporary edits of one rule each. Unless stated, sites have 3 nodes
and the link has 20 Mbit/s.

| Nodes per site | Mbit/s | Utilization, 0-2 s | From 4 s: utilization | Fairness | Delay p50 / p99, ms |
|---|---|---|---|---|---|
| 3 | 1 | 0.99 | 0.993 | 0.86 | 395 / 495 |
| 3 | 47 | 0.81 | 0.994 | 0.92 | 291 / 345 |
| 3 | 1000 | 0.55 | 0.995 | 0.95 | 217 / 259 |
| 40 | 47 | 0.99 | 0.989 | 0.74 | 361 / 437 |
| 40 | 1000 | 0.77 | 0.992 | 0.68 | 273 / 329 |

At 30% load the delay is 17 / 35 ms, which is batching.

A throwaway program ran nine hubs on real sockets through the link emulator, once per row, on a
32-core virtual machine whose load average reached 58. No connection was lost outside the cut.

| Mbit/s | Utilization, 2-4 s | 4-16 s: utilization | Fairness | Delay p50 / p99, ms | Silent cut detected, ms | Reconnected, ms |
|---|---|---|---|---|---|---|
| 1 | 1.01 | 0.994 | 0.97 | 419 / 555 | 1970 | 354 |
| 47 | 1.00 | 0.996 | 0.99 | 303 / 363 | 1933 | 391 |
| 1000 | 1.01 | 0.992 | 0.89 | 221 / 299 | 1918 | 428 |

## Delay-based window against a fixed site-wide budget

The budget was 99% of 20 Mbit/s, split equally between the nodes, with the window disabled.

| Scenario | Fixed budget | Window |
|---|---|---|
| Capacity known, all nodes busy | 0.990 full, fairness 1.00, p99 317 ms | 0.991, 0.92, 363 ms |
| Only one node has a backlog | 0.33 full | 0.991 |
| Capacity falls to 5 Mbit/s; 4-10 s later | p99 7.8 s and growing | p99 481 ms |
| Capacity rises to 100 Mbit/s; 4-10 s later | 0.20 full | 0.994 |

The budget wins slightly when its assumptions hold and fails when they do not, so the window is
always on. The budget remains as `replication.link_max_mbps`, for leaving capacity to other traffic.

## What each rule gains by itself

| Rule removed | Scenario | Without | With |
|---|---|---|---|
| Site-wide drain | A node restarts behind a standing queue; 8-18 s later | fairness 0.24 | 0.82 |
| Site-wide drain | The same, a minute later | delay p50 1327 ms, as each minimum includes the queue | 313 ms |
| Site-wide drain | Its cost, 47 Mbit/s | 1.000 full | 0.994 |
| Target by rate (a fixed 150 ms instead) | The restart, a minute later | fairness 0.07 | 0.92 |
| One-way delay (round trip instead) | One sink saturates the reverse direction | fairness 0.13 | 0.64 |

## Wrong guesses

- The first drain only paused, and took the first chunk afterwards as the sample. After the restart
  fairness was 0.25; the likely cause is that all connections resume at once and queue behind each
  other. Heartbeats every 10 ms during the pause gave 0.86, together with a longer margin, a steeper
  target and not scaling the last chunk's overshoot. These were not measured separately.
- Growth by 2.5 per round trip let the 80 ms connections take the link first: fairness in the first
  2 s at 1000 Mbit/s was 0.04. Growth per unit of time gives 0.43, and lowers the utilization of those
  2 s from 0.68 to 0.55.
- Pacing at 1.2 times the window's rate instead of 1.5 was meant to smooth bursts. It raised p99 at
  1 Mbit/s from 495 to 1223 ms, probably because the queue refills so slowly after a drain that
  connections mistake it for spare capacity.

## Faster convergence to equal shares

The tables above predate this rule, and link-use.md has later ones. A change of two bytes per frame made two fairness tests fail,
and other seeds showed that they had passed by chance: a connection that started late gained only
about 15% of its deficit per second. The window now adds three times the part of its deviation from
the target that has lasted for 2 s. Ranges are over 12 seeds before and 6 after; utilization stayed
at 0.98 or more.

| Fairness | Before | Gain 1.5, 0.5 s | Gain 2, 1 s | **Gain 3, 2 s** |
|---|---|---|---|---|
| 4-8 s after a heal | 0.17-0.76 | 0.55-0.70 | 0.66-0.88 | 0.78-0.92 |
| 4-10 s after a rise from 5 to 100 Mbit/s | 0.37-0.51 | 0.80-0.93 | 0.84-0.89 | 0.79-0.90 |
| 4-10 s after a fall from 20 to 5 Mbit/s | 0.46-0.81 | 0.57-0.87 | 0.48-0.79 | 0.62-0.88 |

The same change exposed a stale rate: until its first tick, a new connection reported the rate of
its predecessor. Repair chunks sized by it delayed live writes by 2 to 3.4 s on a link of 50 KB/s.

## No drain behind a very long queue

On a link of 35 to 70 KB/s, two of six seeds of a catch-up used only 93% of it. The windows overshot to a queue of 1.4 s and
then fell to their minimum. A drain, timed by that old estimate, paused them for another 500 ms on an emptying link, and they
overshot again. A connection now skips the drain while its estimate exceeds the longest pause: twelve seeds use 97.4 to 99.1%.

## A connection that starts behind a queue

After a cut, the sink at 150 ms connects later than the one at 80 ms. On a link of 0.45 Mbit/s it took 130 ms of queue for its base delay, and got
up to ten times the other's rate for 12 s. Each drain corrected only a part of that, because its length comes from an estimate that is one round trip old.

| 45 seeds; the first sink's time ÷ the second's | Below 0.8 | Lowest | Median |
|---|---|---|---|
| Before | 3 | 0.67 | 0.93 |
| Wrong guess: the first two drains last half as long again | 7 | 0.68 | 0.93 |
| **The first round trip's excess over that of the site's last connection counts as queue** | 0 | 0.84 | 0.97 |

The rule applies only while another connection of the node sees a queue, so a longer route after a cut is not taken for one on an idle link.

## Limits

- Shares converge over several seconds. From 2 to 4 s after a heal the slowest connection had 0.12
  of the fastest one's rate in the simulator, and 0.43 to 0.94 on the emulator.
- When capacity falls, the old window is already in flight: a fall to a quarter gave p99 1.7 s for 2 s.
- A longer path looks like a queue until the minimum expires. After a change to 600 ms, the next 15 s
  were 0.64 full, and the following 10 s were 0.98 full with fairness 0.15.
- On a real network the kernel's socket buffer limits also cap each connection, and loss-based
  traffic of other users may hold the queue above the target. Neither was measured.

## A drain after a loss of capacity

`followsCapacityChanges` failed in 10 to 12 of 30 seeds, so any change of the random sequence could fail the test. After the capacity fell, the queue
oscillated, and a drain paused for its last peak although the windows had shrunk since. The link then idled for 120 ms.

| Pause, without the margin | Failing seeds of 30 | `saturatedReverseDirectionDoesNotSlowTheSource` |
|---|--:|---|
| The measured delay | 10 | Passes narrowly: p99 of 647 ms against 650, fairness of 0.61 against 0.6 |
| Half of its excess over the target removed | 4 | 679 ms |
| At most 1.4 times the target | 1 | Fairness of 0.58; it shortens ordinary drains too |
| **At most 1.5 times the target** | 5 | The same p99 in 8 seeds |

## Oscillation on a slow link

`FullsyncCostTest` allows a live write 1 s on 50 KB/s, and failed in 2 of 10 seeds once repairs were a few bytes smaller. A trace showed the window at 32 KB
where 19 KB was right, for a second at a time. A sample with fewer bytes in flight counted as a sender that does not fill its window, although it only came from the smaller window of a round trip earlier.

Cells are the slowest live write in 12 seeds, and the p99 delay of `saturatedReverseDirectionDoesNotSlowTheSource` in 12 seeds, whose limit is 650 ms.

| Rule | Slowest write, ms | p99 delay, ms | Seeds above 650 |
|---|---|---|--:|
| Before | Over 1,000 | 511 to 711 | 1 |
| With a queue, follow every sample | 930 | 571 to 1,023 | 7 |
| With a queue, keep at most 1.15 times the sample's result | Over 1,000 | 559 to 795 | 1 |
| End the fast growth at an eighth of the target instead of a quarter | 910 | 555 to 691 | 1 |
| **The last two together** | 860 | 539 to 683 | 1 |

## The target's 80 connections

`lastOf40NodesTakeTheWholeLink` has 40 senders and two sinks on 941 Mbit/s, with one seed, and then stops senders abruptly. No rule had to change.

| Sending nodes | Utilization in the first 2 s after the change | In the next 6 s | Fairness | Delay p99, ms |
|--:|--:|--:|--:|--:|
| 40 | | 0.995 | 0.93 | 329 |
| 10 | 0.72 | 0.991 | 0.96 | 329 |
| 2 | 0.86 | 0.990 | 0.96 | 254 |

The simulation has no TCP. A connection's share needs about 0.45 MB in flight, and Linux grows a send buffer to 4 MB by default, which allows about 20 MB/s at 150 ms.
So one node alone cannot fill the link, but its CPUs limit it earlier.
