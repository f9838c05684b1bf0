# Overload, and what status says about lag

## Problem

Incompressible values fill the link at a tenth of the peak write rate. The source must keep
accepting writes, nothing may restart in a loop, and an operator must be able to tell a lag that
will end from one that will grow. `status` gave only a state and a lag.

## Overload on real processes

3 × 3 nodes with `node.memory = 1GiB` and `queue_max_bytes = 32MiB`, 20,000 keys, and 1,000 writes/s
from `bench --mode steady --value-format incompressible`. The link was lowered to 15 Mbit/s, half of
what the two sinks need, for about 160 s in one run and 120 s in another. Other jobs kept the
32-core machine busy (load average 27 and up to 150), so client latency was not judged.

| | First run | Second run, with equal shares for partitions |
|---|---|---|
| Writes on schedule | 100% | 93.8%; the machine stalled, and for 16 s some leaders did not answer in time |
| Resident memory of the largest source node, during overload | 660 to 770 MiB | 672 to 758 MiB |
| Queue that a sink needs | at most 9.2 MB | at most 20.4 MB |
| Sinks equal to the source after the load ended | within 20 s | within 25 s |
| Wrong answers, differing keys at the end | 0, 0 | 0, 0 |

Resident memory was still rising by about 0.5 MiB/s at the end of both runs, below its budget. The
runs were too short to show where it levels off.

**Some partitions were starved.** In the first run the lag grew by a second per second from the
start, although the link carried half of the writes. Sessions poll for capacity in a fixed order,
and the first ones took all of it. `SessionArbiter` now refuses a partition that is more than 80 ms
of link time ahead of another that is waiting. Eight backlogged partitions on one connection get
within 8% of each other in the simulator, at 0.992 utilization.

In the second run a probe wrote a new key to each of the 24 partitions every second. At ten sample
times, the newest probe key at the farther sink was at most 38 s old in the worst partition, and 2
to 12 s old in the median one. The first run had no probe.

**What remains.** `lag_seconds` still grows by a second per second once a queue has overflowed,
because dropped writes arrive only by fullsync, which has a tenth of the link. A key that changed in
a dropped part stays stale until fullsync reaches it, even if it is written again. Each partition
overflowed about twice in 120 s; its session continued.

## Diagnosis

`LagForecaster` compares observations up to 15 s apart, which each node collects every 2 s or when
it is asked.

- **Cause.** A connection has a bottleneck if its queue was backlogged at most ticks of the last 2 s:
  the link if the window or the cap held chunks back, otherwise the decoder or the encoder. Frames
  carry that verdict, so the sink can report it too. A lag without a bottleneck is the sink's.
- **Bytes per write** are the stream's share of the frames, divided by its statements. A frame that
  mixes stream and repairs is divided by the fitted compression ratios.
- **Required bandwidth** is that figure times the source's write rate.
- **Time to catch up** extrapolates the share of the key space with a gap, and the pending writes of
  partitions without one, and takes the later end. The lag's own slope is useless: it grows until
  the last gap closes.

In the second run live writes needed 15.1 Mbit/s per sink (1,889 bytes each). Status reported 15.2
while the sinks replayed and 13.3 to 15.3 during fullsync, against 7.4 delivered; one sample after
a stall of the machine read 19.0. The likely cause of the low readings is that withheld writes,
which the average omits, are larger than the deletes that are still streamed.

**Forecasts against real runs.** `bench --nodes 1 --write-rate 1000 --read-rate 0 --keys 8000 --cut 60s
--link-mbps 1`, one run each, at a load average above 100. Cells are the estimate ÷ the actual time
left, in seconds, for the two sinks.

| Share of the catch-up elapsed | 15% | 25% | 50% | 75% |
|---|---|---|---|---|
| Replay | 39/42, 63/43 | 35/37, 46/38 | 25/25, 26/24 | 13/12, 12/12 |
| Fullsync, at the source | 64/33, 69/33 | none | 17/19, 21/19 | 8/10, 9/10 |
| Fullsync, at the sink | 51/33, 58/33 | 36/28, 34/28 | 17/19, 21/19 | 8/10, 9/10 |
| Replay through the relay | none, 32/24 | 73/17, 23/21 | 15/11, 22/13 | 7/6, 11/7 |

Estimates are too high until the slow first seconds have left the 15 s window.

**A wrong guess** caused the missing cell: status reported an overload there. Early in a fullsync
most writes are withheld, and the streamed ones are mostly new records: 86 bytes each, against 28 in
the steady stream. During fullsync the figure is now used only if the stream takes three quarters of
the link, as a backlogged stream does. A unit test covers that rule; the runs were not repeated.
While streaming, status gave 27.6 to 27.9 bytes per write where the emulator counted 27.3 to 27.6.

`sink_slow` and `source_slow` are covered by unit tests only; no real run provoked them.

**The source's report once overrode a sink's state**, because a refused sink sees sessions open and took
itself for connected. A report is valid for 10 s, so a streaming sink could show `disconnected`. A sink now
counts as connected only once the stream has started, and a report only explains the state.

## Overflow count

The maximum over the partitions missed an outage that overflowed other partitions than the last
one. Counting outages would need a durable site-wide record and a rule for when two overflows are
one event, which overload does not have. The count is now the sum: it rises with every overflow.

## The site-wide cap

Each node had `link_max_mbps` ÷ the node count. That held, but acknowledgements were not charged,
and a site with one of three nodes down could use only two thirds. The share is now divided by the
nodes that lead a partition, and acknowledgements count. In the simulator the site uses between 0.95
and 1.01 of the cap, with all nodes and with one down. On real processes, three nodes with a cap of
2 Mbit/s on a link of 100 delivered 1.8 to 1.9 Mbit/s of frames while they replayed a backlog, and
the emulator counted 1.7 over the whole catch-up, reconnection included.
