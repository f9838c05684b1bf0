# Pinned threads, and the stalls that remained

## Problem

After [node-cpu.md](node-cpu.md), a run at 1/20 scale on one 32-core virtual machine still missed both latency limits.
With 2 million keys and a 300 s cut (`00252f7`), read p99 was 20 to 42 ms in the catch-up and 21 to 30 ms behind the
preload's compactions; write p99 was 139 ms. Threads waited for a core as long as they ran, **while 7 to 8 cores were idle**.

Wrong guess: the nodes needed less work. The profile was flat, and the threads that a read passes through used only 8 cores
in all. The kernel (`sched_vcpu_pack=15`, `preempt=none`) queues a waking thread behind another rather than wake an idle
core, and a thread that moves between cores finds its caches cold: a wakeup of the consensus thread cost 150 µs.

## Method

Placements were switched inside one run, and temporary counters printed percentiles every 4 s. Each figure is one such
interval. Other work ran at idle priority on two cores, and the host's speed varied, so only large differences count.

## Placement

Steady load, 15,000 writes/s and 75,000 reads/s, 600,000 keys.

| Placement | Busy cores | Source read p99, ms | Write p99, ms |
|---|---|---|---|
| Default, before and after the next rows | 20 | 8.5 to 15 | 27 to 106 |
| + `SCHED_IDLE` for background threads and the sinks' partition threads | 22 | 7.4, 7.3 | 19, 18 |
| Request threads of all nodes share 12 cores that nothing else uses | 18.5 | **35, 27** | 39, 34 |
| **Each node's request threads on one or two cores of their own** | 17.7 | **5.4, 5.0, 5.4, 4.7** | 26, 16, 24, 23 |
| Each node on its own cores, which leaves the generator two | 17.2 | 12 to 24 | 24 to 32 |

Reserving a *set* of cores is worse than doing nothing, because the kernel stacks the threads inside it. Only a fixed core
per event loop helps. Pinning also saves CPU: in a cut, a sink that served 8,300 reads/s used 1.04 to 1.09 cores unpinned and
0.67 on one core; a source node used 2.8 to 3.1 against 2.4 on four. The generator needs three cores.

Dropped: a worker CPU as a second choice for each event loop, to escape a daemon. In a cut, source read p99 rose from 6.0 and
5.6 ms to 7.1 and 7.7. In the same run, read threads gave 5.5 and 5.8 ms on the request CPU alone, 5.2 and 4.3 on the worker CPUs,
and later 4.6 and 4.2 on both.

`node.request_cpus` and `node.worker_cpus` are off by default, since a node cannot know whether another is pinned to the
same CPUs.

## Background threads

In a catch-up with pinned nodes, 1.2 million keys:

| Source's link compression, repair reads and compaction | Read p99, ms | Write p50; p99, ms |
|---|---|---|
| Nice 10 and 12 | 9.0, 6.5 | 9.3, 8.5; 50, 30 |
| + `SCHED_BATCH` and 300 µs slices | 6.8, 10.9 | 9.2, 8.6; 55, 38 |
| **`SCHED_IDLE`** | 5.6, 5.4 | 5.9, 6.1; 16, 15 |
| + one core per partition thread | 8.3, 6.1 | 6.0, 6.5; 24, 19 |
| + background threads may also use the sinks' cores | 5.5, 6.3 | 6.5, 6.6; 21, 19 |

`SCHED_IDLE` is safe only on a node's own CPUs, which fall idle when a safepoint stops its other threads. On the sinks' shared
CPUs it made one safepoint last 339 ms, so there the threads keep their default weights.

## Other stalls

A sampler read `/proc/PID/task/*/schedstat` every 2 ms, and named what ran on the CPU of an event loop that had stopped.

| Cause | Evidence | Change |
|---|---|---|
| First write to a huge page | 9 ms each, because the host maps it anew. A memtable took new pages all the time, inside RocksDB's write group. | The allocator keeps freed memory. Of three source nodes in one run, the wait for the partition thread had a p99 of 9.4 and 4.9 ms with it, 14.3 and 11.8 without, and 16.6 and 6.6 with small pages. It costs 1.1 GB of 7, so nodes below 4 GiB use small pages instead. |
| A preempted holder of a cache shard's lock | A sink's client thread slept on a futex for 12 to 19 ms, 12 times in 16 s of catch-up. The lock was inferred, not traced. | A lookup spins briefly, then reads the store. Sink read p99 in the catch-up was 8 to 31 ms before and 4.5 to 8.3 afterwards, in a run with other changes too. |
| Deleting files on a file system that discards blocks | A probe's slowest sync in 2 s took 15 to 38 ms with over 500 MB/s of discards, and 3 to 8 ms with under 60 | Files are truncated by 4 MiB at 128 MiB/s. Not isolated. |
| Threads that start late inherit their creator's CPU | Read p99 of 188 and 91 ms at the heal, on restarted nodes whose link threads had never run | All threads start with the node, and the codec's classes load then: 5.6 and 6.8 ms. |
| A restarted node got all its partitions back at once | Read p99 of 39, 22 and 13 ms in the 12 s after the interval with the crash | Under load they return over 40 s: 9, 6 and 5 ms. |
| The machine's own daemons | Two of them run for 15 to 30 ms in the kernel, about once a second each, on any idle CPU. A pinned thread cannot leave. | None in the product. `bench` leaves the last CPU free, where one of them then ran about half of the time. |

## Less work

| Change | Effect |
|---|---|
| A log entry carries the previous metadata of keys that it creates, deletes or purges | Removes the followers' reads of it: 4 to 7% of a core per node in steady state, 9 to 11% in a catch-up. A follower no longer notices at that point that its own row differs; the scrub does. |
| The JIT compiler's default inlining limits again | Two sink nodes of four in one run: link decoding 20 and 21% of a core instead of 26 and 27; partition threads 74 and 77 instead of 77 and 80 |
| Filter and index partitions of 32 KiB instead of 4 | Not isolated. Finding the filter partition was a third of a store lookup. |

Generational Shenandoah with huge pages used the same CPU as ZGC (partition threads 55 and 59% against 57 and 58) and 1 GB
more memory. Huge pages for ZGC's code cache changed nothing.

## The full runs

`runs-0.1.0.md` has both. Each missed only the read limit.

**`c1af521`, `default`.** Four windows of the cut failed while the load was unchanged and the idle sinks and the generator slowed
too, which points to the host. After the heal, three things showed:

- Source nodes reached 85% of `node.memory`, where the native heap is trimmed. Write p99 was then 459 and 364 ms in two windows.
  The memory that the allocator keeps had not been budgeted.
- Compaction saturated the sinks' shared CPUs, where their read threads also ran.
- For the last minute the link was 20% used. Three compactions and the repair share a source's idle time equally.

**`d5db984`, `overflow`** limits memtables to 512 MiB and shrinks the block cache accordingly, runs two compactions instead of three
on small nodes, and keeps read threads on the request CPU if the worker CPUs are shared. The mode and the host's speed differ too, so
no gain is isolated. Three windows failed, each at one sink, with 12 to 16 ms. The cause is not known; safepoints that wait for a thread
on the shared CPUs are the first suspect.

Its restarts took 31 to 42 s until the node was ready, on four CPUs at twice a node's share of writes. The replay saturates the worker
CPUs, so the compiler thread, with `SCHED_IDLE`, did not run. `606b9d0` lets it use the request CPUs ([node-failure.md](node-failure.md)).

## Cost, and what was not tried

Pinning trades catch-up time for latency: link use fell from 67% to about 50% in comparable short runs, and the preload of 2 million keys
takes 247 s instead of 133. On five 8-core machines a link encoder waited 0.7 s per second behind compactions ([scale.md](../measurements/scale.md)).
Not tried: a higher weight for the encoder than for compaction, and encoding a repair once for both sinks.
