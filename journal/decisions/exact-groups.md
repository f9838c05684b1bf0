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

Every answer was right. Only one run, of 0.3.0, met the latency limits.
The quick run is limited by the link, so its extra CPU time does not show in the catch-up. A profile at a fifth of that load attributed
about 3% of a sink's CPU time to undo rows, half of it to reverse deltas.

## Removing the cost

The `default` mode had regressed too. Three alternating runs of `quick` on an idle machine, in the order of the runs:

| | Catch-up, s | Read p99 of the worst window, ms | Write p99, ms | CPU time of one sink, s |
|---|---|---|---|---|
| **Cut of 120 s**: 0.3.0 | 18.2; 16.5; 17.1 | 9.9; 9.0; 9.2 | 12.7; 11.7; 11.9 | |
| `3750c4b6`, with 1.02 times the link bytes | 19.5; 18.2; 18.6 | 25.7; 9.9; 10.5 | 16.9; 12.4; 13.3 | |
| **Cut of 45 s**: 0.3.0 | 8.5; 8.1; 9.3 | 9.0; 7.6; 10.8 | 18; 15; 19 | 39; 38; 44 |
| `e244f9d9`: the first and the last change below | 11.8; 10.3; 10.1 | 14.2; 19.2; 11.0 | 25; 31; 20 | 69; 61; 60 |
| All changes, store format 3 and the [new controller](catch-up-control.md); one run | 8.0 | 10.8 | 20 | 44 |

The windows of 14.2 and 19.2 ms had 12 and 16 s of steal time. Profiles of a sink of three nodes, beside 0.3.0 on a busy host, gave these CPU seconds per catch-up. The second row's last cell includes store format 3.

| Cause | Change | 0.3.0 | Before | After |
|---|---|--:|--:|--:|
| Each undo row searched for its reverse delta | The forward edits are inverted, and composed with the row's patch | 0.5 | 2.5 | 0.4 |
| Each delete read its record and copied it into an undo row, which doubled the stored bytes. Cells are checkpoints and garbage collection. | The session holds deletes in memory, subtracts their hashes at the comparison, and writes them with the publication | 0.8 to 1.7 | 5.0 | 1.9 |
| A packet without changes waited until all entries were applied | It joins the pipeline if changes follow it | | | |

Wrong guess: the reverse deltas were the main cost. Removing them left most of the regression; the deletes' cost was spread over the log, the heap and the flushes.
What remains is mostly compiler time for the added code, 14 against 10 s, which a process pays once. The uncached read p99 was 18 ms in one run, against 56 before and 16 with 0.3.0.

The stalled pipeline also explains why a sink applied a hot sorted set at half the source's rate: each of its packets follows a `Reserve`, so one entry was in flight, against four at the source.
Larger entries were the first guess, and changed nothing for a record of 300 KB. `HotRecordStreamTest` had a lag of 6 s, and now has under 1 s.

**The live writes of `FullsyncCostTest`** had not regressed; its limit of 1 s had held by chance. On 50 KB/s, the window overshoots to 2.7 times the capacity in the first second,
the node's queue is sized by that rate, and each partition adds one chunk to it. The slowest write took 0.80 to 1.13 s in 16 seeds. With chunks of at least 2 instead of 4 KiB it takes 0.71 to 1.01 s;
1 KiB gained nothing more. The test has its limit of 1 s again, with little margin.

## What went wrong

- **Reads waited for a publication.** A leader sent every read of a group whose publication was unapplied to the partition's thread. That is the suspected
  cause of the uncached read p99, which rose only in the last 20 s. Since `a9afcdf5` the leader reads such a group without waiting.
- **A hot large key could keep a repair from ending.** Every change of a sorted set of 300 KB encoded its growing reverse delta again, and the repair stalled at about 370 writes/s.
  A record above 8 KiB is now kept whole from its second change on. In one run at about 390 writes/s, the repair then ended within 12 s.
- **Live writes of unrepaired groups are no longer readable,** by design. Tests of the stream's delay therefore read the sink's store.
- **`key` and the key count of `status` read the raw store,** and so reported unpublished changes. They now use the published state.
