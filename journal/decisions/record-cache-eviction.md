# Record cache eviction

## Problem

With one machine per node, 8 million keys and `3GiB`, a sink's read pool took 0.84 cores and its client loops 0.51. Nearly all of the first figure is cache misses; the pool's wakeups
are 0.11. So the cheapest read is one more hit, and second-chance eviction lets every key that is used once push another out.

## Options

A model of one node's share: 400,000 players, 12,500 Zipf reads/s, and 7,500 writes/s by 75,000 players. Cells are misses per second, of reads + of writes.

| Policy | 200 MiB | 600 MiB |
|---|---|---|
| Second chance, as before | 3,689 + 4,680 | 2,015 + 1,381 |
| Up to three chances | 3,601 + 4,571 | 1,955 + 1,034 |
| S3-FIFO with a probation of 10%; a write that misses also counts as a use | 3,522 + 4,221 | 1,884 + 902 |
| The same with 5% and seven chances | 3,514 + 4,036 | 1,865 + 805 |
| **S3-FIFO with 10%; the request that misses is no use** | 3,223 + 4,284 | 1,749 + 934 |

A write accesses its entry five times, so the last row needs a rule: uses in the newest eighth of the probation ring do not count.
While an eighth of the main ring is empty, new entries skip the probation, so a working set that fits is loaded once.

## Result

The same requests at a tenth of the size, through the real `RecordCache`; before and after. The seed is fixed, so each ran once. CPU time on running nodes was not measured.

| Writers | 20 MiB | 60 MiB | 120 MiB |
|---|---|---|---|
| None | 3,317; 2,854 | 1,783; 1,594 | 753; 708 |
| Sessions | 9,019; 8,177 | 3,775; 3,043 | 1,627; 1,548 |
| Uniform | 11,143; 10,348 | 7,817; 7,455 | 4,284; 4,082 |

That is 5 to 19% fewer misses. The middle column corresponds to a node of `3GiB`.

The cost: in a full cache, a prefetched record must be used before a tenth of the capacity has been loaded after it, or it is loaded twice.
