# Garbage collection

## Problem

In `copy-set` the collector's threads took 0.21 to 0.45 cores per node. A profile showed about twice that, a fifth of a node's CPU time:

| Share of all samples | Where |
|--:|---|
| 7.4%; 3.7% | Young; old collections. A quarter of it visits the 10,000 compiled methods. |
| 4.3% | Entry barriers of compiled methods, in the application's threads. Each collection arms them twice. |
| About 3% | Slow paths of load and store barriers |

Little of that depends on the live data, which was 85 MB. It is a fixed cost per collection, and there was one every 1.7 s at an allocation rate of 185 MB/s, or one directly after another on busy CPUs.
The heap's target was 614 of its 1,024 MiB, of which 200 to 280 were still in use after a collection. Each collection also stops all threads three times, and on a host with steal time reaching such a safepoint took up to 76 ms.

## Method

Three nodes of one site, with 3 GiB, `node.cores = 8` and 11 leaders each, shared four CPUs of an AMD EPYC virtual machine with their generator: 12,000 writes/s and 12,000 reads/s on 160,000 cached keys.
**Each node ran another variant at the same time**, because the host withheld 20 to 55% of the CPU time. CPU time is from `schedstat`, without the compiler, in windows of 15 to 30 s.
Three equal nodes took 77.8, 76.0 and 77.5% of a core. The first node, which always ran the former options, also answers `status`, for 1 to 2% of a core.

## Options

| Variant | CPU time ÷ that of the first node, by window | Collections/s | Time in safepoints |
|---|---|--:|--:|
| ZGC with a target of 614 MiB, as before | 1 | 0.59; 0.54 | 1.31%; 0.39% |
| A target of 1,024 MiB ¹ | 0.91, 0.89, 0.90, 0.89 | 0.25 | 0.42% |
| The same node, after moving its heap to huge pages | 0.79, 0.84 | | |
| **Both, as built** (second run) | 0.89, 0.87 | 0.27 | 0.22% |
| Generational Shenandoah with huge pages (second run) | 0.95, 0.94 | | 0.32% |
| G1 with huge pages, 350 MiB young, two threads | 0.77, 0.74, 0.78, 0.71 | 0.48 | 2.87% |

¹ With `-XX:ZAllocationSpikeTolerance=1 -XX:-ZProactive`. The second run had the same rate of collections without them, so they were not kept.

- **G1 is the cheapest, and was rejected.** Its median pause was 36 ms, of which about 25 are CPU time for copying 25 MB of write buffers and log entries. Eight idle cores would still pause for several milliseconds, and a catch-up has far more survivors.
- **The target is now the heap's whole share** of `node.memory`, up to 2 GiB, and beyond that a fifth as before. The budget had always reserved that share. The node is 350 MB larger in steady load, which the page cache loses.
  ZGC still starts a collection early enough for twice the mean allocation rate, and no allocation stalled, the preload included. Nodes below 2 GiB keep their target, because their heap's limit exceeds its share.
- **Huge pages.** ZGC's heap is a `memfd`, for which `-XX:+UseTransparentHugePages` needs `shmem_enabled`; its usual value is `never`. `MADV_COLLAPSE` works regardless.
  The first pass took 4 to 10 s per GiB on this host, which maps a guest's memory at its first use, and a later one 13 ms. It starts once the node has allocated the size of its heap, so an idle node stays small.
- **Compiled code** moves to huge pages in the same passes. In a third run, a node took 0.99 and 1.00 of the first node's CPU time before that, and 0.92 to 0.96 in six windows afterwards.
  `-XX:+UseTransparentHugePages` did the same for the code, but warns about the heap at each start. Collapsing all other resident memory too saved about 2% more, and was not built: freed blocks would stay resident.
  Longer prefetches at allocation changed nothing.
- **Large nodes** keep their target. One node of 16 GiB with 7,500 writes/s and 12,500 reads/s collected every 11 s without a stall, and later passes moved its grown heap too. A node of 64 GiB was not run.

Wrong guess: that large arrays make the allocation rate look erratic, so that ZGC collects early. Its log shows a deviation of 3%.

## What is allocated, and what survives

A node allocates 46 KB for one led write, two applied ones and a read. No site has more than 7%:

| Share | Sites |
|--:|---|
| 25% | Whole records: copies from the cache, a request's argument, and the new record |
| 20% | A log entry's copies: encoding, the batch to each peer, decoding, and the queue row |
| 8% | Composing patches, and the encoder's index |
| 7% | Rows and batches of checkpoints |

Beyond memory, the results of decompression and of RocksDB's reads add about a quarter, in a cut and a catch-up too.
Of 640 MB between two collections, 24 survive the first and 4 the third. The live heap is mostly byte arrays, as write buffers and the log's cache hold them.

**Kept:** writers reference arrays from 256 bytes on instead of copying them twice, and a thread reuses its delta index. Together they allocate 3% less. The node took 0.97 to 0.98 of its neighbor's CPU time, which is near the noise.
**Not built:** records and entries as slices of shared buffers. The collector's threads now take 3% of a node's CPU time, so halving the allocation would gain about that much, for a change of every interface.

## In `copy-set`

In one later run of `bb96d59b`, on a quieter host, the collector's threads took 0.06 cores of a source node in steady load, and entry barriers 2% of its samples.
The event loops spent 7% of their time in `malloc` and `free`, because BoringSSL allocates a buffer for each record, and a node below 4 GiB has only four arenas.
With 16 or 128 arenas, the loops of a local node had 15 and 12 instead of 30 samples in a lock, of 4,100, but the node was 70 MB larger. That was not kept: the page cache had only 390 MB.

In that run's catch-up, the collector's threads had 8 to 9% of the samples and its barriers 4%, `malloc` and `free` 7%, and `malloc_trim` 0.8 to 0.9%.
The trim locks each arena in turn, and the event loops share those four arenas, so it is a suspect for the slowest reads. **This is not confirmed.** A local run never reached the trim's threshold, and its loops waited for an arena in 1 of 12,000 wall-clock samples.
The next run should give some nodes more arenas through `GLIBC_TUNABLES`.
