# Paged collections

**Problem.** A collection was one record. Every replica copied and hashed it for each write, so `ZADD` on 100,000 members cost 240 to 630 times Valkey's CPU time,
and a sorted set ended at about 640,000 members. [The manual](../../docs/using/commands.md#large-collections) has the result and its limits.

The limits on one write below were lifted by [spilled writes](spilled-writes.md).

## Decisions

The starting point was section 2 of [store format 3](store-format-3.md). Most of what it planned turned out to be unnecessary.

| Question | Planned | Built | Why |
|---|---|---|---|
| A page's hash | Its key's, so that pages follow the header | Its own, in the key's slot group | A B+ tree reads by page number, and needs no range read. Sharing a hash needed sorted maps in six layers, and row ranges in the scrub, scans, sketches and transfers. The price is that a cold read of a whole collection is random. |
| A page's key | The key's name and a generation of 16 bytes | Two bytes that have the slot, and two varints | `RENAME` moves only the header, a name of 64 KiB is not repeated 400,000 times, and a statement's key is short. |
| The identifier | The version of the creating write | A counter row per slot | A large write runs off the partition's thread and does not know its version. The row stays; there are at most 16,384. |
| Finding a replaced header | A flag in `KeyMetadata` | Its fixed size | No format changes. A value of that size is inline in its metadata row, so the read is cheap. |
| Order of a hash or set | By member | By the member's 32-bit hash | A scan's cursor is an integer. It is the same hash as in the packed form, so a scan survives a change of form. |
| Commands | | One `CollectionView` and one `CollectionEdit` | A packed collection and a leaf have one format, and `PageMerge` edits both. No command has a paged variant. |
| Deleting pages | An expired sub-row | The same, holding a stack of subtrees | Page numbers have holes, so it walks the tree. |
| Lost writes | Export before the publication | A copy in `LOST_COLLECTIONS`, 256 KiB per entry, before the header's repair | Undo rows keep the published collection whole until then. `apply` writes it packed. |

Rejected without a build:

- **Listing only the lost pages.** It needs no copy, but `apply --overwrite` would mix two histories' pages, and a removed member leaves no trace.
- **Detaching subtrees in `LTRIM`.** It makes a removal logarithmic only for lists, since a sorted set must visit its member index, and loses the exact byte count.
  A removal that leaves little instead copies the remainder to a new collection.
- **Buffers in interior pages**, as in a Bε tree. They would spend spare link bytes to write fewer pages, but every rank must then merge the buffers on its path.
- **Converting a sorted set in two writes,** to stay within 20 MiB. Pages raise the limit of a write to 34 MiB instead, which two copies in an entry keep below Raft's.

## What was wrong at first

- **A header without a fingerprint.** `ZINCRBY` changed no byte of it. A source on older disks can assign a version again, and two different collections then had equal headers:
  fullsync would have repaired the pages and listed nothing. Found by reading; `CollectionStoreTest.givesEqualCountsWithOtherEntriesAnotherHeader`.
- **Garbage that expired "now".** After a promotion to a site whose clock was two hours behind, the pages stayed for those hours. `NoLeakedPages` found it in 2 of 36 seeds. The time is now 0.
- **Scan pages by the density of members.** A client that removes what it has scanned got ever larger pages. A paged scan now counts members.
- **A first write that could never succeed.** With equal scores and a long common prefix, separators hold a third and fourth copy of the members, so a packed set of 12 MiB needed
  more than 34 MiB of pages. It now stays packed. The independent test found this, and that a lost collection never counted as equal to a paged one.

## Speed

`ZINCRBY` of a random member of 2 million that passes 14,000 ranks, in pipelines of 32. One run each, on 4 reserved cores of a busy host unless stated; µs of the partition's thread.
Other changes to the write path landed between the rows, so no row is one change alone.

| Build | Source | Sink | Writes/s |
|---|--:|--:|--:|
| First version; shared cores, and 1,400 ranks | 129 | 70 | 6,000 |
| Unchanged parents are not rebuilt; deltas of one run need no search | 105 | 63 | 9,500 |
| The same with pages of 2 KiB | 100 | 60 | 9,800 |
| 4 KiB; children of a fixed size; deltas in place need no search | 83 | 54 | 11,500 |
| The same, passing 200 ranks | 68 | 47 | 13,900 |

Halving the pages gained almost nothing, which was the wrong guess: the cost is per changed page, mostly cache misses. A command changes three leaves and up to two parents, at about 9 µs each
for the delta, hash, patch, log entry, write buffer and cache. Reading and editing them takes 29 µs. Composing patches took 6.5 µs, so a page is now rebased
at a patch of `sqrt(2 × page × increment)` bytes instead of a quarter of the page. That change is not measured.

**The target of 20,000/s at 20 million members is not shown,** and on this host it is missed at 2 million. Such a set was loaded and replicated once, in 210 s, with members in the order of their hashes.
No idle cores were free to time it or Valkey. The link has room: 25 to 38 of 150 bytes. What could close the gap:

1. Writing a page once per log entry instead of once per operation. Without pipelines, that saves the root and the upper levels of each command.
2. Computing deltas, hashes and patches, 25 µs, on other threads. The sink's 54 µs would then be the limit.
3. Buffers in interior pages.

Four clients that each copied a sorted set of 32 MB of pages took nodes of 576 MiB to 1.2 GiB, as [large strings](../bugs/025-node-memory.md) do. None ran out of heap.

## Tests

The simulation stores four keys' usual values as collections (`PagedValues`), so all its checkers apply to them unchanged, and a value of mixed pages matches no write.
Eight seeds did not notice a read that combines a committed header with applied pages, so `UnappliedReadTest` scripts that.
`check` pads the members of some collections. With a third of them padded, `--small-bounds` overflowed its queue so often that no recovery ended.
