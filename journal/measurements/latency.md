# Latency with nine nodes on one machine

These runs precede [node-cpu.md](../decisions/node-cpu.md), which found the cause of the write stalls.

## Result

**The quick profile is not valid on one 32-core machine.** It misses both latency limits, mostly at
the source during the catch-up. All other conditions pass. One run of `bin/headwater bench --seed 1`
at 72412ae, on a virtual machine with 32 AMD EPYC cores; p99 per 10 s window in ms:

| Phase | Source reads | Sink reads | Writes |
|---|---|---|---|
| Steady, just after the preload | 8.4 to 9.3 | 6.7 to 8.1 | 49 to 77 |
| Cut | 3.1 to 4.0 | 2.9 to 3.4 | 7 to 32 |
| Catch-up (20.0 s) and the next 10 s | **11.1, 17.4, 25.3** | 6.0 to 9.6 | **93, 791, 1,028** |
| Afterwards | 5.9 to 6.3 | 4.6 to 5.2 | 29 to 51 |

The write p99 of the whole run is 281 ms. Peak resident memory is 2,940 of 4,096 MiB.

During the catch-up 24 to 27 cores are busy, and threads wait for a core about as long as they run.
The cause of the 1 s write stalls at its end is not known; the release of the retained snapshot and
the compactions after it are untested suspects. Replay is not throttled by read latency, as fullsync
is. Throttling it would trade catch-up time for latency, and was not tried.

## Options tried

`bin/headwater bench --keys 150000 --players 15000 --steady 5s --cut 25s --settle 5s`; the first two
rows have 300,000 keys and a 30 s cut. Each row is one run, and shows the p99 of the window after the
heal. **Other tenants of the host took CPU time in half of the runs.** *Wait* is the seconds that the
virtual cores waited for the host. Above about 100, even steady windows reach 7 to 11 ms. So the
table shows large effects only, and most options' own gains are not isolated.

| Options | Wait | Source reads | Worse sink | Writes |
|---|---|---|---|---|
| 3fc15c7: ZGC, 2 partition threads | 9 | 34 | 14 | 246 |
| G1 with a 5 ms goal, fixed heap, huge pages | 34 | 24 | 12 | 291 |
| 4 partition threads | 191 | 74 | 315 | 606 |
| + no uncommon traps | 94 | 43 | 287 | 248 |
| + nice 10 for background threads, fewer parallel reads | 185 | 20 | 253 | 107 |
| The same with traps; + 300 µs time slices, less inlining, fixed heap, malloc huge pages | 8 | 9.7 | 350 | 73 |
| b183d55 with traps | 157 | 24 | 97 | 185 |
| b183d55, malloc huge pages | 13 | 15 | 44 | 175 |
| The same, overflow recovery without restarts, 2 GiB | 23 | 12 | 7.5 | 53 |
| b183d55 with native heap trimming | 285 | 52 | 101 | 317 |
| + 1 entry in flight, short slices for partition and collector threads | 114 | 19 | 107 | 213 |
| + 2 partition threads, throttle target 3 ms, nice only for RocksDB and C2 | 6 | 14 | 131 | 533 |
| b183d55, 2 entries in flight, those short slices | 225 | 75 | 174 | 440 |
| d42c37b: multi-key reads do not wait | 47 | 19 | 15 | 717 |
| **72412ae: + serial memtable writes, those short slices** | 13 | 14 | 14 | 148 |

- **The collector is not the cause.** G1 took 5% less CPU, but had 703 pauses above 5 ms against
  ZGC's 67. ZGC's long pauses are mostly the time until a preempted thread reaches the safepoint.
- **`SoftMaxHeapSize`** at a fifth of `node.memory`: three of four runs without it had allocation
  stalls, up to 45 ms; three runs with it had none. With a larger reserve for the runtime, resident
  memory fell from 3,100 to 3,230 MiB to 2,580 to 2,750 MiB, and is 1,602 MiB for 2 GiB. These runs last
  90 s and say nothing about hours.
- **JIT options** cut the compiler's CPU in the catch-up from 15 to 27% of a core to 5 to 9%.
- **The disk is not the cause** in the first 13 s: a probe's slowest `fdatasync` was 12 ms.
- **One partition thread per core** costs CPU, since batches shrink: about 540 µs per write for the
  source site against 430, reads included. Two threads gave the worse write p99 on a quiet host.
- **Serial memtable writes.** Of the stack samples in partition tasks longer than 10 ms, half were
  in RocksDB's write. A parallel write group ends only when each of its threads has had a core.
- Fewer entries in flight raised the write p50 from 4.6 to 5.9 ms, and were dropped.

## Purging tombstones gradually

The guess: the write stalls late in a catch-up come from every partition purging the cut's tombstones
at up to 5,000 per second as soon as the sinks confirm them. `e6c5b9d` purges a backlog at 160 per second
and partition, beyond keeping up with new deletes.

Alternating runs of `bench --keys 160000 --players 15000 --warm-up 15s --steady 10s --cut 40s --settle 10s`
on a 32-core virtual machine, with the time that its cores waited for the host:

| Commit | Wait for the host, s | Catch-up, s | Write p99, ms | Worst read p99, ms |
|---|---|---|---|---|
| `bbf7ce5`, before | 106 | 13.3 | 141 | 18.6 |
| `e6c5b9d` | 25 | 11.8 | 32 | 12.1 |
| `bbf7ce5` | 9 | 11.4 | 37 | 9.5 |
| `e6c5b9d` | 2 | 10.7 | 320 | 21.5 |
| `bbf7ce5` | 7 | 58.6 | failed requests | failed requests |
| `e6c5b9d` | 591 | 16.8 | 229 | 26.9 |

**No gain is shown.** In the two quiet pairs, the window after the catch-up had a write p99 of 72 ms before
and 25 to 38 ms after, but the spread between runs is larger. A full quick run afterwards still had 1,057 ms in
mid catch-up, so the purge is not the main cause. The change stays because it bounds a burst.

Two results are unexplained. In the fourth run all three sites slowed together, 20 s after the heal. In the
fifth, requests failed at all three sites for 30 s, and only 76% were on schedule; it was already slow before the
cut. Separate sites share only the disk, the cores and the generator, so one of those is the first suspect.
