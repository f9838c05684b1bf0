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
