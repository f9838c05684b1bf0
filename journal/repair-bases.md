# Bases for repairs after an overflow, and sharing between sinks

## Problem

Without a retained snapshot, a repair is a delta against block signatures. A session's 50 writes change nearly every
block, so the delta is almost the record. With a full link, the 20-minute cut took 183 s instead of 136.

## Method

`CatchUpScenario nodes=1 partitions=2 writes_per_second=400 cut_seconds=1200 players=33000 queue=256KiB timeout_seconds=300`: virtual
time, free CPU, two sinks, 1.25 Mbit/s, the codec of 0.1.0. One run of seed 1 per row.

## Sending the sink's record

The reverse direction has the same capacity and is almost idle. A sink can send its old record there, and get an exact delta.

| Rule | Catch-up, s | Link use | Forward MB | Slowest live write, s |
|---|---|---|---|---|
| Retained snapshot, for comparison | 135.7 | 99% | 21.1 | 0.7 |
| Signatures only | 182.7 | 99% | 28.4 | 1.0 |
| Records if the reverse queue has room when the request arrives | 172.9 | 93% | 25.1 | 122 |
| The same, checked when the reply is sent | 175.6 | 87% | 23.9 | 124 |
| Records within 0.4 of the forward bytes | 160.8 | 99% | 24.9 | 1.0 |
| Within 0.6 | 154.6 | 96% | 23.2 | 2.1 |
| Within 0.8 | 184.9 | 93% | 26.9 | 25 |

Wrong guess: the idle direction could be filled. The forward link then stands idle for seconds, probably because its
acknowledgements wait in the reverse queue, and the scenario's small queue overflows again. The share is 0.55. The source grants it
only while the link is its bottleneck, because a record costs CPU time to encode and decode.

## Once for both sinks

The source keeps sent records and finished deltas in one bounded cache per node. The sink that trails sends no record for those
keys and gets the cached delta without a record read, so it gains on the other. The cache is also the memory bound for records in flight: an
eviction only makes the repair a whole record.

Two things are still done per sink. A new record is read for each, the second time from the block cache. And the entropy coding
is repeated, because each connection has its own adaptive model, which also learns from that sink's stream. Sharing it would tie both sinks to one
packet sequence, and a slow sink must not slow the other. The relay does exactly that for those who want it.
