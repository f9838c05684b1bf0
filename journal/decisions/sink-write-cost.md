# What a sink writes in a catch-up

## Problem

In the catch-up of `copy-set`, a sink's node wrote 115 MB/s instead of 37, and its checkpoints, flushes and compactions took 1.03 cores instead of 0.44.

The cut leaves about 2.25 million new keys, 2.25 million deletes and 1.25 million changed keys. A record has 2.6 KB, or 0.85 KB as a frame. Computed from the code, per key:

| Key | Log before | Needed in the log | Log now |
|---|---|---|---|
| Deleted | The whole record, in an undo row: 2.7 KB | 0.1 KB | 0.1 KB |
| New | The record: 2.7 KB | Its frame: 1 KB | 1 KB |
| Changed by over a quarter | The delta, the reverse patch and the record: about 4 KB | The frame and the reverse patch: 1.6 KB | 1.6 KB |

Wrong guess: the reverse patches were the undo rows' cost. Counting the bytes of each section in the checkpoints showed more undo bytes than records and metadata together, at 830 bytes per row. They were deleted records.

## Changes

- **Deferred deletes were charged five times their size.** [A session holds deletes in memory](exact-groups.md#removing-the-cost), but each counted 1,280 bytes, for the entry that later writes it. A node of 3 GiB could hold 1,310 per partition.
  The stream's deletes wait until their group's turn and filled that within half a minute, so every repaired delete read its record from the disk and copied it.
  Now a delete counts 224 bytes and its key, the publication reserves its entry like any other, and a quarter of the capacity is kept for repairs.
- **Only the leader compresses.** Each of five replicas compressed each new base for its store. Now the log carries the frame. A follower decompresses it to check the record's hash, and stores it unchanged.
  The write buffer and the record cache keep that frame too. It needs `cluster_version` 2.
- **A new base is logged without its delta**, which only the source's queue needs.

## Measurement

The setup of [unread-queue.md](unread-queue.md#measurement), with a quarter of `copy-set`'s capacity for deferred deletes in all three builds, because the cut has a fifth of its deletes per partition.
Cells cover the sink in the 54 s after the heal, including 270,000 live writes. Each row adds to the one above. Single runs on a busy host.

| | Log, MB | Undo rows in checkpoints, MB | Checkpoint CPU, s | Tables, MB | Catch-up, s | Link bytes per missed write |
|---|--:|--:|--:|--:|--:|--:|
| Before | 453 | 135 | 4.9 | 402 | 51 | 29.6 |
| Deferred deletes | 331 | 39 | 4.1 | 278 | 57 | 32.8 |
| Frames, and no unused delta | 254 | 41 | 2.6 | 386 | 44 | 29.9 |

The live writes alone log about 190 MB. The tables' bytes depend on whether a full merge falls into the window. The catch-up was limited by the shared CPUs, so its time shows nothing.
The sink had one replica, so its frames moved from the checkpoint to the partition's thread. With five, four decompress instead of compressing; that saving was not measured by itself.

## Not done

| Option | Why not |
|---|---|
| Compressing whole log entries | It saves more log bytes, but adds CPU time instead of removing the followers' compression. |
| Frames at the source too | Its queue needs the plain record, so the log would carry both. Only 2% of its writes rewrite a base. |
| Keeping a large repair as a patch | The row would stay above a quarter of the record, and every later write would store it again. |
