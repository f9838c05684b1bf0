# Followers that read nothing

## Problem

Every replica read a key's record to apply a delta, and its metadata row again at the checkpoint. With five replicas and uniform writers, that was nine device reads per write.
[Store format 3](store-format-3.md#4-followers-that-read-nothing) compares the layouts. This entry has what changed while building the chosen one.

## What was built

`KeyWrite.planWrite` runs at the leader for every change, whether it comes from a client, the stream, a repair or a rollback. `LoggedWrite` puts its result in the entry, and `ChangeResolver` turns that into the same `KeyWrite` at a follower.

| Design | Built | Reason |
|---|---|---|
| A patch from the previous record carries the base identifier | It carries none. A checkpoint compares the stored row's hash with that of the previous metadata. | Such a patch is right for any base. |
| Such a patch is chosen within 65,536 positions of the previous version | It is chosen while the leader's write buffer has the previous change. | Positions do not measure time; see below. |
| It is then always chosen | It must also save 64 bytes, and one in 32, chosen by the record's hash, is a patch from the base instead. | A read composes all consecutive increments in the write buffer. The buffer used to bound them by rewriting the base, which only the log may do now. A counter would be lost with the cache entry. |
| The cache entry holds the composed patch | For a large record, the shard holds metadata and patch, and the record stays in the cache by hash. | A rollback restores a hash with another base, so a patch cannot be found by hash. |
| A checkpoint's mismatch replaces the replica | It writes the row without a patch, which fails every read, and sets `getDamage`. | The other keys stay available until another replica can supply a copy. |

**The leader's patch must be verified.** Four followers store it unchecked, so a wrong one would damage a majority. `getBasePatch` therefore returns only a patch that a read has checked against the base and the hash,
or one that was composed from such a patch. The first draft put the patch into `KeyState`. But a read may take the record from the cache and the patch from a row, which checks nothing.

A patch from the base also repairs a damaged metadata row, since it replaces the row without reading it.

## Following the profile

All runs have one site of five nodes and 32 partitions. *Cached* is `sessions` at 37,500 writes/s on 160,000 keys. *Evicted* is `uniform` on nodes of 768 MiB with `--limit-page-cache`.
The rows below are single runs on a busy host, where the total varied from 110 to 148 µs between runs of similar builds. So each compares only its own frames, or a simultaneous pair. CPU times are per client write, for all replicas.

| Change | Measured by itself |
|---|---|
| `PatchComposer` copies untouched edits in runs, instead of decoding and encoding all of them | Cached: composition fell from 12.3 to 6.8 µs. |
| Increments only while the leader buffers the previous change | Evicted, 300,000 keys, simultaneous: the checkpoints' read calls fell from 0.71 to 0.01, and their CPU time from 55 to 24 µs. Cached: 113 instead of 110 µs, with 5% more bytes written. |
| A prefetch reads the metadata row once | Evicted: misses took 116 instead of 150 µs, in runs with different host load |
| `HashIndex` keeps a hash beside its address; a replica that has loaded nothing skips the cache; keys take their hash from their row | Not separated from the noise. These frames had 5.3, 1.2 and 0.7 µs before. |

Cached, a write allocates 46 KB; release 0.3.0 allocated 69. What remains is flat. No Java method has more than 4 µs of its own, and most of them wait for memory, because an entry has only two or three writes.

| Tried | Result |
|---|---|
| `MultiGet` for a leader's misses (`journal/MultiGetSpike.java`, in the commit "Add a spike of MultiGet") | On 12 runs in the page cache, 8 to 512 keys took 7 to 11 µs each instead of 8 to 13, and two keys gained nothing. A partition is a database of its own, so client writes miss one to three keys at a time. |
| Asynchronous reads in `MultiGet` | RocksJava 11.14 links no `liburing`, has no coroutine symbols, and contains the message "ROCKSDB_IOURING_PRESENT is not set". It would read a batch serially, so `ParallelReader` stays. |
| Loading a batch's index slots and buffer entries in one loop, before its changes | Pipelined `SET` on one node: 0.94 to 0.99 µs for both loops instead of 1.05, of 12. Not kept. |

## Against release 0.3.0

These compare whole builds, so they include the new compaction and batch intervals. The blind followers were not measured by themselves. **The target of 0.6 times the CPU time is missed.**

| Per write, five replicas | 0.3.0 | Now | Ratio |
|---|---|---|--:|
| Cached, `node.cores = 16`, CPU µs | 227, 224, 220 | 220, 210, 198 | 0.94 |
| Cached, `node.cores = 3`, CPU µs | 173, 169, 163 | 161, 147, 138 | 0.87 |
| Evicted, CPU µs | 1,098 | 830 | 0.76 |
| The same, prefetch and checkpoint threads | 684 | 125 | 0.18 |
| The same, flushes and compactions | 54 | 303 | 5.6 |
| Evicted, read calls; KiB from the device | 7.99; 31.3 | 0.75; 1.9 | 0.09; 0.06 |
| Evicted, bytes written | 4,092 | 14,974 | 3.7 |
| Link bytes per sink, steady; per missed write, with three replicas | 28.0; 28.5 | 28.0; 29.6 | 1.00; 1.04 |

- **Cached:** three alternating runs on an idle machine, 18 s after a warm-up of 35 s. The two sites ran at the same time, on 12 and 10 CPUs with their generators, and shared one disk.
  With 16 cores, the client and consensus threads took 65 to 76 µs, and the partition threads 81 to 94, against 56 to 63 with three cores. So thread counts matter more than what remains in the apply.
  Write p99 was 25 to 110 ms before. Now it was 14 to 16 ms in one run, 200 ms in one, and 1.1 to 1.2 s in one, in both sites at once. The cause was not found.
- **Evicted:** one simultaneous pair on a saturated host, with 500,000 keys and 5,000 writes/s, 35 s after the preload. Read calls are those of the partition, prefetch and checkpoint threads.
  The leaders' caches hold part of these keys; an uncached record takes two calls. The compactions were [the preload's debt](store-cost.md).
- **Link:** one run each.

## Costs

- A follower caches a record only if a client reads it there. A new leader therefore starts with a cold cache, while a node's cache now holds only the partitions that it leads.
- Damage to a follower's record is found by a read or the scrub, no longer by the key's next write.
- After a rollback, an outdated replica can have an older key with another base. It then receives [that key's whole leaf](../bugs/820-missing-key-forces-files.md).

## Tests

`BlindFollowerTest` counts a follower's reads, and injects a wrong base. The simulation's `EqualBases` compares the bases of all keys and recomputes every patch; `InjectedBugTest.catchesAReplicaWithAnotherBase` shows that it can fail.
