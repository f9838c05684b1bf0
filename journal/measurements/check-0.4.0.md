# `headwater check` before release 0.4.0

All runs used commit `d69b1aa3` and seed 1. Up to three ran at once on a machine with 32 cores and a load of 110 to 310. Where it was sampled, they had
2 to 6 cores together, so a fault took up to five minutes, and most runs had to be shortened. "C1" means `-XX:TieredStopAtLevel=1`, which makes restarts cheaper.

**No run lost a write or returned a wrong answer. Under that load, no run with 256 partitions passed, and no configuration but automatic failover completed its full list of faults in one run.**

| Configuration | Compiler | Faults completed | Result |
|---|---|---|---|
| Defaults | Default | 21 of 33 | Stopped after 53 minutes. `--history` found no violation in its 1.2 million operations, apart from the stop itself and the missing final reads. |
| Defaults | C1 | 9 of the other 12 | Passed. `pause`, `isolate` and `membership` ran only in other configurations. |
| Automatic failover | C1 | All 8 | Passed. Writes resumed after 13.4 s. |
| Five nodes | C1 | `old-disk`, `kill`, `isolate`, `promote` | Passed |
| Forwarding | C1 | None | **Failed:** no recovery within 120 s of `silent-cut`, at load 310. Source partitions had no leader, and 25% of the requests succeeded. |
| Forwarding, repeated with more CPU | C1 | `silent-cut`, `kill`, `promote`, `switchover` | Passed |
| 256 partitions | Default | None | **Failed:** not ready after 176 s; a sink waited for its admission. |
| 256 partitions | C1 | None | **Failed:** not ready after 181 s; a source node was still starting. |
| 256 partitions | C1 | `empty-disk` | **Failed:** a switchover committed, but returned an error. See below. |
| 256 partitions | C1 | `empty-disk` | **Failed:** no recovery within 120 s of the switchover back, with 1,268 elections. |

One run with automatic failover and two with forwarding were stopped within their first three faults to free CPUs, and were not evaluated.

The likely cause of all five failures is the lack of CPU, but only the forwarding run was repeated with enough of it.

**On the idle machine, a later run of `50c8d397` with 256 partitions and the default compiler passed all 33 faults,** in 979 s and with 1.7 million operations.

## A committed switchover with an error reply

The switchover committed after 12 s. The former source was still not streaming 15 s later, which is when the command gives up with "The switchover is committed".
That reply is inferred, because `check` repeats the command for 120 s and keeps only the last error, "site-a is a sink".

`check` rightly fails here. But it then records no change of the source, and so reported over 52,000 false violations of durability, linearizability, read order and lag.
With that one event appended, the same history has none of them. A better report would keep the first error, and record the change beside the failure.
