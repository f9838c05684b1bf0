# Baseline

Later versions are measured against commit `4954e259be1ea81b5f057c9561ced3848d9866a7`, the first on
which the main job ran end to end with the final codec and storage layout.

## Quick benchmark

`bin/headwater bench`, one run: 1/20 scale, 3 × 3 nodes on one 32-core machine, 15,000 writes/s,
75,000 reads/s, 47.05 Mbit/s, 500,000 keys, `sessions`, a 120 s cut.

| Figure | Value |
|---|---|
| Wrong answers; mismatches in the final comparison | 0; 0 of 661,807 keys |
| Link bytes per write per sink | 26.3 |
| Steady lag p99 | 0.236 s |
| Catch-up | 22.6 s, 0.19 of the cut |
| Repair bytes per missed write per sink | 27.1 |
| Link use during catch-up | 87% |
| Fullsync of equal sites under load | 0.34 s, no key sent |
| CPU per node | 2.0 cores at the source, 1.5 at a sink |
| Write p99; read p99 in the worst window | 635 ms; 438 ms |

The run is **invalid** by its latencies. Other builds and tests held the machine at a load average
of 35 to 40, and a profiler was attached twice, so they say little about the product; the byte counts
do not depend on that. The queue overflowed although the run used the `default` recovery mode: the
default bound of that commit was too small (see `catch-up.md`).

An earlier commit with columns and zstd instead of the adaptive codec needed 71.3 bytes per write.
