# Link compression

[phrases.md](phrases.md) and [reordered-members.md](reordered-members.md) continue this entry.

## Problem

The link allows 196 bytes per write per sink. Copy/insert deltas in columns with zstd cost 62, and
the entropy of the game workload was estimated at 28. New match records dominate both the stream and
catch-up: zstd needs 539 bytes for 1,940, because it has only byte statistics for hexadecimal
identifiers and decimal numbers, and pays for a match after each of them.

## Decision

Frames use adaptive models and an arithmetic coder, with state that lasts for the connection. zstd
takes what the models cannot improve or have no time for. The `codec` package's Javadoc lists the layers.

Both efforts run the same models. `FAST` allows about 10 µs of modelling per statement on average
and sends the rest to zstd. The game workload's stream fits in that budget, so `FAST` already gives
its best size; `MAXIMUM` matters for runs of whole records.

## Method

`CodecBenchmark` in the test tree encodes, decodes and compares every frame, and reports the last
third of a run. Arguments are scenarios such as `stream:JSON:SESSIONS:FAST:600000`. Sizes are whole
frames, with keys, versions, control bytes and checksums, but without the link's own headers. The
zstd column is level 3 per frame over the **payloads alone**, which favors zstd.

Sizes repeat exactly. Times are thread CPU time on an AMD EPYC (Zen 5) virtual machine that other
jobs kept busy, from single runs. **The same code varied by a factor of two**: the `sessions` stream
took 5.0 and 8.6 µs, and a match 51 to 73 µs. Trust only large ratios of time. Decoding takes as long
as encoding.

## Results

| Per statement | Input | Bytes | zstd | Encode µs |
|---|---|---|---|---|
| Stream, JSON, `sessions`, `FAST` | 139 | **26.8** | 49 | 5.0 |
| Same, `zipf` | 147 | 28.4 | 50 | 4.9 |
| Same, `uniform` | 158 | 31.3 | 50 | 10.7 |
| Stream, text lines, `sessions` | 183 | 30.5 | 60 | 6.3 |
| Stream, Protocol Buffers, `sessions` | 73 | 32.6 | 45 | 15.6 |
| Stream, incompressible | 1,919 | 1,889 | 1,883 | 6.8 |
| Match, JSON, `MAXIMUM` | 1,940 | **264** | 539 | 70 |
| Match, text lines | 2,627 | 277 | 655 | 64 |
| Match, Protocol Buffers | 637 | 331 | 457 | 157 |
| Whole profile, JSON, `MAXIMUM` | 2,924 | 415 | 831 | 80 |
| Same, `FAST` | 2,903 | 749 | 824 | 23 |
| Whole inventory (a hash) | 3,731 | 609 | 1,072 | 81 |
| Delta of 50 writes, profile, JSON | 868 | 250 | 441 | 46 |
| Same, text lines | 866 | 302 | 533 | 79 |
| Same, Protocol Buffers | 571 | 343 | 435 | 129 |
| Delta of 50 writes, inventory, JSON | 422 | 186 | 273 | 23 |

The stream can be below the estimate of 28, since the
stream names most keys by their previous version.

`Deltas.encodeDelta` takes 1.4 to 1.8 µs for one write and 14 to 16 µs for 50; `applyDelta` takes 0.9
µs, and 3 to 8 µs. Two unrelated 16 MiB records took 0.6 to 1.1 s, and 3.5 s over a two-letter
alphabet, before the search learned to skip. A new encoder with its first frame takes about 30 µs.

Files of a Debian machine, cut into records of 2,000 bytes, with `MAXIMUM`. The models were not designed
for them, but most of them also served to choose the mixing contexts. The runs are short, so the
JIT compiler and the models are partly cold.

| File | Bytes | zstd | MB/s |
|---|---|---|---|
| Maven POMs | 106 | 218 | 19 |
| JSON files | 221 | 420 | 8 |
| Licenses and Markdown | 319 | 504 | 6 |
| Python source | 368 | 537 | 7 |
| `md5sums` lists | 300 | 410 | 15 |
| dpkg status | 427 | 523 | 7 |
| dpkg log (mostly falls back to zstd) | 196 | 200 | 49 |
| `bash` executable | 746 | 912 | 5 |

## What each part gains

Each row removes one part from the final design. JSON matches, a shorter run than above:

| Without | Bytes per match | Time |
|---|---|---|
| (nothing removed) | 266.8 | 64 µs |
| Any model of records (zstd level 6) | 549.4 | 43 µs |
| The split into skeleton and tokens | 368.8 | 258 µs |
| Constant bits of identifiers, such as a UUID's version | 273.9 | within noise |
| The identifier cache (a server's identifier recurs) | 273.3 | within noise |
| Repetition of the previous identifier (the key's, in the value) | 270.3 | within noise |
| Differences from a field's previous number | 268.6 | within noise |
| One decision for a whole run of template bytes | 266.7 | 116 µs |

| Without | Stream, `zipf` | 50 writes, profile | 50 writes, inventory |
|---|---|---|---|
| (nothing removed) | 28.5 B, 9.2 µs | 252 | 186 |
| Any model of records | 42.8 B, 3.5 µs | 252 | 186 |
| `ADD` edits, which store the difference of two numbers | 30.2 B | 284 | 216 |

Smaller effects in the delta encoder, each against the design of the time:

- Widening a literal to whole words: 1.3 bytes of a 50-write JSON delta, 4.5 for text lines.
- Accepting 3 equal bytes in place instead of 4: a binary inventory fell from 262 to 242.
- Searching in place for 16 bytes instead of 40: text lines fell from 338 to 325.
- A window of 192 bytes instead of 64: a binary profile fell from 422 to 352.
- Requiring 40 bytes for a jump instead of 28: 3 bytes. A short copy from elsewhere costs more than the
  modelled literal.

## What failed, and wrong guesses

**Bitwise logistic mixing, as in lpaq, was the first design.** With four contexts and 24 MiB of tables
it gave 260.6 bytes per match and 26.5 per write, but took 210 and 28 µs, seven times the estimate. A
load that misses the L2 cache costs 95 to 220 ns on this machine, and even with small tables a bit
cost about 45 ns. Huge pages did not help. The replacement codes four bits at once from 16-byte
histograms, mixes three of them linearly in 16-bit lanes, skips runs, and has 5 MiB of tables. It costs 1.3% more bytes on
matches and is three times faster. The first design never reached the main branch.

**Mixing contexts for delta edits** gained 0.2 bytes per write in the stream and 2% on 50-write deltas
over one well-chosen context, for about 70% more time. Edits now use one context.

**Larger tables** (4 MiB of histograms and of history) gained 0.3% on matches and 6% on prose, and took up to twice
the time.

**Predicting a number from the numbers before it**, to find duplicates that the skeleton hides, gained
under 0.5% on every file and lost 1% on text lines. It was removed.

**The models are not always better than zstd.** On ten number-heavy documents repeated at random they
gave 461 bytes against 205. On base64 they equalled zstd at 3 MB/s. `ModelTrial` now compares both on
samples and falls back: 244 bytes, and 19 MB/s, in runs short enough that the samples still weigh.

**`ADD` edits broke the composition of deltas** in storage, which knows the new record but not the old
one. Storing both lengths would have cost part of the gain. Instead the format requires canonical numbers, so the new
record determines the old length.

## Not tried

zstd with history across frames and trained dictionaries: an earlier study found that they gain 1 byte per write
each. Arithmetic differences of binary integers, and tokens for binary formats: binary records run at 4
MB/s and stay 25% above the same data in JSON. A history of edits per key, which would predict the offset
of a profile's first change.
