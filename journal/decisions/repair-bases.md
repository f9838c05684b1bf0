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
acknowledgements wait in the reverse queue, and the scenario's small queue overflows again. The share was at first 0.55, and granted
only while the link was the bottleneck, because a record costs CPU time to encode and decode.

## Bases that were not used

The `slice` run needed 26.3 bytes per missed write, and over 28 on a source with 8 cores, against 22 with a retained snapshot. Counting
the repairs by their base, in the scenario above with `partitions=8 queue=1MiB`, showed why.

| Variant | Catch-up, s | Forward MB | Exact; by signatures; whole |
|---|---|---|---|
| Retained snapshot | 136 | 21.1 | 100%; 0; 0 |
| A cache of 4 MiB, as configured | 165 | 25.2 | 55%; 22%; 23% |
| A cache of 100 MiB | 143 | 21.8 | 91%; 9%; 0 |
| The same, with a share of 0.9 | 140 | 21.4 | 97%; 3%; 0 |
| The same, if each sink sends all its own bases | 155 | 22.8 | 76%; 24%; 0 |

A larger cache was no option for a small heap, so three things changed:

- A requested chunk pins its bases, within a budget. Evictions had caused the whole records, and none is left.
- A sink's sessions share one credit, because the one that trails the other sink needs none.
- The credit no longer depends on a full forward link. A source that was short of CPU time got no bases (43% signatures in a real run), although
  the larger deltas then cost it encoding time for each sink. The share is 0.7, and the sink sends signatures while its own direction is congested. The next real run had 8% signatures.

At `writes_per_second=3000 cut_seconds=300 memory=860MiB`, the first two give 23.0 bytes per missed write, and all three 22.6.
On 1.25 Mbit/s the gain is smaller and erratic: six seeds of a 400 s cut took 49 to 55 s instead of 52 to 63, but the table's seed took 169 s. At
that rate the windows oscillate for the first 10 s, the sinks drift further apart than the cache reaches, and live writes wait for 2 to 6 s. In single seeds of both
builds they waited for 30 to 50 s. That is not fixed. Withholding the credit for a session's first eight chunks changed nothing (49 to 54 s).

Without the condition of a full link, the credit was at first too large for many throttled partitions: in `CatchUpTest`'s scenario with 64, live writes waited for up to 3.7 s. Only sent repairs earn credit now.
The wait is at most 1.3 s in eight seeds, and that catch-up takes 19.4 to 20.6 s instead of 17.4 to 18.9. The scenario with 3,000 writes/s still takes 36 s, at 22.8 bytes per missed write; with signatures only it takes 45 s.

## Sending the sink's patch

Store format 3 keeps a record as a base and a patch, and a sink that has applied the same deltas has the same base. A request now has one byte of the source's
base identifier for each patched key. If it matches, the sink sends its patch, which is in the metadata row, and reads no record. The source applies it to its own base
and gets an exact delta. The reply also has the checksum of the sink's record, so an exact repair needs none of its own: 3.8 bytes per key move to the idle direction.

`CatchUpScenario nodes=1 partitions=8 writes_per_second=1500 queue=256KiB memory=1GiB`, seed 1. Bytes are gross, per missed write and sink.

| Workload | Build | Catch-up, s | Link use | Forward | Reverse |
|---|---|--:|--:|--:|--:|
| `players=12500` | Before | 18.5 | 94% | 28.2 | 6.8 |
| | Patches | 15.9 | 94% | 24.3 | 4.2 |
| `writers=UNIFORM players=200000 cut_seconds=40` | Before | 30.5 | 73% | 109.4 | 143.2 |
| | Patches | 10.2 | 92% | 45.9 | 6.3 |

By the codec's counters, the checksums alone are 0.3 of the first gain and 3.8 of the second. Signatures had filled the reverse direction with `uniform`.

Those keys were freshly loaded, so most patches were empty. With nine earlier writes per profile (`partitions=2 writes_per_second=600 writers=UNIFORM players=20000 cut_seconds=20
earlier_writes=300000`), the catch-up takes 7.9 instead of 6.0 s, with 54 bytes forward and 59 in reverse, which is then the limit.

That scenario first took 11.7 s and 101 bytes, and found a bug. A cached base for which no delta had been sent still counted in the next fullsync, so the source asked for no signatures and sent
an eighth of the keys whole. An entry now has the source's version, and serves only a sink that is not complete through it.

**Limits.** The bases differ if the source has rewritten the key's base during the cut, or if the sink got the key by a first fullsync or rewrote its base in a repair.
Such a key uses records or signatures as before, until both sites next write it whole. Two ways to align the bases again were not built: a flag in the stream for each
rewrite at the source, and a rewrite threshold that depends on the record's hash.

Rejected on paper: sending the source's patch without a reply. It repeats every edit since the base, and has literals where a delta has differences.

## Wrong predictions

A request predicts a base in three ways: from the retained snapshot, from the other sink's cached record, and by a base tag. A wrong prediction used to cost the whole record ([bug 650](../bugs/650-repairs-sent-whole.md)).

| Option | Assessment |
|---|---|
| Predict only from a snapshot near the sink's position | Needed, but not enough. The keys that changed in between, a discarded snapshot and wrong tags would still go whole. |
| The request names the snapshot's position, and the sink signs later versions | Not built. It changes the protocol, and covers only the snapshot. |
| A snapshot for each position at which a stream stops | Not built. Followers know only the lowest position, each snapshot keeps a write buffer, and a restart loses all. It could save the 1 byte per missed write that signatures cost below. |
| **Request a key without a base again** | Chosen. It covers every prediction, with no change of the protocol. |

The repeated keys of a listing form one further listing, because one miss in a hundred would otherwise add a packet and a log entry to nearly every chunk.
The second request still offers the base tag, and a third offers nothing. Since a miss is now cheap, the snapshot is trusted without a read of its metadata while at most one key in eight can be missing. That was one change in 500.

| Forward bytes per key of 4,000 bytes, `RepairBaseTest` | Before | Limit of the test |
|---|--:|--:|
| The other sink has missed a write to every key | 4,007 | 80 |
| It has missed a write to one key in 15 | 278 | 80 |
| A cut during a catch-up | 1,964 | 230 |
| The snapshot is discarded during the catch-up | 1,961 | 230 |

Six random histories of six cuts each, of either sink or both, with partial catch-ups and crashes of source nodes, sent 78,660 repairs in simulation. None was whole, and 6% were deltas against signatures.

`bench --nodes 1 --write-rate 700 --read-rate 200 --keys 16000 --cut 180s --set cluster.partition_count=1` on four shared CPUs, one alternating pair each. The builds are `8bb89c32` and `a50485e4`, which has other changes too.
Every answer was right, and every run was invalid by its latency. New records are over half of these bytes and values compress well, so the gain is far smaller than in the test.

| `--outage` | Gross bytes per missed write, before | After | Catch-up before, s | After, s |
|---|--:|--:|--:|--:|
| `single-cut` | 22.2 | 22.2 | 22.4 | 25.6 |
| `second-cut` | 28.4 | 26.4 | 17.1 | 16.8 |
| `paused-sink` | 27.8 | 24.8 | 29.1 | 24.5 |
| The three with 2,000 writes/s, 40,000 keys, 120 s and four partitions, short of CPU time | 30.7; 32.4; 38.2 | 32.3; 31.4; 32.5 | 34.5; 26.8; 39.0 | 36.1; 26.2; 34.2 |

The last row's later build is `d8ed94a0` with counters in the encoder for two of its runs. The machine's load varied, and the longer single cuts were not investigated.

In that `paused-sink` run with 2,000 writes/s, 1,678 of 12,069 deltas were against signatures, at 437 bytes instead of 166: 1 byte per missed write.
Those keys had no common base, and the sink sent no record for them, which depends on its credit. A value that the client has compressed gains nothing from signatures, so in that case it still goes whole.

## Once for both sinks

The source keeps sent records and finished deltas in one bounded cache per node. The sink that trails sends no record for those
keys and gets the cached delta without a record read, so it gains on the other. 

Two things are still done per sink. A new record is read for each, the second time from the block cache. And the entropy coding
is repeated, because each connection has its own adaptive model, which also learns from that sink's stream. Sharing it would tie both sinks to one
packet sequence, and a slow sink must not slow the other. The relay does exactly that for those who want it.
