# Progress of a fullsync and of a replay

## Problem

`fullsync_progress` was the share of the key space without a gap. A gap closes when a range's hash is compared, and a
range has at least 2,048 changed keys. With fewer in each partition, the whole partition is one range. All partitions
share the link, so they ended together: "0%" for 250 of 270 s, and then an estimate of minutes with 10 s left.

In a refill it was worse. A repaired partition stays in `fullsync` until its site is admitted, and
[bug 505](../bugs/505-dashboard-wrong-answers.md)'s fix counted it as 0.

## Options

| Option | Result |
|---|---|
| Smaller ranges | Not built: more comparisons and listings, only for a display. |
| Keys sent ÷ keys to send | Not built: the total is unknown until the last range is listed. |
| The sink counts the leaves before each repaired key | Not built: it does not know the ranges, so it would miss the end of each slot group. With one changed key per group, that is half of the key space. |
| **The source counts the leaves before the last key that it has sent** | Chosen. Repairs go in hash order, so that position is a uniform measure. `GapTracker` already had the key. |

The source's lag report carries the figure to the sink, which shows the larger of it and its own. Rounds of sketches
add no progress, so a fullsync that consists of them still advances by whole ranges.

## Results

Three sites of three processes, 24 partitions, 9,000 random values of 1,000 bytes, and a link of 1 Mbit/s. The fullsync
ended between 145 and 153 s. One run:

| Time, s | Progress at the source | Its estimate, s | Progress at the sink | Its estimate, s |
|--:|--:|--:|--:|--:|
| 8 | 6% | 135 | 5% | 152 |
| 40 | 29% | 97 | 27% | 100 |
| 81 | 54% | 79 | 52% | 84 |
| 121 | 80% | 30 | 78% | 31 |
| 145 | 97% | 5 | 95% | 6 |

Under load, `bench --keys 100000 --workload uniform --write-rate 1000 --read-rate 1000 --cut 90s --link-mbps 2.2 --recovery overflow --no-restarts`
with 6 partitions gave several ranges to each. Its fullsync ended between 34 and 39 s. The source showed 12%, 41% and 75%
after 6, 16 and 28 s, and estimated 41, 21 and 8 s.

`CatchUpProgressTest` runs fullsyncs of 66 s in simulated time, with one range or ten per partition, after an overflow
and into an empty sink. All four failed before: with one range the progress was 0 until the last 5 s, and with ten the
estimate was up to 85% too high.

## A second cut

A share of the key space is wrong once the groups lack different numbers of changes ([bug 667](../bugs/667-progress-after-second-cut.md)). Each group now counts by the changes since the position through which it was sent, in any session of this leader.
`CatchUpProgressTest` cuts the link again 30 s into a fullsync, and writes a quarter more keys. The source's estimates, in simulated time:

| Partitions; seconds left | 24; 47 | 24; 35 | 24; 8 | 3; about 47 | 3; about 20 | 3; about 8 |
|---|--:|--:|--:|--:|--:|--:|
| Share of the key space | 11 | 20 | None | 60 | 43 | 12 |
| Share of the changes | 38 | 34 | 6 | 47 | 18 | 6 |

## A replay

Its progress is relative to the largest backlog, which each node remembered for itself. A restarted node showed 25%
beside 50% at its peers. Taking the peak from the leader of partition 0 failed (14%), because that was the restarted node.
Now every node reports its own peak, and a status uses the largest. No node repeats another's, so an old peak cannot circulate.

## The key lookup

A request to another site waits in the link's queue behind the stream. In the same test it takes 2 to 3 s at 1 Mbit/s and
7 s at 0.4 Mbit/s, and its timeout was 3 s. It is now 15 s; a link that is down still fails it at once. With values of
100 KB at 1 Mbit/s even that is too short, and the page then says that the link is full.
