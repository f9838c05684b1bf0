# Read rounds: whom a leader asks

## Problem

A sink that only served reads took 1.5 times the CPU time of release 0.3.0, because [spare CPUs shortened its rounds](batching-by-load.md). [They take 1 ms again](one-worker.md).
Five nodes with 12,500 cached reads/s each then take about 35 µs per read. This is the profile of one, on a busy machine:

| Stage | µs per read | Floor with rounds of 1 ms, estimated |
|---|--:|--:|
| Cache lookup, command, dispatch | 6.1 | 2 |
| Parsing, and copying replies | 2.6 | 1 |
| Client sends; all receives; Netty | 2.4; 2.2; 1.1 | 4 |
| Peer sends | 2.4 | 1.2 |
| Raft: probes, replies and their groups | 4.4 | 0.5 |
| Sleeps and polls | 3.1 | 1.5 |
| Other work of the loop | 1.1 | 0 |
| Compiler, 40 s after the start | 3.5 | 0 |
| `status` calls, timers, collector, read pool | 6.1 | 1 |
| Total | 35 | 11 |

A leader that had committed any entry in the last 50 ms probed all four followers, on the theory that entries go to them anyway. But a sink's partition has one entry per 75 ms,
so most of its rounds cost four probes and four replies.

## Changes

- A leader probes all voters only from eight entries per tick on.
- It probes its neighbors on both sides instead of the next two voters. They probe it too, so a reply can share a message with a probe.

`MajorityProbeTest` shows two probed followers instead of four. **No gain in CPU time is established:** two pairs on overloaded CPUs gave 39.2 and 41.5 µs per read before, and 38.4 and 42.7 after.

## Not built

| Option | Reason |
|---|---|
| A lease | It needs a clock, and a paused leader would answer from it. |
| One round per node, which names a counter of the peer's term changes | It saves at most the 4 µs of Raft, and needs a second proof of linearizability. |
| One poll per round | [It saved 6 to 9%](request-cpu.md) for 1 ms of p99. On overloaded CPUs, two more pairs showed no gain. |

With data beyond memory, [cache misses](record-cache-eviction.md) cost more than all of this.
