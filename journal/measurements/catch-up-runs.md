# Catch-up runs on separate machines

## Method

The build machine was too busy for 20-minute runs, so each node had its own virtual machine (AMD EPYC, shared hosts, TLS through a user-space tunnel).
`bench` [drove the running sites](separate-machines.md), and `link-emulator` ran beside the first generator. Settings are the defaults, except for the bounds that `bench` scales.

| Profile | Cores per source node; sink node | Generators | `node.memory` |
|---|---|---|---|
| `quick`, `full` | 8; 6 | 3 | 4 GiB, 8 GiB |
| `slice` | 8; 8 | 1 | 2,150 MiB, page cache included |

A script on each machine restarted nodes, evicted cached pages as `--limit-page-cache` does, and sampled memory and queue, which stayed within their bounds.
The hypervisor withheld up to 4.5 cores of a machine ("steal"), often for minutes. For the last `slice` runs, the machines with the least steal beforehand became the sources.

Every run is listed. **None is valid**: each missed a latency limit. Those that ran to the end gave no wrong answer and had equal sites. Latency is the p99 of
writes in the worst phase, and of reads and the echo probe in the worst window. Times marked ≈ are from progress lines, 5 s apart.

## 20-minute cuts

| Commit | Run | Catch-up, s | Link use; in the last tenth | Bytes per missed write | Write; read; echo, ms | Steady lag p99, s |
|---|---|---|---|---|---|---|
| `4277b2c` | `full` | 140.5 | 96; 88% | 22.1 | 194; 430; 20 | 0.48 |
| | `full`, overflow | 149.3 | 94; 85% | 22.9 | 143; 243; 34 | 0.42 |
| | `slice` ¹ | **over 330** | 20 to 70% | | | |
| | `slice`, overflow ¹ | ≈ 217 | about 88% | | | |
| `29bfeaab` | `full` | 139.6 | 97; 88% | 22.0 | 186; 465; 38 | 0.39 |
| | `full`, overflow | 139.1 | 97; 91% | 22.1 | 97; 369; 3.7 | 0.29 |
| | `full`, two nodes down ² | **≈ 235** | | | 213; 3,785; 16 | |
| | `slice` | 238.8 | 76; 62% | 29.6 | 1,130; 1,319; 19 | 0.62 |
| | `slice`, overflow | **over 330** | mostly 40 to 80% | | 2,392; 696; 8.0 | 5.6 |
| | `slice`, overflow and `tree rebuild` ¹ | ≈ 182 | 65 to 99% | | See below | |

¹ Stopped during the final comparison, so without a report.
² One generator's machine was lost before its results were copied. Latency and the comparison cover the other two thirds of the keys.

**`full` is limited by the link.** The last 10 s of the overflow run went with [better bases](../decisions/repair-bases.md#bases-that-were-not-used) and the [pacing of a late sink](../decisions/link-pacing.md).

**`slice` is limited by CPU time**, even after [cheaper reads](../decisions/repair-reads.md). Its source uses 5.6 of 8 cores in a catch-up, and the tunnel 0.6. Whether more cores reach 150 s is not measured.

| `slice` at `29bfeaab` | Steal in the catch-up: source; sinks | Sinks current after, s |
|---|---|---|
| Overflow and rebuild | 0.5; 0.4 and 0.7 | both ≈ 182 |
| Default | 0.6; 0.4 and 1.6 | ≈ 230 and 239 |
| Overflow | 2.3; 0.5 and 3.6 | ≈ 270; the other was about three quarters done when the load stopped at 330 |

**The rebuild** missed the read limit of 10 ms: during the catch-up, the source's own metric showed a read p99 of 10 to 48 ms, with a median of 18. Then its machine lost 3 to
4.5 cores and it accepted about half of the writes. The rebuild had not finished 540 s after the heal.

**With two nodes down**, one at the source and one at a sink, from the middle of the cut until 70 s after the heal, the catch-up took 1.7 times as long, against a target of 1.2.
By its link counters, the sink that lacked a node was done after about 130 s. The other was late: one of its machines lost 4 of 6 cores, with repeated elections. So the run
does not isolate the effect of the failures. The returned nodes led again after 39 s (sink) and 75 s (source). Lag later rose to 12 s while source machines lost 4 cores.

## Shorter cuts

These have the `quick` profile and a 120 s cut, unless the row says otherwise.

| Commit | Run | Catch-up, s | Link use | Bytes per write; per missed write | Write; read; echo, ms | Steady lag p99, s |
|---|---|---|---|---|---|---|
| `4277b2c` | Overflow | 22.4 | 71% | 27.0; 25.9 | 827; 1,352; 26 | 2.4 |
| | Two nodes down | 19.8 | 77% | –; 24.8 | 346; 807; 85 | 1.9 |
| | `zipf` | 20.1 | 78% | –; 25.6 | 151; 266; 52 | 0.28 |
| `e2c3721e` | `zipf` | 17.5 | 83% | 26.5; 23.8 | 51; 700; 4.5 | 0.45 |
| | `uniform`, 2 million keys, 30 s cut | **53.9** | | 29.7; – | 226; 369; 5.7 | 7.0 |
| | `unordered` | 16.8 | 87% | 31.4; 23.9 | 428; failed reads; 4.7 | 9.1 |
| | `noisy` | 20.6 | 90% | 76.0; 30.4 | 301; 2,392; 8.6 | 6.4 |
| | `deflated` | 16.6 | 89% | 26.4; 24.1 | 258; 289; 20 | 0.53 |
| `29bfeaab` with `cb84b255` | `full`, overflow, 600 s cut | 75.3 | 96% | 27.1; 23.7 | 619; failed reads; 79 | 16 |

`uniform` took 1.8 times the cut, against a target of 0.4. A replay is limited by the rate at which the sinks apply it, and two machines of the slower sink lost over 2 of 6 cores.
The other sink missed the target too, with about 21 s. The steady lags over 2 s and the failed reads were not traced.

Three `slice` rehearsals between the two commits took [60, 31 and 31 s](../decisions/repair-reads.md#causes) and were stopped before the end of the comparison. Two more, and a first `uniform` run, failed in their setup.

## Not covered

Two changes to the catch-up are later than the 20-minute runs. `cb84b255` lowers the [credit for bases](../decisions/repair-bases.md#bases-that-were-not-used); the 600 s run includes it, and its ratio of 0.126 would be 151 s for 20 minutes.
`f24c7522` charges the repairs of a fullsync's first 10 s in full, which added about 4 s to a quick run on one machine.
