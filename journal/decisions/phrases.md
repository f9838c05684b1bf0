# The bytes and CPU time of repairs

## Problem

A catch-up in 150 s allows about 160 link bytes per repaired key, and the link's codec was half of a repair's CPU time.

## Bytes

`CatchUpBytes` gives 148 bytes per key with exact bases. New matches are 103 of them, and a match's 264 bytes are within about 3% of
the entropy that its generator puts in. The deltas of profiles consist mostly of new UUIDs and numeric differences. No model was changed for bytes.

The excess arose where records bypassed the models. `Effort.FAST` allowed a fixed amount of work per statement, which suited the stream.
After an overflow, sinks send whole records as delta bases on an idle link, and most went to zstd at twice the size. Fewer then fitted
their share, and more repairs used block signatures. Each `FAST` frame now starts with about 6 ms of work; `MINIMUM` still protects a busy encoder.

| `bench`, 3 × 1 nodes, 3,000 writes/s, 120 s cut, `overflow`, busy machine | Gross bytes per missed write | Catch-up, s | CPU seconds of a sink |
|---|---|---|---|
| Before, two runs | 28.4, 27.9 | 18.2, 18.6 | 15 to 16 |
| 15 times the work per statement | 27.0 | 17.1 | 16 |
| **A budget per frame** | 26.4 | 18.0 | 21 to 22 |

The budget per frame was chosen because it bounds a frame's time. The same run without an overflow, with one sink, needs 22.6 bytes.

## CPU time

Two thirds of a match's time went to the text between its tokens, largely in cache misses of the history and of three mixed contexts.
`PhraseModel` now remembers the few ranges that have followed each field, and confirms one with a single binary decision. Two ranges that
differ in one word merge into a phrase with a variable word, whose letters take about one symbol in one context instead of two in three.
Other text goes to the sequence model as before.

Encoding µs in three runs, old and new side by side on a busy machine; decoding is up to 15% faster in both.

| Per statement | Bytes before; after | Before | After |
|---|---|---|---|
| New match | 263.9; 264.3 | 100, 84, 81 | 37, 33, 32 |
| Delta of 45 writes to a profile | 238.9; 239.9 | 63, 51, 57 | 33, 36, 30 |
| Repaired key of a 20-minute cut | 148; 148 | 46, 44, 50 | 23, 23, 21 |
| Streamed write | 27.26; 27.34 | 8.2, 7.9, 6.6 | 4.8, 4.7, 5.6 |

Inventories gained nothing: their time is that of their numbers, and a whole one grew from 609 to 624 bytes. What remains is spread over the
arithmetic coder's symbols.

## The cost elsewhere

A phrase does not enter the sequence model's history, so text with long duplicates compresses less. Files in records of 2,000 bytes:

| | Maven POMs | JSON | Python source | `md5sums` | dpkg status |
|---|---|---|---|---|---|
| Before | 89 | 132 | 150 | 309 | 421 |
| After | 94 | 132 | 182 | 322 | 428 |
| zstd | 236 | 229 | 316 | 411 | 516 |

Wrong guess: suspending phrases after a long range would restore that. It gained 2% on POMs and 0.5% on Python, and was removed.

Two sinks also finish less evenly on a very slow link whose capacity changes (`CatchUpScenario writes_per_second=300 players=2500
partitions=4 link_factor=0.6 later_link_factor=0.8`). The first finishes before 0.8 of the second's time in 9 of 34 seeds, against 2 of 34
with the old text model and budget. The second finishes slightly sooner, after 37.6 s instead of 38.5 over ten seeds. The cause was not found.
