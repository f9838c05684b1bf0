# Retaining the log for a lagging replica

## Problem

A target node logs 37,500 writes/s of about 190 bytes, 7.1 MB/s. The fixed 512 MiB log covered 75 s: in the simulator,
80 s of downtime cost a snapshot of every group. A transfer of 750 or 900 s ended behind the log and repeated, 6 and 5
times in 4,000 s. Covering `dead_node_timeout`, 30 minutes, takes 12.8 GB.

## Options

Only the last was built. The figures in this table are computed.

| Option | Memory | Restart reads | Other cost |
|---|---|---|---|
| A larger log | 12 bytes per entry, up to 810 MB | 12.8 GB | Large while all nodes are up |
| Keep needed segments, with an index file each | Small | The indexes | One read per entry, or a scan of all groups for each. One transfer pins 32 groups' entries. |
| Let an installing follower take entries without limit | Unbounded | Unbounded | Does nothing for a node that is down |
| **Copy needed entries into blocks of one group** | One record per 256 KiB, about 8 MB | One table per file | Entries are written twice while a replica lags |

Every replica archives, from an index that the leader sends, because the leader may change during the outage. A transfer needs
no rule of its own: its receiver is a follower whose log ends at the snapshot. Four transfers retain 0.9 MB/s, so the default
bound lets them take five hours. Once a follower's next entry is dropped, everything kept for it is released.

A catch-up delivers entries faster than they apply. The limit of 128 MiB of unapplied entries was per group, which would let
32 groups put 4 GiB into the receiver's log and its index. The groups now share the limit once their sum exceeds it.

## Result

`LogRetentionTest` runs the target's rate and the default limits, both divided by 512, in simulated time. After 30 minutes of
downtime, during which both peers restart, the node installs no snapshot. A transfer of 900 s installs once. No archive file
exists before or afterwards.

One run on three real processes, on a busy machine: with one node killed, 1.1 GB were overwritten in values of 100 KB, and each
peer archived 590 MB. The node was ready 15 s after its start, installed no snapshot, and the archives were deleted.
