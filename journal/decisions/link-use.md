# Keeping the link full during a catch-up

## Problem

The link layer alone fills 99% (link-pacing.md), but whole catch-ups on separate machines used 75 to 90%
after 20-minute cuts, 64 to 68% with `zipf` and 40% with `uniform` (separate-machines.md).

## Method

`CatchUpScenario` in the test tree runs the production classes and the game workload in virtual time, with one
replica, a sync delay and a fixed background rate limit. CPU is free there, so it shows the limits of the
protocol and not those of a machine. Rows are single runs of seed 1. A catch-up lasts from the heal until `status` reports
at most 2 s for both sinks. Its first second is about half idle, so one of 15 s cannot exceed about 96%.

## Causes, and what each change gains

| Cause | Settings of the scenario that isolates it | Before | After |
|---|---|---|---|
| Throttle at its minimum ¹ | `writers=ZIPF background_mib=16` | 30.9 s, 50% | 14.9 s, 90% |
| Equal shares of a configured cap | `writes_per_second=1500 players=12500 partitions=4 configured_cap=true` | 23.8 s, 66% | 15.1 s, 95% |
| The same | `nodes=40 partitions=256 writes_per_second=4000 players=34000 queue=256KiB configured_cap=true` | 25.6 s, 87% | 23.1 s, 96% |
| Eight questions in flight | `nodes=1 partitions=2 writers=ZIPF writes_per_second=2400 players=20000` | 16.4 s, 86% | 15.1 s, 93% |
| One entry at a time at the sink | `nodes=1 partitions=2 writers=UNIFORM writes_per_second=2500 players=83000 cut_seconds=30 sync_ms=20` | 22.0 s, 38% | 8.5 s, 74% |
| Drain too short for a late sink | `writes_per_second=300 players=2500 partitions=4 link_factor=0.6 later_link_factor=0.8` | Sinks done at 28 and 42 s, 95% | 37 and 40 s, 98% |
| Streams wait in the throttle's queue | `nodes=1 partitions=85 writes_per_second=1500 players=12500 queue=1MiB background_mib=4` | New writes up to 4.2 s late | 0.66 s |

¹ "After" is the old code without the limit. The other rows compare builds that differ in several changes,
except for the drain's.

**The throttle.** Read p99 was above 4 ms on those machines even without background work, which holds fullsync
at its minimum of 16 MiB/s of records per node. A full link needs about 34 MiB/s for `zipf`, and by estimate 16 to 19 for
`sessions`. The simulated 30.9 s match the measured 29 s. `overflow` sends more bytes per record, which explains why
it filled the link and `default` did not. The limit now falls only if p99 is also 1.5 times its level without background
work. A minimum of 8 MiB/s per core would have been simpler, but is above what the link needs, so it would have
turned the throttle off. A catch-up that does raise read latency still leaves the link partly idle, as intended.

**Shares.** With 256 partitions on 40 nodes, some lead 6 and some 7. Connections now share the link, and nodes
the configured cap, by leader count, and saturated nodes divide the unused part of the cap. One busy node of three gets 1.00
of the cap instead of 0.33. Weights by remaining work were rejected on paper: a node that is nearly done would
starve its live stream. Without a configured cap, the 40-node scenario takes 22.8 s at 96%.

**Questions.** Eight chunks per round trip limited a session, so the last sink could not take over what the first left.
The number now follows the session's rate, up to 64. A fixed 64 would queue seconds of signatures on a slow link.

**Replay.** A sink applied at most 128 changes per commit and partition. Three entries of at least 192 KiB in flight gave 10.3 s, and six
of 96 KiB 8.5 s, with shorter tasks. Replay is now throttled at both sites, but only for the changes that
shorten the backlog; otherwise a limit below the write rate would never finish. With a limit of 200 changes/s against 300
new ones, a replay takes 26.1 s instead of 4.4.

**The drain.** The far sink reconnects later, behind the near sink's queue, and takes that queue for its base delay. Its
connections paused only for the delay that they saw, so they never measured an empty queue; on a link of 0.45 Mbit/s it grew to 1.5 s.
All connections of a node now pause for the highest estimate of its congested ones. Including idle connections lowered a relayed
sink's share to 0.81. In a test of the link layer alone, a sink that joins late got the same share before and after: 0.6 at 1 Mbit/s and 0.9 at 20.

**Admission.** A stream stops at the position of a fullsync read until that read is done. At most eight such reads per node now wait
for the throttle, and other sessions wait before they reserve a position.

**The start.** A handshake that the cut had held up served as the first round trip estimate, and a `Hello` was dropped
if the sink's own connection was not up yet, which cost a timeout of 1 s. These two were not measured separately. On real
nodes at 1/300 scale, the link is now full about 0.7 s after the heal, and a catch-up on a link with spare capacity takes 2.1 s instead of 3.0.

**Chunks** are 50 ms of the link instead of 125, because the window overshoots a slow link at first. At 50 KB/s the
worst delay of a new write, over ten seeds, was 0.97 to 1.29 s originally, 0.88 to 1.45 s with the changes above, and 0.82 to 1.03 s with
these chunks. They cost 1% more bytes at 1.9 Mbit/s. Chunks of 30 ms gained nothing more.

## Limits

- Real sinks still limit a replay. One run with all nine nodes on one 32-core machine (`bench --workload uniform --keys 200000
  --cut 30s --read-rate 15000 --set replication.catch_up=replay`) took 15.3 s, or 0.51 of the cut, at 42% of the link. The link was
  full for 5 s, and the sinks then applied their inboxes for 9 s, with 24 cores busy. Read p99 reached 93 ms, so the throttle may have
  been active; its share and that of the CPU were not separated. Steady lag p99 was 0.18 s.
- With 6 KB/s per connection, new writes were up to 4.1 s late (3.1 s before). The 40-node scenario without a cap has 20 KB/s,
  a 75th of the target's rate, and reached 3.2 s; it was not repeated after the change of the drain.
- The benchmark reads its remaining samples after the sinks are current. On an overloaded machine that added 3.3 s to a catch-up
  of 11 s, and counts as an idle link.
- The late lag in `status` (separate-machines.md) was not reproduced. Lag marks are taken on the partition's thread, so a stalled
  source partition raises the reported lag while it acknowledges no write that a sample could miss. Those runs had such stalls.
