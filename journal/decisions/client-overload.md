# Overload by clients

## Problem

Resident memory of a 1 GiB node was still rising after 330 s of overload, and a client could wait
over 30 s. `scripts/measure-overload` reproduces both on one node. Every run below had idle priority on a
saturated machine, where samples showed the node using 0.1 to 1.5 cores. Times are therefore far
above those of a dedicated node, and each case ran once.

## What grows

At `00252f7`, with 1,500 connections of 64 requests, the peak of each 100 s was 823, 859, 869, 876, 868,
867, 868, 866, 868 and 867 MiB. The JVM's share was constant from the first minute (535 MiB committed,
by native memory tracking). The rest is `malloc`: the storage caches fill, and about 100 MiB of free
chunks accumulate in glibc's arenas.

Two amounts grew with the number of connections, outside every limit:

| Cause | Change | Gain by itself |
|---|---|---|
| A paused connection retains its last read buffer, up to 64 KiB. | Reads shrink to 4 KiB while an event loop retains 128 buffers. | Direct memory fell from 99 to 18 MiB. Its budget is 64. |
| The first 64 KiB of each connection's requests were not counted. | The first 8 KiB are not. | 8,000 connections with 50 KB values ended the node with an `OutOfMemoryError` after 18 s of `valkey-benchmark`. That client now gets `TRYAGAIN`, and the node survives 90 s of the script. |

The heap was still 99% full after major collections in that run, because the 160 MiB for clients are
half of it. Requests now stop at five eighths of the limit, and the rest is for one large request or reply.
The last four major collections then left 81 to 99%, so that load still has little slack.

`jcmd System.trim_native_heap` returned 48 and 58 MiB in two runs. Periodic trimming is off, because its effect
on latency is unmeasured.

## Fairness

Partitions serve writes in order of arrival, and pipelines could queue 80 MiB, or an eighth of a large heap.
A client with one write in flight waited behind all of it. Reads have their own path, and their median stayed below 1 ms
while the node had a core.

`AdmissionControl` limits each event loop to 8 MiB of unfinished requests, shared equally.

| Mean latency of a single `SET` | Before | After |
|---|---|---|
| 1,500 connections × 64; both nodes in the same 70 s, at 4,500 and 5,200 replies/s | 4.1 s | 1.5 s |
| 50 × 1,000; 30 s each on new nodes, at 5,200 and 3,700 replies/s | 1.8 s | 1.2 s |

The wait is the limit divided by the write rate, and these nodes wrote about 2,000 values/s. The machine's load
varied too much to show whether the limit costs throughput.

| Not built | Reason |
|---|---|
| A limit that adapts to latency | A slow sync looks like a long queue, so the limit would shrink when large batches are needed most. |
| A priority queue in the partition | Eight partitions keep up to 2,048 writes in proposed entries, about as many as the limit admits. |
| `TRYAGAIN` for the excess of a pipeline | Bulk loaders rely on backpressure; `valkey-benchmark` exits at the first error. |

## Storage stalls

A wrong guess was that queueing explained every long wait. RocksDB stopped all writes for about a minute
while its flush lagged, and a single `SET` waited 81 s without an error. `StallDetector` now holds new writes
once a partition has completed none for 2 s, and refuses them after the hold timeout.

A write that was submitted before still waits: the slowest took 78 s afterwards. Withdrawing queued writes would help
only those that are not yet proposed, and was not built.
