# Finding the changed keys

## Problem

A cut changes every leaf, so release 0.1.0 scanned all metadata, twice per sink. With 50 million keys instead of
400,000, the same differences took 6 times as long and read 60 times the bytes.

## Options

All but the last were rejected by calculation, for a node that leads 50 million keys of which 1.15 million change.

| Option | Assessment |
|---|---|
| One scan for both sinks | Still 11 GB of metadata. |
| A maximum version per small range | 2.3% of the keys change, so a range must have about 8 keys to exclude most others. |
| A row per first change, written by every replica when it applies the write | While sinks are current, nearly every write is a first change after their position. It needs a switch, and then a backfill. |
| The same row, with the old record in it | It would replace the retained snapshot and survive a restart. But the first 20 s of a cut touch every open session: 2 GB per node in one burst. |
| Read the queue when the link returns | 1.3 GB per node before the first repair, and nothing after an overflow. |
| **The leader indexes queue rows once they are 1 MiB from its end or about to be dropped** | Nothing while sinks are current. About 13% of a cut's writes add a key. Chosen. |

The rows go through the log, so followers, restarts and replica transfers need no code for them. One row holds the keys of one
slot group from 128 KiB of the queue.

The index is a hint, like the scan. It may list too much, for a sink that is ahead of the slowest one, and the keys' metadata
then filters it. It lists a deleted key even after its tombstone is purged, which used to need a sketch.

## Limits

- A new source has no index for the previous epoch, so the first fullsync after a takeover scans the leaves that changed.
- A replay extends the index although nobody reads it.
- The bound, 64 bytes per stored key, needs no setting: above it a scan reads less.

## `key-count` with the index

One run on an idle 32-core machine: 300,000 differences after an overflow, both sinks exact. The page cache was not limited.

| Keys | Catch-up | Source CPU | Source bytes read | Sink CPU | Sink bytes read |
|---|---|---|---|---|---|
| 400,000 | 5.8 s | 10.6 s | 0.16 MB | 27.5 s | 274 MB |
| 50,000,000 | 7.3 s | 12.1 s | 46 MB | 35.7 s | 2,313 MB |
| Ratio | 1.26 | 1.15 | 283 | 1.30 | 8.5 |

0.1.0's ratios were 11.1, 12.2 and 136. The sink's reads, 7.7 KB per difference, are the next cost to examine.
