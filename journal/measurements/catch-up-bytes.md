# Bytes per missed write, by catch-up method

## Problem

After a cut, the source can replay its queue, or send each changed key once. The second needs a
base for its delta: the queued deltas composed, the old record from a retained snapshot, or block
signatures from the sink. Which is smallest depends on how often keys repeat.

## Method

`CatchUpBytes` in the test tree generates the 18 million writes of a 20-minute cut at 1/20 scale: JSON
values, 25 million players, and 150,000 concurrent ones for `sessions`. It encodes a sample of 60,000 to
76,000 changed keys with `Effort.MAXIMUM`, applies every delta, and scales the frame bytes. The arguments
were `SESSIONS 25000000 30`, `ZIPF 25000000 100` and `UNIFORM 25000000 250`. Replay is the last 300,000
of 900,000 streamed writes of one node.

This is an offline measurement of the codec, without network or storage. A repair has its key, a
version, and a checksum if it is a delta. Deltas against signatures have no key. Messages that
discover the changed keys are not counted.

## Results

| Bytes per missed write, per sink | `sessions` | `zipf` | `uniform` |
|---|---|---|---|
| *Changed keys per missed write* | *0.127* | *0.336* | *0.861* |
| Replay every delta | 26.5 | 28.4 | **31.6** |
| Compose each key's queued deltas | 19.9 | 23.0 | 37.0 |
| Delta against the retained old record | **18.7** | **22.4** | 36.1 |
| Block signatures, forward | 25.2 | 34.7 | 68.1 |
| Block signatures, reverse | 4.3 | 36.7 | 117.9 |
| Whole records | 28.7 | 131.0 | 385.7 |

- New matches cost about 13 bytes per missed write with every method. Coalescing cannot reduce that.
- A retained record saves 29% over replay in `sessions` and 21% in `zipf`. It loses 14% in `uniform`,
  where nothing coalesces and each repair adds a version and a checksum.
- Composition is 3 to 6% worse than a retained record. A composed delta has literals where the other has
  numeric differences, and it needs a read of the whole queue.
- Signatures are the fallback without a retained record. In `sessions` they save only 12% over whole
  records, because 50 writes change nearly every block.

With 196 bytes available per write and the stream still using 27, catch-up takes
`bytes / (196 - 27)` of the cut. For `sessions` that is calculated as 0.16 by replay and 0.11 with retained
records, if the link is the only limit.

## The entropy

Temporary counters in the arithmetic coder, for the repair of 2.4 million `sessions` writes by 20,000 players with exact bases, in bytes per missed write.
The last row is counted from the generator's random choices; the figure for the deltas is rough.

| | Matches: identifiers | Numbers | Names | Deltas | Keys | Versions | Checksums | Total |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Coded | 7.5 | 4.0 | 1.5 | 4.3 | 1.0 | 0.4 | 0.3, now none | 19.1 |
| Entropy | 7.0 | 4.0 | 1.2 | 3.8 | 1.0 | 0.3 | 0 | 17.3 |

The codec is thus within 9% of the entropy, and no single model could gain over 3%. Most of that needs the base record or the key in the link's decoder, which has neither, so no model was changed.
With 2.4 bytes of live writes, 18.8 bytes take 130 s after a 20-minute cut, and the entropy would take 121 s. Only sending once for both sinks can halve that, and it needs a link between them.

## Where the bytes of a catch-up go

The runs on many machines sent about 26 gross bytes per missed write, where the figures above predict 21. Temporary counters in the frame encoder divided the bytes of two catch-ups, one run each.
The first is `CatchUpScenario nodes=1 partitions=6 writes_per_second=7500 cut_seconds=120 players=62500 memory=4GiB`: the target's rate per node, with free CPU time. It has no old matches to delete.
The second is `bench --nodes 1 --write-rate 2000 --keys 40000 --cut 120s`, with three nodes and the generator on four shared CPUs.

| Bytes per missed write, per sink | Simulated; 16 s, link 85% used | Short of CPU time; 36 s, link 55% used |
|---|--:|--:|
| New records of the cut, at the models' 261 to 266 bytes | 13.4 | 12.7 |
| Deltas of the cut | 4.6 | 4.7 |
| Keys and versions of the cut | 0.8 | 1.3 |
| Writes during the catch-up, their records at the models' size | 2.7 | 7.5 |
| Their checksums, one per statement while a gap is open | 0.2 | 0.5 |
| Records that went through zstd, at 524 bytes, beyond the models' size | 0 | 6.8 |
| Sum of the counters | 21.7 | 33.5 |

The second column includes a few seconds of the stream after the catch-up; the report's figure is 32.3.

- **The excess is `Effort.MINIMUM` and the longer catch-up itself.** Both occur while the link is not the limit. So the bytes of a slow run overstate what the link needs.
- With the deletes and the longer keys of the target, a catch-up on a full link needs about 22.4 bytes, or 137 s. That is computed from the two columns.
  A real run with 700 writes/s, in which no record went through zstd, sent 22.2.
- Neither run lost its retained snapshot. A source that does pays [about a tenth more](../decisions/repair-bases.md#sending-the-sinks-patch), or more where bases differ.
- Before [bug 650](../bugs/650-repairs-sent-whole.md) was fixed, the keys that changed between the snapshot and the cut went whole. By estimate that was 0.7 bytes.

What was tried to remove the rest without more CPU time:

| Idea | Result |
|---|---|
| Wrong guess: the budget of `Effort.FAST` overflows into zstd at the target's rate | With every frame forced to it, zstd produced 0.02 of 23.3 bytes. |
| Wrong guess: a higher zstd level is cheap and much smaller | Frames of 50 matches take 524 bytes each at level 1, in 7 µs, and 536 to 559 at levels 2 to 6, in up to 29 µs. |
| One checksum per packet while a gap is open | Not built. It would save 1%, and needs a change of the protocol, because a statement of a group with a gap may fail by itself. |

## Signature size

Forward + reverse bytes per key, by block length as a multiple of the square root of the record length.
This sweep used hashes of 3 or 4 bytes, by record length.

| Factor | Profile, 1 write | 5 writes | 50 writes | Inventory, 1 write | 5 writes | 50 writes |
|---|---|---|---|---|---|---|
| 1 | 63+217 | 149+217 | 350+217 | 48+246 | 180+246 | 615+246 |
| **1.5** | 76+129 | 180+129 | 361+129 | 58+153 | 215+153 | 615+153 |
| 2 | 95+92 | 210+92 | 373+92 | 68+107 | 249+107 | 616+107 |
| 3 | 125+60 | 260+60 | 408+60 | 85+65 | 305+65 | 616+65 |

The forward direction also carries new records and the stream, so 1.5 balances the two in `zipf`.

Three-byte hashes were a wrong guess. They saved 15% of the reverse bytes, but 87 of 199,000 keys
collided, and each collision needs another round trip. Hashes now have at least 4 bytes (155 bytes
per profile), and none of those keys collides. A fixed 4 bytes was wrong too: a changed 16 MiB record compares
2^24 offsets with thousands of blocks and would always collide, so the hash grows with the record.
