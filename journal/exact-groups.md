# Exact slot groups during a repair

## Problem

The new takeover copies whole slot groups, so every visible group must be a state that a source had, at one position.
Release 0.3.0 hid only the changes that might belong to a transaction ([atomic-repair.md](atomic-repair.md)). Staging every change with that
mechanism made the repair of one large group two to three times slower: each moved page rescanned the deleted rows, entries
committed one at a time, and the partition's stream waited meanwhile. The catch-up after a cut is the project's key figure.

## Options

| Option | Commit |
|---|---|
| **Staged rows**, improved: a cursor, range deletes, three entries in flight, publication per group, and a live write moves its own key first, so nothing blocks | `61a983fe` |
| **Undo rows**: repair in place, and keep each key's published state as a reverse delta until the group's hash is equal | Chosen; `3948d875` |
| **Checkpoint**: repair in place, and read unrepaired groups from a hard-linked copy of the database | Store level only; `a2ddb19c` |

Two variants were not built. A move entry that names only a key range saves staging's second copy in the log, but not its second read and apply.
Keeping the published version inside the metadata row would enlarge every scanned row, and need a second write per key to remove it.

### One replica on RocksDB

`RepairMechanismBenchmark` of `a2ddb19c` has 300,000 incompressible records of 3 KB, 256 MiB for the store, and no Raft. It repairs a fifth of the keys;
about a tenth of those are deletes, and a tenth are new. The first three rows add one live write per four repairs. Figures are medians of three runs on a busy host,
with the files in the page cache. CPU time is that of the process, except for reads.

| | In place, as in 0.3.0 | Staged rows | Undo rows | Checkpoint |
|---|--:|--:|--:|--:|
| CPU of a repair with its publications, s | 8.2 (7.9 to 8.3) | 12.6 (9.7 to 13.9) | 9.2 (8.8 to 9.7) | 7.8 (6.9 to 8.1) |
| Log bytes, estimated, MB | 27 | 52 | 53 | 27 |
| Disk after a full compaction, MiB | 884 | 884 | 884 | 1,789 |
| Publishing all groups at a fork, s | | 5.3 | 0.01 | 0 |
| Discarding all groups, s | | 0.01 | 3.4 | 4.8 |
| Repeated read of a changed key, µs | 1.8 | 2.3 | 17 | 18 |

Staging logs each new record twice, and undo rows log each deleted one. Under the checkpoint, every read of an unrepaired group bypasses the record cache.

### Two sites of three nodes

With 3,000 writes/s, 150,000 keys and an overflow in a cut of 50 s, one run each took 4.6 s in place, 11.1 s with staged rows and 6.3 s with undo rows.
The host was busy, so these times only support the table. In a second pair, with a profiler and a cut of 45 s, undo rows took 5.0 s and 0.3.0 took 6.1 s.

### Faults and other uses

| | Staged rows | Undo rows | Checkpoint |
|---|---|---|---|
| Restart, leader change | Replicated rows | Replicated rows | Every replica must flush and link at the same entry, and reopen the copy |
| Replica transfer, backup | Part of the files | Part of the files; a backup is refused during a gap | Two databases to send. Groups at different positions need up to 64. |
| Discard at a promise | One range delete | A rollback, while reads continue | A metadata scan, and a copy of each changed record |
| Frozen site as a donor | At once | After the rollback | After the rollback |
| Fork | Writes wait for the move | At once | At once |
| Disk space | The new records of the unpublished groups | Their deleted records | Up to the whole database |
| Store format 3 | The move reads or patches again | The leader computes the row, so followers read nothing | No effect |

## Choice

Undo rows put the work per key on the rare event, a promotion during a catch-up, instead of on every repair and fork. The rollback also finishes
a publication that 0.2.0 or 0.3.0 had begun, because in both cases reads return rows until those have replaced the records.
The checkpoint is cheapest to write, but doubles the disk and is not replicated state.

The price is a slower failover during a catch-up: about 50 µs of CPU time per unpublished key and replica in the table above. That delay was not measured on a cluster.

## Results

Three alternating runs against `2c7c2c71` on an idle machine with 32 cores. Cells are medians, with ranges.

| | 0.3.0 | Undo rows | Ratio |
|---|--:|--:|--:|
| **`quick`, overflow**, at `d28c2d43`: catch-up, s | 18.7 (18.2 to 19.2) | 18.9 (18.4 to 19.3) | 1.01 |
| Link bytes per missed write, gross | 26.0 | 26.0 | 1.00 |
| Steady lag p99, s | 0.230 | 0.229 | 1.00 |
| Read p99 of the worst window, ms | 11.2 (8.6 to 16.4) | 11.5 (11.3 to 14.5) | 1.03 |
| CPU time of one sink during the catch-up, s | 91 (89 to 103) | 109 (108 to 113) | 1.20 |
| **`uniform`, uncached**, at `c513fda0`: catch-up, s | 45.6 (43.1 to 71.7) | 47.4 (47.0 to 54.7) | 1.04 |
| Link bytes per missed write, gross | 126.9 | 127.8 | 1.01 |
| Read p99 of the worst window, ms | 16.3 (15.4 to 136) | 56 (42 to 79) | 3.4 |
| CPU time of the sink during the catch-up, s | 370 (357 to 553) | 425 (413 to 475) | 1.15 |

```sh
bin/headwater bench --steady 10s --settle 8s --recovery overflow
bin/headwater bench --sites 2 --rtt-ms 80 --nodes 1 --node-memory 1GiB --set node.cores=8 --set cluster.partition_count=32 \
  --limit-page-cache --workload uniform --keys 1500000 --write-rate 7500 --read-rate 15000 --link-mbps 100 \
  --warm-up 8s --steady 7s --cut 50s --settle 5s --recovery overflow --no-restarts
```

Every answer was right. Only one run, of 0.3.0, met the latency limits. The `default` recovery mode was not measured.
The quick run is limited by the link, so its extra CPU time does not show in the catch-up. A profile at a fifth of that load attributed
about 3% of a sink's CPU time to undo rows, half of it to reverse deltas; the rest of the 20% is unexplained.

## What went wrong

- **Reads waited for a publication.** A leader sent every read of a group whose publication was unapplied to the partition's thread. That is the suspected
  cause of the uncached read p99, which rose only in the last 20 s. Since `a9afcdf5` the leader reads such a group without waiting. The run was not repeated.
- **A hot large key could keep a repair from ending.** Every change of a sorted set of 300 KB encoded its growing reverse delta again, and the repair stalled at about 370 writes/s.
  A record above 8 KiB is now kept whole from its second change on. In one run at about 390 writes/s, the repair then ended within 12 s.
- **Live writes of unrepaired groups are no longer readable,** by design. Tests of the stream's delay therefore read the sink's store.
- **`key` and the key count of `status` read the raw store,** and so reported unpublished changes. They now use the published state.
