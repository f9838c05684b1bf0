# Values whose members move, and values that the client compresses

## Problem

Go, Protocol Buffers and many JSON libraries serialize maps in no stable order. A delta of copies then pays an offset and a length for
each member, or repeats it. Shuffling 27 keys of a profile, 7.5 bytes of information, took the stream from 27 to 91 bytes per write.

## Options

| Option | Result |
|---|---|
| Shorter copies | Not built. The link's models lack the base, so each member would cost about two bytes instead of two to four bits. |
| Sorting the keys before storing | Rejected: a value must be returned as it was written. |
| Jumps between delimiters, without a grammar | Not built. It cannot move a nested map as a whole, and MessagePack has no delimiter. |
| **Parse the base, permute its members, then apply the usual edits** | Chosen |

A delta of version 2 starts with the permutations. The bytes between members stay, so white space survives, and a wrong parse costs only bytes.
A delta without permutations keeps version 1. The store composes patches without their base, so the delta names the range in which bytes
moved, and a patch holds that range as a literal.

## Results

Link bytes per write from `CodecBenchmark`. `ShopAccounts` is a second generator with another schema, in which every map is shuffled.
Its first run gave 48.7, 48.8, 49.8, 60.8 and 94.5. It later served to check that the detector below misses no reordering.

| Workload | Before | After | Entropy of the order |
|---|---|---|---|
| Game, `json` | 27.3 | 27.3 | |
| Game, `unordered` | 91.3 | 32.2 | 4.5 |
| Game, `noisy`; this includes the gain of Base64 tokens, which was not measured alone | 159.6 | 76.4 | 4.5 |
| Shop, JSON in a stable order | 6.3 | 6.3 | |
| Shop, JSON; indented | 759; 754 | 48.7; 48.8 | 37.5 |
| Shop, MessagePack | 733 | 50.6 | 37.5 |
| Shop, Protocol Buffers | 876 | 54.5 | 37.5 |
| Shop, one line per value | 848 | 94.5 | 85.8 |
| Shop, XML, which has no parser; the gain is that of the [larger budget](phrases.md) | 662 | 542 | 37.5 |

Running sites gave 32.0 for `unordered` and 76.5 for `noisy`, with no wrong answer.

For an `unordered` profile, the delta takes 39 to 42 µs instead of 9, and applying it 8 to 10 instead of 1. Each end of each link takes 6 instead of 45.

## Sparing ordinary writes

Parsing and matching both records takes 30 µs, against 1.3 for a plain delta, so a detector inspects the plain delta first.

| Rule | Result |
|---|---|
| The cursor moves backward, or the literals share trigrams with the skipped bytes | An array that drops its first element and appends one satisfies it: 6.3 µs per plain profile, and 52 instead of 18 for 45 writes |
| The shared bytes must also not recur nearby | 2.4 µs; 50 for 45 writes, where shifted arrays really move a few bytes |
| One such sample per 64 bytes of delta, at most 24, in a table of 256 | Missed half of the reordered deltas of 45 writes |
| **At most 8, in a table of 1,024** | Finds all reordered profiles, and 0.7% of the others. 1.9 to 2.7 µs against 1.5; 33 to 37 for 45 writes against 16 to 19. |

The `text` format renumbers lines, and 19% of its profiles are parsed without a gain.

## Values that the client deflates

`deflated` costs 783 bytes per write, four times the link's budget. A delta of the inflated bytes would cost the 27 of `json`, if the receiver
can deflate them to the same bytes. Only the steps were measured, on 10,000 profiles of 1,338 bytes:

| Step | CPU | Reproduces the JDK's bytes |
|---|---|---|
| Inflate | 23 µs | |
| Deflate with the JDK's zlib | 47 µs | |
| Deflate with JZlib 1.1.3, in Java | 102 µs | All |
| Deflate with Node.js 20 | | 0 of 100 |

It was not built. In the log, such a delta makes durability depend on a compressor's exact output, so it needs the Java one: 125 µs at each
replica, which more than doubles the CPU time of a write. On the link alone, the source would need each write's base, which the queue does not hold.
Either way it fails for clients with another implementation of deflate, such as that of Node.js.
