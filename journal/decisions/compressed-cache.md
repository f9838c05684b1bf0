# A compressed record cache

## Problem

On `copy-set`, with one machine of 8 cores and `3GiB` per node, cache misses took 2.1 of 3.8 cores: 150 to 200 µs for each disk read, and about 1.3 reads per miss.
The cache had 600 MiB. A leader's 75,000 active players alone have 525 MB of profiles and inventories, so they and the Zipf readers evicted each other.

A second cause showed only in the code. A former leader kept applying writes to its cached records, and each counted as a use. After every change of leader, that partition's written keys stayed cached for good.

## Options

| Form of an entry | Bytes of a 3,092-byte value | Compression; decompression, µs on a busy host | Result |
|---|--:|---|---|
| The record, as before | 3,092 | | |
| A Zstandard frame of the record | 1,250 | 35; 14 | Every write would compress again. |
| **A frame of the base, beside the patch that the entry holds anyway** | 1,250 | Only at a load or a rebase; 14 | Chosen |
| The same with 32 KiB of other records as a dictionary | 943 | 36; 15 | Not built |
| The same with a trained dictionary | 917 | 25; 10 | Not built: training blocks for 0.1 s, and a dictionary ages with the data. It would save a fifth of an entry. |

The base is not at hand when an uncompressed entry has to shrink. `Patches.restoreBase` derives it from the record and its patch, with zeros for the bytes that the patch replaced. Later patches
copy only from what is left. A rollback can restore an earlier patch, so each decompression checks the record's hash, and a mismatch is a miss.

A shard compresses only while it is three quarters full, so data that fits costs no CPU time. A record whose last four uses each came within a short distance is stored uncompressed,
because the event loop decompresses the others.

**Wrong guess:** that the ring's occupancy tells whether it evicts. Shrunken entries leave gaps, so a cyclic working set of 1.5 times the capacity missed on every access while the ring was
under three quarters full, and nothing was compressed. A ring with an eighth to spare now moves entries over the gaps instead of evicting them.

## Result

A model drives the real `RecordCache` with the benchmark's values and samplers at a tenth of one node's size, for 15 simulated minutes. Cells are misses per second at full size, of reads + of writes, in the second half.
The seed is fixed, so each ran once.

| Change | Capacity at full size | Misses |
|---|--:|--:|
| Second chance, uncompressed | 600 MiB | 2,826 + 2,015 |
| [S3-FIFO](record-cache-eviction.md) and compression | 600 MiB | 1,494 + 172 |
| Memtables of a twelfth instead of an eighth of the storage budget | 730 MiB | 1,138 + 74 |

S3-FIFO alone had removed 19% in a model with smaller inventories. The effect of ignoring a follower's uses was not measured; `CompressedEntriesTest` covers it.

## The log read its own pages

The same profile showed `ext4_read_bh_lock` below the log's writes. A recycled segment had left the page cache, so each write that ended inside a page first read that page from the disk, on the path of every commit.
The log now pads such a write with zeros. In a loop of 500 writes and syncs on an evicted file, the reads fell from one per write to none.
