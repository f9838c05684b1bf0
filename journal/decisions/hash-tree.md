# Keeping the hash tree current and durable

## Problem

Fullsync compares trees under 300,000 writes/s, and a restart must not scan 750 GB. So the tree has
to change in the same atomic batch as the records. A source's batches hold 1 to 5 keys, so any cost
per batch is nearly a cost per write.

## Shape

A partition has 4,096 leaves, selected by the top bits of the key hash. A leaf holds the sum of its
records' 128-bit hashes, their count and bytes, and the highest version it has seen. A write
subtracts the old hash and adds the new one, so it reads no other key. Rows are stored in key hash
order, so a range of leaves is one range scan.

No inner nodes exist. They would be sums of leaves, and `summarizeLeaves` computes any range from one
192 KiB primitive array. The write path touches one leaf.

## Persisting it

| Option | Cost per write | Why not, or result |
|---|---|---|
| Rebuild at start | none | A metadata scan takes 0.5 to 1.3 µs per key: minutes for 250 million keys. |
| Write the tree at each flush | none | RocksDB also flushes by itself, so a crash could leave records newer than the tree. |
| One row per leaf | one more random memtable insertion | Not built. Skip-list insertion was already the largest item of the write profile (29%). |
| **Checkpoint, log and tail** | a ninth of an insertion with small batches | Chosen. |

Each batch already overwrites the partition's state row. Changed leaves are appended to that row,
whole, until there are more than 8. Then they move to a numbered log row. After 16,384 logged leaves
the whole tree is written as a checkpoint and the numbering restarts. Log rows are overwritten and
never deleted, which avoids range tombstones. Loading reads the checkpoint, at most 1,820 log rows
and the tail, whatever the partition's size.

Measured with `StorageBenchmark` (3 million writes, batches of 2): the state family, headers included,
writes 62 bytes per write to the device, about a tenth of the total.

## Scrub and `tree rebuild`

A tree that is maintained by differences never notices a record that changed on disk. `Scrubber`
recomputes leaves from stored records, bypassing the record cache.

- It needs leaves and records as of the same moment. A commit changes the engine and the tree under
  one lock, and the scrubber takes that lock only to open a snapshot and copy a few leaves.
- A snapshot covers as many leaves as fit in 512 KiB, or one leaf if that is larger (about 6 MB in
  production). A task reads at most 512 KiB, so a large leaf takes several tasks.
- Verification costs 4 to 5 µs per key with LZ4 and 8 to 11 µs with Zstandard. Extrapolated, a
  production node needs about 40 CPU-minutes per pass.
- A mismatch is never repaired by adopting the recomputed leaf. The tree may be the only evidence
  that a record was lost, and a source would then delete that key at the sinks. The replica is
  replaced from a healthy one instead. An import checks its totals against the exporter's tree for
  the same reason.

The scrub does not cross-check the tombstone and expiry indexes or read the queue. Their rows have
checksums, which are verified when they are read. The scrub's effect on foreground read latency has
not been measured here.
