# Store format 3

**Status: built, except for the splits of section 3,** which need no further migration. [Paged collections](paged-collections.md) replaced section 2, and sub-rows now have hashes of their own. One format serves paged collections, partition splits, followers that read nothing, small
compactions, the index of recent changes and rolling upgrades. Classes are relative to `io.headwater`.

| Problem in format 2 | Decision |
|---|---|
| Row keys start with the partition, and nothing can follow the user key | No prefix; a length-delimited key and a suffix |
| Half of a slot range is neither a row range nor a subtree | A partition splits **between slot groups**, so hashes, leaves and positions stay |
| Every replica reads a record to change it | The log carries the patch from the base; followers write it blindly |
| A full compaction rewrites a whole partition | Tiered merges, chosen in Java, as one job per slot group |
| Five column families make a replica expensive | Three |
| Only a lagging source has a change index, for one epoch | Every replica appends the changed keys of each checkpoint |

The measurements are single runs of `journal/StoreFormatSpike.java` in commit fd45c7ea, on RocksDB 11.14 and a busy host. It drives
RocksDB directly, not the product. Counts and bytes are reliable; CPU times are upper bounds. A *target partition* has 7.8 million
keys in 9 GB of files and takes 1,170 writes/s. A *target node* has 32 of them.

## 1. Rows

Integers are big-endian. A checksum is that of `RowChecksums`, and covers the row key.

| Family | Identifier | Rows | Compaction | Bloom filter |
|---|--:|---|---|---|
| `STATE` (`default`) | 0 | The former `STATE`, `INDEXES` and `QUEUE` | Leveled, by RocksDB | Yes, for undo and quarantine lookups |
| `METADATA` | 1 | One per record or tombstone | Section 5 | Yes |
| `RECORDS` | 2 | Base records above 128 bytes | Section 5 | Except in the last level |

### `METADATA` and `RECORDS`

```
row key   slot group (1) | key hash (8) | encoded key
encoded   varint key length | key | suffix        the suffix is empty, or 1 to 64 bytes for a sub-row
METADATA  KeyMetadata | base identifier (4), if a patch follows | inline record, patch or nothing | checksum (4)
RECORDS   the base record, as today
```

- The first byte repeats the hash's top six bits, because RocksDB can cut files only at whole bytes of a prefix.
- The key hash is today's, and excludes the suffix. So a key's sub-rows directly follow it, in its leaf and slot group.
- Flag bit 4 of `KeyMetadata` is reserved for *paged*, which will be derived from the record's type as the expiry time is from its header.
- The *base identifier* is the low 32 bits of the hash that the key had when its base was written.
- The record hash of a top-level key is unchanged. That of a sub-row takes the encoded key instead, and seed 1 in its outer hash.

`record.Key` gains `getSuffix()`, `withSuffix(bytes)` and `getLookupHash()`. It compares as its row key does, which differs from today only
between keys with equal hashes. `getLookupHash()` mixes in the suffix; caches, `HashIndex` and sketches must use it, or all pages of a key collide.
`Change` announces a suffix with a new flag, so stored queue rows stay valid.

### `STATE`

A row key is `section (1) | suffix`. A `Table` declares its section number; the existing ones keep their ordinals, and none is reused.

| Section | Suffix | In a split |
|---|---|---|
| 0, state | None. The value gains the partition's identifier and group range, and each owned group's tombstone bytes. | Rewritten |
| 1 and 2, hash tree | As today. A leaf gains a count of sub-rows; its key count excludes them. | Foreign leaves are cleared |
| 3, tombstones | Version (16), encoded key | Foreign rows are skipped, and deleted in the background |
| 4, expiry | Time (8), encoded key | The same |
| 5, queue | As today | Stays with the lower child |
| Undo rows, diverged and quarantined keys | Those of `HashOrderedRows`: zero (1), key hash (8), and now the encoded key | One range deletion |
| Other tables | As today. Each declares a function from a row to its slot group, or that both children keep it. | As for tombstones |
| 64, recent changes | Chunk number (8), slot group (1) | Foreign chunks age out |
| 255, format | None. The value is `3`, the batch identifier (8) and a varint `cluster_version`. | Kept |

128 databases received equal rows and flushed 24 times:

| Families | Idle KiB per database | Flush and compaction CPU per flush | Most files per database | KB written per flush |
|--:|--:|--:|--:|--:|
| 5, as today | 555 | 5.2 ms | 47 | 196 |
| **3** | 412 | 3.7 ms | 26 | 195 |
| 2 | 333 | 2.8 ms | 22 | 189 |

Two were rejected: queue rows would stay in tiered runs long after their deletion. 128 replicas then need 52 MiB and about 4,600 descriptors
while they are small.

A whole idle node, with 20,000 keys and after a restart, was measured once with 8 and with 128 replicas:

| Release | Descriptors | Threads | Anonymous memory, MiB | Live heap, MB | CPU ms/s without C2, 128 replicas |
|---|---|---|---|---|--:|
| 0.3.0 | 179; 1,499 | 67; 67 | 119; 198 | 14; 41 | 88 |
| Format 3 | 164; 1,244 | 65; 65 | 119; 192 | 15; 46 | 93 |

So an idle replica costs 9 descriptors instead of 11, no thread, and 0.6 MiB. Its hash tree is most of its heap, and grew by a seventh with the count of sub-rows.

## 2. Sub-rows and range reads

A sub-row is an ordinary versioned record. Deltas, tombstones, undo rows, the hash tree and the stream treat it as a key. `SCAN`, `DBSIZE`, `WATCH`,
quarantine and lost writes see only its owner. A collection uses this suffix:

```
generation: the version of the write that created the header (16) | tree (1) | page number (8)
```

```java
/** Visits the live sub-rows of owner in [startSuffix, endSuffix), in order, until visitor returns false. */
void scanSubRows(Key owner, byte[] startSuffix, byte[] endSuffix, boolean descending, SubRowVisitor visitor);
```

Every layer implements it by merging its own changes over the next: `StagedKeyspace`, `WriteKeyspace`, `UnappliedChanges`, `PublishedView`, `BufferedView`,
and `EngineView`, whose cursor gains a direction. Their hash maps stay for point reads; each adds a sorted map of only its sub-rows.

1. Every command that changes a page also changes the header, in one entry. So `WATCH`, conflicts and the change feed need only the header's version.
2. A read of several rows uses one snapshot, or repeats if the header's version has changed.
3. Deleting or replacing a paged header writes one more sub-row, with tree 255 and an expiry time of now. It replicates, and enters every replica's expiry
   index. `KeyExpirer` then deletes that generation's pages in batches, and this row last. So `DEL` takes constant time, and a promoted site finishes the work.
4. A diverged header is exported with all its pages, from the published view, before its group is published. `apply` writes it under a new generation.
5. One hash can now hold a gigabyte. `HashRange` becomes `RowRange`, whose bounds are row keys; a range of one hash is split at its median row. `Scrubber`,
   `scanKeys` and the difference transfer resume at a row key, and `scanKeys` seeks past sub-rows.

Rejected: giving each page a hash of its own within the slot group. It needs none of item 5, but has no ordered reads, and reads a large collection at random.

## 3. Partition map and splits

```
PartitionMap  varint version | list of (varint id | first slot | end slot | first group | end group)
```

A partition owns the slots of its slot range whose slot group, `slot % 64`, is in its group range. Version 1 follows from `partition_count`, which becomes the initial
count, with all 64 groups each. A split divides the **group range** where that best halves the slots. The lower child keeps the identifier, the Raft group, the queue and the
sessions. The upper child gets the next unused identifier.

So a child is one row range, one range of leaves and a set of whole groups. Each group keeps its number, position, forks, `shownPosition` and horizon. Both children
continue the parent's sequence, so **a version is unique only within its slot group**. Folds over all groups skip those that the partition does not own.

| Option | Assessment |
|---|---|
| Order rows by slot, and halve the slot range | Below 256 partitions, a group is then up to 256 row ranges. Every hash and leaf changes. |
| Redefine groups as slot ranges of their partition | A key's group then depends on its partition, in over 40 files, and stored positions fit no new group |
| **Split between groups** | Chosen. With 256 partitions, the default, it also halves the slot range. |

The price: a partition of one group cannot split, which allows 64 times the initial count, and no split adds leaves. A site that started with fewer than 256 partitions
has 256 × 2ⁿ ranges in `CLUSTER SLOTS` after n doublings; refuse more than 4,096 there.

**Applying the split entry**, at each replica. The leader requests a flush shortly before, so little remains to write.

1. Flush. Hard-link the files into a temporary directory, write the upper child's state and header there, and rename it. If that directory exists, skip this step.
2. Start the child's Raft log after the entry's term and index, with the parent's members and an incarnation from the entry. Its queue starts empty.
3. Commit the parent's narrower range with the entry's index. A crash before that repeats the entry.
4. Once no snapshot precedes the split, delete the files of foreign groups. No read addresses such rows, so they need no range tombstone.

A replica that receives a snapshot from after the split starts the child empty and recovering. The stream carries the split as a statement, so a current sink resends nothing.
Groups have their own positions, so a site may also split **at any other moment**: a sink that learns a newer map from a handshake does, and has a gap in the upper child.
A promotion takes the highest map among the answers, and each voter splits to it before it answers for those partitions. The site's metadata and a backup's manifest
hold the map. `SCAN` visits partitions by identifier, so a split can repeat keys but omits none.

## 4. Followers that read nothing

RocksJava cannot run a merge operator or a compaction filter in Java. Its only usable operator, `StringAppendOperator`, concatenates.
The spike wrote profile patches to 300,000 metadata rows, 37,500 writes per checkpoint. Cells are for `sessions`; `uniform`. Bytes and CPU are per write.

| Layout | Row reads per write | Table bytes | Extra log bytes | Checkpoint µs | Blocks per uncached row read | Its µs |
|---|---|---|---|---|---|---|
| Compose with the stored row, as today | 0.27; 0.94 | 201; 468 | 0 | 2.5; 9.1 | 1.0; 1.0 | 9; 11 |
| **Log the patch from the base** | 0 | 201; 468 | 257; 241 | 1.2; 1.5 | **1.0; 1.0** | 9; 11 |
| Merge operands | 0 | 108; 286 | 210; 65 | 0.9; 1.3 | 2.9; 2.2 | 23; 21 |
| A row per patch | 0 | 129; 307 | 210; 65 | 1.6; 2.1 | 5.8; 2.1 | 58; 30 |

Merge operands write the least, which was the expected winner. But a read then visits every run with an operand: with its base, an uncached record takes 3.2 device reads
instead of 2.0, for the leader and for every client. Uncomposed patches also need 1.8 times the rebases, whose table bytes are not included. Logging the patch from the base at *every* write took
526 bytes with `sessions`; the table has it only at a key's first write per checkpoint. The `uniform` runs ended before most keys' first rebase, so their patches are smaller than in a steady state.

This is built, with the changes in [blind followers](blind-followers.md). Log entry version 4 replaces `replacedMetadata` with this, for each change:

```
nullable previous KeyMetadata | next KeyMetadata, unless the row is removed | operation (1) | base identifier (4), with a patch | sized payload
```

| Operation | Payload | The leader chooses it |
|---|---|---|
| 0 `NONE` | None | For a tombstone or a removed row |
| 1 `WHOLE` | The record; empty if the `Change` has it | Without a delta, for an inline record, and when the patch would exceed `getMaxPatchBytes` |
| 2 `PATCH_FROM_BASE` | The composed patch | Otherwise |
| 3 `PATCH_FROM_PREVIOUS` | This change's patch; empty if its delta is one | If the previous version is in this epoch and within 65,536 positions, about a minute |
| 4 `REBASE_BY_READ` | None | Instead of `WHOLE` for a delta to a record above 64 KiB. Followers apply it as today. |

Operation 3 keeps hot keys cheap. Its predecessor is in the write buffer, or in a row that was just written and that the checkpoint reads from memory. So `sessions` will lie between
the first two rows of the table, and `uniform` at the second: two device reads per write for five replicas. That costs a target node up to 11 MB/s of log with the metadata, or an estimated 17 with older patches; raise the log's limit to 1 GiB.
The leader's cache entry holds the composed patch. A sink's leader does the same for streamed changes, repairs and rollbacks.

**Invariant: at equal applied indexes, all replicas have the same base for each key.** Only log entries write a base, so `CheckpointWriter.rebaseRecords` is deleted. The difference transfer sends
base and patch separately, and its fingerprints include the base identifier, because a rollback restores a version with another base. Entries of versions 2 and 3 are applied with a read and stored as `WHOLE`.

**Divergence is detected before a record is used**, and replaces the replica as today:

- Every uncached read checks base plus patch against the leader's 128-bit hash. That covers a follower's answers and a new leader's commands.
- A follower that has the record cached applies the delta and compares the hash, which also keeps its cache current.
- A checkpoint that reads a row for operation 3 compares its metadata and base identifier with the entry's.
- The scrub finds the rest. Only it finds a missing row, as today; the trees are equal by construction.

## 5. Compaction

The spike loaded one partition's records at 1/64 scale in 1,400 flushes, and then rewrote 1.5 times that. Sizes are relative to the live data; space excludes a running job's output.

| Policy | Write amplification: load; rewrites | Largest job | Most space | Mean sorted runs | Most files |
|---|---|--:|--:|--:|--:|
| Universal, as today | 6.3; 6.1 | 1.43 | 1.44 | 11.3 | 209 |
| Universal with `incremental` | 5.9; 6.4 | 0.41 | 1.44 | 11.5 | 369 |
| Leveled, factor 8 | 9.1; 11.4 | 0.09 | 1.19 | 11.4 | 199 |
| Leveled, factor 4 | 8.0; 9.7 | 0.05 | 1.38 | 12.2 | 245 |
| **Tiered, one job per slot group** | **5.7; 5.7** | **0.024** | 1.43 | 13.5 | 719 |

Extrapolated, the largest job of a target partition falls from 13 GB to 220 MB, about 5 s. That also bounds the obsolete files that a
[running job retains](../bugs/511-compaction-stops-writes.md). The price is a picker of our own, and 23,000 record files on a target node, which the systemd unit's limit allows. Leveled
compaction with factor 4 is the fallback: no code, and 70% more bytes.

The design had family-wide sweeps of one job per slot group. What was built lets each group decide for itself; see [tiered compaction](tiered-compaction.md).

## 6. Flushes in turn

The log requests them; see [flushes in turn](flush-rotation.md). This changes no format.

## 7. Recent changes

Each checkpoint writes one *chunk* per changed slot group, in its own batch. [recent-changes.md](recent-changes.md) has the design as built, and what the change feed can rely on.

The spike kept 20 minutes of a target partition. Cells are for 23,000 active keys; uniform writers.

| Layout | Checkpoint µs per write | Flush and compaction µs | Table bytes per write | MB |
|---|---|---|---|---|
| A row per key, moved at each change | 1.1; 1.7 | 0.8; 4.5 | 23; 168 | 0.6; 68 |
| Chunks, ordered by group | 0.1; 0.1 | 0.4; 0.7 | 54; 116 | 17; 33 |
| **Chunks, appended** | 0.1; 0.1 | 0.3; 0.4 | 40; 71 | 21; 36 |

Rows are smaller for few active keys, but need each key's previous stamp. Chunks ordered by group were the first guess, because a split could cut them; each compaction then rewrote older ones.

## 8. `cluster_version`

It is an integer in the site's metadata; see [rolling upgrades](rolling-upgrades.md).

- Only a leader decides to use a newer format. Its first such entry carries the value, which each replica stores in its format row. So transfers and backups carry it too.
- A format that reaches other sites, such as a new record type, needs the value at every member site.
- A later store migration may start only after `finalize`. This one precedes the mechanism, and stops each site once.

## 9. Migration

See [the migration](store-migration.md). The format has store 3, identity 4, log entry 4, backup 3 and partition snapshot 3.

## 10. What remains

Each item only adds bytes that no existing row has, so `cluster_version` can introduce it.

| Part | Settled and stored | Still to build |
|---|---|---|
| Splits | The slot group as the first byte; the state row's group range and tombstone bytes per group | Section 3, with `PartitionMap`. Its version 1 is `Slots.getPartition`, and is what an absent map means, so nothing stores it yet. `StateRow` refuses a range below 64 groups. |

The state row has no slot range, because a split never changes it.
