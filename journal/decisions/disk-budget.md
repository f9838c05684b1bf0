# One budget for disk space

## Problem

The queue (32 GiB), the tombstones (8 GiB) and the log archive (16 GiB) had fixed bounds, and compactions had none. A node had three definitions of a full disk.
So data that the site can do without took the space of clients' writes, and nothing freed it afterwards: [bugs 622 and 623](../bugs/622-sink-outage-fills-disk.md),
[624](../bugs/624-leader-fills-followers.md) and [626](../bugs/626-compaction-fills-disk.md).

## Decision

`DiskBudget` has the only definition of a full disk, and derives each partition's limits from one number per node: the free space above `storage.min_free_bytes`.

| Bound of the queue | Judgment |
|---|---|
| Drop it at a fixed threshold, such as twice the reserve | Trimmed rows return their space only after a compaction, whose duration grows with the queue. The margin would not. |
| Its size plus the spare space | The same, and the size falls at a trim before the free space rises. |
| Delete its files with `deleteFilesInRanges` | Immediate, but it ignores snapshots, which fullsync and exports read. |
| **The spare space** | Chosen. It needs no state, and a queue of any size leaves a margin of that size. It costs half of the space. |

These options were judged from RocksDB's documented behavior; only the last was built.

| Whose disk counts | For | Reason |
|---|---|---|
| The fullest voter | The queue | Fullsync replaces it, so no follower should fill up for it. |
| The majority, and the leader | Refusals and tombstones | One disk that another program fills must not stop the site, nor turn lost writes into conflicts. |

The spare space travels in the control plane's heartbeat. Raft's responses would be more timely, but would grow every message of the write path.

`SpaceReclaimer` asks RocksDB for the size of the trimmed key range instead of counting trims: nearly all rows of a healthy stream are trimmed before they reach a file,
and a counter would not survive a restart. For the same reason, overwritten bytes count only as far as the files have grown.

The bounds apply to a node's totals, and take the excess from the largest partitions. Equal shares were built first, and [purged tombstones that freed nothing](../bugs/722-full-disk-purges-few-tombstones.md).
An export is ended only while space is low, because deleting its hard links frees their space at once. A [full sink](../bugs/625-full-sink.md) and a [move](../bugs/720-repair-fills-disks.md) use the same number.

**The retained snapshot counts at its size on the disk.** At first it counted uncompressed, as it does toward `queue_max_bytes`. So 19 minutes into the cut of `copy-set`, two thirds of the source's snapshots were discarded at 7.9 GB per node,
with 8 GB free, and the repair lost its bases. RocksDB does not tell what a snapshot pins. The estimate is the partition's ratio of file bytes to record bytes when the snapshot opens, which was 0.5 there.
A later ratio would count the pinned rows themselves as poor compression. It is at least a quarter, in case the overwritten records compress less than the others.
A low estimate only shortens the margin, since the spare space is measured. The configured bound still counts uncompressed bytes, so it remains exact.

## Limits

- A [full minority](../bugs/624-leader-fills-followers.md#a-full-minority) keeps a quarter of its reserve, but follows later deletes only once the partition fits into that.
- RocksDB's own compactions of the state family reserve nothing. They are small, and use the last quarter of the free space.
