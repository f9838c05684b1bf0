# The index of recent changes

## Problem

Only a lagging source had a change index, for one epoch. So a promotion's donor, and the new source toward the other sites, scanned the metadata of every leaf with a change.
With 7.8 million keys, 6,000 changes mark 77% of the leaves. A former source's own changes were found by sketches, which scan both sites again. On six cores, release 0.3.0 needed 16.6 s to
the first write, 23.8 s until the other sink was current and 18.1 s for the rejoin, against 2.4, 4.5 and 1.9 s with 400,000 keys. It read 821 MB instead of 38.

[store-format-3.md](store-format-3.md#7-recent-changes) compares three layouts, and chose appended chunks. `storage.recent` documents the bytes.

## What changed from the design

| Design | Built | Reason |
|---|---|---|
| Links in the state row | A head row in the index's own table | The state row is encoded under the partition's lock, before the chunks exist. As a table, the index is also transferred, scrubbed and cleared by existing code. |
| A difference transfer resets the index | It sends the rows that a lagging sink needs | A source node that restarts during a cut could otherwise lead the recovery without an index. Sending all rows failed `LongOutageTest`: 47 KB, where the limit is a tenth of a full copy, 39 KB. |
| A stamp is the highest of version, position and the previous stamp | The version if it is new, and otherwise the entry's position | Only links must ascend. No state then survives between checkpoints in memory. |
| The listing reads the write buffer's entries | A log of its own, about 22 bytes per change | Those entries lack a stamp, and reading one composes its patches. |
| Listings have only a start | Also an end, and each chunk has its lowest stamp | Keys that change during a long catch-up are streamed. They would each cost a metadata read. |
| A bound of 64 bytes per key, at least 16 MiB | At least 1 MiB; for a lagging sink twice that, or a quarter of the records | 256 small partitions would keep 4 GiB. But 20 minutes of `copy-set` are up to 34 MB in a partition of 250,000 keys, whose bound is 16 MB (computed). |
| An hour of wall time | An hour in which the partition changed | A site that returns after a day would trim its diverged changes at its first repair. |
| A first fill resets a group's link | It is indexed like any repair | The store cannot tell the two apart, and the rows age out. |

**A diverged receiver lists its own keys.** Its `CheckReply` says that it has diverged, and the sender then requests pages of keys instead of sending sketches. The receiver names only records outside the
sender's history, which is what sketches would find. A key whose lost delete was purged is left to them. Listing first, without waiting for a differing hash, would save one round trip of six, but the two
lists would have to be merged in key order.

**Wrong guess:** the index can start at the position before its first entry. A restore installs its files at position zero, so the index claimed to reach back to the start. The simulation's new checker
`CompleteListings` found that. The index now starts again whenever a partition gets its first position. That checker then disabled `EqualBases`, which skipped decorated snapshots, until `InjectedBugTest` noticed.

## Results

`scripts/measure-failover`: one partition, one node per site, 80 and 150 ms, and 6,000 writes that the promoted sink lacks, that are lost, and that follow the promotion. Single runs on an overloaded machine.
Rows were counted by temporary counters.

| | 100,000 keys | 7.8 million |
|---|--:|--:|
| Metadata rows scanned, all sites | 0 | 0 |
| Index entries read: donor; new source; former source | 6,001; 6,002; 9,589 | 6,001; 6,002; 6,308 |
| Metadata lookups of the copy: donor; candidate | 6,001; 12,002 | 6,001; 12,002 |
| Bytes read by all sites: promotion; rejoin | 0.4; 0.1 MB | 15; 38 MB |
| CPU seconds: promotion; rejoin | 6.6; 9.4 | 6.6; 6.2 |
| First write; other sink current; former source current | 5.4; 5.8; 5.1 s | 5.0; 5.4; 4.9 s |

**The target of 3 s for the first write is not shown.** On that machine the command took 1.2 s to start, the probe and the promise 1.5 s, and the copy 2.1 to 2.7 s.
Wrong guess: the background throttle paced the copy. It took as long without the fixed rate. Its window of version requests started at 8 chunks, and doubled with each round trip.
A donor now starts with 64. In two concurrent pairs with 20,000 keys, that took the copy from 3.2 and 2.8 s to 2.4 and 1.8 s.

Overflow recovery: `bench --recovery overflow`, 2 × 3 nodes, 100,000 keys, 2,000 writes/s and a cut of 60 s in which every source node is killed. Three alternating runs on the same machine.

| | Change index | Recent changes |
|---|---|---|
| Gross link bytes per missed write | 46.5 to 48.1 | 47.2 to 47.5 |
| CPU seconds of the catch-up: source; sink | 26.8 to 28.9; 22.3 to 23.6 | 25.7 to 31.3; 20.9 to 23.5 |
| CPU seconds of the source in the cut; in 15 s before it | 125 to 139; 29 to 33 | 130 to 138; 34 to 36 |
| Catch-up | 9.3 to 10.2 s | 9.5 to 10.2 s |

No listing scanned. The compiler dominates such short runs, so profiles give the index's own cost better: 0.2 to 0.7 µs per change and replica to append, before appends were batched, and 0.35 µs in the checkpoint.

## What the change feed can rely on

- Its cursor is one position per slot group. It opens a published snapshot, lists each group from the cursor, and emits the listed keys' states. A listing has every key whose state differs, and may have others.
- A listing that returns false has lost its start, and the consumer needs the whole group.
- A cursor strictly inside a repair can miss a key that was created and deleted unseen. The feed must record each published repair, with the position at which it began, as an *event* of a chunk.
  Today's reader skips events, so writing them needs no new format. No cursor precedes the feed, so earlier repairs need none.
- A consumer holds chunks through `EntryContext.neededPosition`. Each chunk has its time.
