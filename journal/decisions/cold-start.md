# Cold start: a warm-up on scratch sites

## Problem

A node that gets its peak load in a new JVM loads classes, links lambdas and interprets for about a second, and the backlog sets the p99 of that window.
A promoted sink has the same problem with the write path. The required read p99 is 50 ms, and the goal 10.

## Method

`bench --warm-up 0s` cannot measure this. Its own delay was 1.2 to 2.2 s on a busy machine, also in the second run of one JVM. `scripts/measure-cold-start` sends requests
that were encoded beforehand: 7,500 writes/s and 12,500 reads/s per node, on 20,000 keys per node that are not cached at the start. It checks only that no reply is an error.

Nodes had `4GiB` and `node.cores = 4`, on an idle virtual machine with 32 AMD EPYC cores. Four series ran at once on separate CPUs, and the variants alternated within each.
The build preceded [the worker pool](one-worker.md). Cells are the p99 of reads; of writes in the first 10 s, in ms. The generator's delay, which they include, had a p99 of 1 to 6 ms.

## Options

One node on five CPUs, one run each:

| Option | Ready after, s | Reads; writes |
|---|--:|---|
| None | 4.1 | 236; 509 |
| `-XX:CompileThresholdScaling=0.1` | 4.1 | 154; 444 |
| An AOT cache with method profiles, trained on this very load; 50 MB | 3.4 | 165; 336 |
| The same with `-XX:+AOTCompileEagerly` | 3.3 | 148; 323 |
| **A warm-up of 10 s** | 18.5 | **4.4; 8.3** |

JDK 25's AOT cache holds no compiled code, and with ZGC no heap objects. It would also need a training run in every build, for one JVM build. So the warm-up was chosen.

| Warm-up | One node and a sink: after the start | After a switchover | Three nodes: after the start |
|---|---|---|---|
| None | 121; 307, 107; 207, 146; 279 | 25; 28, 31; 55, 50; 79 | 353; 465, 323; 590 |
| 5 s | 14.0; 37 | 4.9; 10 | |
| **10 s** | 14.5; 46, 9.3; 19, 7.3; 18 | 7.6; 17, 5.2; 7.7, 5.4; 9.9 | 15.0; 22, 9.6; 18 |
| 20 s | 5.3; 10 | 4.0; 6.3 | |

The next 10 s had a read p99 of 2.1 to 4.8 ms with and without a warm-up. On an overloaded machine, 10 s gave 30 ms and 3 s gave 306, so the default has slack for slow CPUs.
**The goal is met in about half of the starts.** One run suggests that 20 s would meet it.

## Design

The process starts a source of two nodes and a sink of one, with real sockets, logs and databases, because stubs would give the compiler the wrong types. Twelve connections send common
commands, and the sink is paused twice, so that it catches up. The keys and values are not those of the benchmark.

- **Beside the real node, not before it.** A site that restarts under load then serves at once, as it did. Only `/readyz` waits, and in a loaded site the return of the leaders. Real load ends the warm-up.
- **A failure only ends the warm-up.** A thread group catches the scratch nodes' exceptions and mutes their log.
- **Ports.** Peer and link ports use the node's own certificates. There is no admin port, and the warm-up's clients take all connections that a client port allows.
- **Small nodes do not warm up.** One warm-up took 59 CPU-seconds and raised resident memory to 1.4 GiB. The limits of `4GiB` and 3 cores also exclude the nodes of the tests and of `local up`.

## Not covered

TLS on the client port, scripts and transactions stay cold. The effect on the compiler's share of a first catch-up was not measured. Nor was the latency of a restart under load.
The figures precede the two rules for real load. On overloaded CPUs, a warm-up ran only about 1,000 writes, and a killed node was ready after 34 s.
