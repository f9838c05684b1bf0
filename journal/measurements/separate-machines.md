# Running the sites on separate machines

## Problem

On one machine, nine nodes and the generator share cores, a disk and a page cache, so neither power loss nor
a node's own resource use can be observed, and one full benchmark takes the machine for over half an hour.
These runs put each node on its own virtual machine (AMD EPYC, 4 GiB per core, shared hosts).
`runs-0.1.0.md` has the figures of 0.1.0; this entry has every run.

## The setup, and what it cannot show

The link must be one cap that both sinks share, with byte counters. A cap per machine gives neither, so
`link-emulator` runs the emulator of the local sites between any hosts, on the machine of generator process 0.
Restarts were timed by a script on each node, and `--restart-command` only waited for them. That script also
sampled memory, CPU and disk use every 10 s.

The machines' traffic passes through a tunnel in user space, which takes 0.6 to 1.3 of a node's cores and
drops packets when it is busy. Three layouts were tried:

| Layout | Result |
|---|---|
| One generator with 8 cores, nodes with 4 | The generator's tunnel saturates at 270 MB/s of replies. A bare `PING` takes 20 to 50 ms at the median. |
| Four or six generators, nodes with 4 cores | The source saturates: 1.6 cores for the node, and most of the rest for the tunnel. 76% of writes on schedule. With 2 million keys the sinks saturate too. |
| Five generators, nodes with 8 cores | The load is sustained. A bare `PING` takes 1.6 to 5.7 ms at the median and 5 to 18 ms at p99. |

A read needs two such round trips, one to the leader and one for its read index. So no run here can meet the
10 ms limit on reads, and the latencies say little about the product. With 8 cores a source node's partition
threads use about twice the CPU that they use with 4 (1.1 to 1.5 cores against 0.7), because their batches are smaller.

`bench` against running sites worked at the first attempt. It gained `--cap-command`, without which a preload
crosses the capped link, and it now starts the restart commands of a simultaneous kill together.

## Bugs that these runs found

**Leadership returned to a node that could not serve** (`0e7e850`). A killed node's log was current 0.3 s after its
start, so it got its partitions back, but it first had to apply up to 512 MiB of log. Those partitions were
unavailable for 15 to 20 s. The first guess, a cold JIT compiler, was wrong; the clients' `CLUSTERDOWN` errors showed the cause.
A node now accepts leadership and reports ready only after its replay. Writes on schedule in the quick overflow
run rose from 45% to 99.6%, together with the move to 8 cores; the stalls at each restart disappeared.

**The link window froze after a stall** (`b951756`, test in `9a2fc18`). A stall raised the round trip estimate to
1.7 s. Each drain then discarded samples for longer than the 4 s between drains, so the estimate never fell, and a connection
carried 10 to 25 KB/s for good. The emulator's small socket buffers were suspected first; TCP's own round trip was 10 ms.
The simulation found the same bug at about the same time.

**Resident memory exceeded `node.memory`** (`15f9304`) once the caches were full, which needs about 2 million keys
at 8 GiB. glibc held 2.7 GB of freed blocks; one trim returned 2.1 GB.

| Peak of any node, MiB | `node.memory` 8 GiB (8,192) | 1 GiB (1,024) |
|---|---|---|
| Default allocator | 9,240 | 1,221 (incompressible values) |
| `-XX:TrimNativeHeapInterval=1000` | 7,061 | 1,008 |
| `MALLOC_ARENA_MAX=2` | 7,390 | |
| Both | | 943 |

The first row comes from runs with a cut, the others from steady runs. Trimming was chosen: it is one JVM option
instead of an environment variable in each launcher, and the one run with both had far worse write latency (p99 6.3 s
against 79 ms; not repeated, and on other machines). It costs 0.05 to 0.09 cores. `b183d55` separately added 160 MiB of reserve.

**An overflow was not counted** (`0f86e5d`) if the stream had once read its rows between the proposal and the
application of their removal. The benchmark then failed `queue_overflowed` although the queue had overflowed.

**The retained snapshot displaced the queue.** It is charged against `queue_max_bytes`, and the backlog was dropped
first, even with `catch_up = "replay"`. With the former default bound, the `default` runs below probably were each in effect an
overflow run, and `uniform` lost both the queue and the snapshot. The present default bound avoids that in these runs (0.62 instead of 1.84
for `uniform`); `45bde19`, which is later than these runs, keeps the queue when it will be replayed.

## All runs

Unless noted: 15,000 writes/s, 47.05 Mbit/s, `sessions`, JSON, 500,000 keys and a 120 s cut. "Cores" are those of a source node
and a sink node. Build A is `bddc556`; B is `f3718d3` with a fix of the link window; C is `839439b` with `0e7e850`; D is `f1b59d5`. A to C ran with the
former default queue bound. Every run that finished had no wrong answer and an exact final comparison, and every run with a latency limit missed one.

| Run | Build | Cores | Reads/s | Catch-up ÷ cut | Repair bytes | Link use | Note |
|---|---|---|---|---|---|---|---|
| `default`, one generator | A | 4, 4 | 75,000 | never | | 13% | Frozen link window; stopped |
| `overflow`, one generator | A | 4, 4 | 75,000 | 0.25 | 33.8 | 53% | 54% on schedule: restart stalls |
| Steady, one generator | A | 4, 4 | 75,000 | | | | 26.2 bytes per write; read p99 up to 1.8 s |
| Steady, six generators | A | 4, 4 | 75,000 | | | | 76% of writes on schedule |
| `overflow`, four generators | A | 4, 4 | 75,000 | 0.30 | 33.8 | 43% | 45% on schedule; overflow not counted |
| `default` | B | 4, 4 | 0 | 0.19 | 26.4 | 85% | Write p99 332 ms |
| `default` | B | 8, 4 | 75,000 | 0.26 | 26.3 | 66% | Steady lag p99 2.8 s |
| Full profile, `default` | B | 8, 4 | 75,000 | | | | Sinks 35 s behind after the preload; stopped in the 20th minute of the cut; 8,170 MiB resident |
| `overflow` | C | 8, 8 | 75,000 | 0.18 | 25.6 | 85% | 99.6% on schedule |
| 2 million keys, 600 s cut, `overflow` | C | 8, 8 | 75,000 | 0.22 | | | From the progress lines; stopped before the comparison; 8,832 MiB resident |
| `zipf`, `default` | C | 8, 8 | 15,000 | 0.29 | 28.1 | 62% | Block signatures |
| `zipf`, `overflow` | C | 8, 8 | 15,000 | 0.29 | 27.9 | 64% | 97.5% on schedule |
| `uniform`, 2 million keys, 30 s cut | C | 8, 8 | 15,000 | 1.84 | 88.9 | 38% | Block signatures; 94% on schedule |
| `binary` | C | 8, 8 | 15,000 | 0.21 | 27.6 | 85% | |
| `text` | C | 8, 8 | 15,000 | 0.20 | 28.3 | 86% | |
| `catch_up = "replay"` | C | 8, 8 | 15,000 | 0.19 | 25.6 | 81% | Did not replay: the backlog was dropped after 37 s |
| Search | C | 8, 4 | 0 | | | 25% | 28,125 writes/s sustained; at 30,000 the nodes fell behind the schedule |
| Search, 6.27 Mbit/s | C | 8, 4 | 10,000 | | | 94% | 14,000 writes/s sustained |
| First connection | C | 8, 8 | 15,000 | | | 100% | |
| Four steady `uniform` runs | C | 8, 8 | 15,000 | | | | The allocator table. With 2 million keys, 92% of writes on schedule. |
| Incompressible, 1 GiB of memory, 8,000 writes/s, 660 s cut | C | 4, 4 | 6,000 | | | 20–30% | Over the memory bound; writes fell to half in the catch-up; stopped |
| Full profile, `default`, seeds 1 to 3 | D | 8, 8 | 75,000 | 0.160, 0.161, 0.157 | 19.6 | 75% | 92 to 93% of writes on schedule |
| Full profile, `overflow`, seeds 1 to 3 | D | 8, 8 | 75,000 | 0.179, 0.207, 0.171 | 25.5–27.0 | 77–90% | 98%, 79%, 98% on schedule |
| Full profile with kills, `default` and `overflow` | D | 8, 8 | 75,000 | 0.167, 0.181 | 20.8, 26.3 | 76%, 86% | 97%, 93% on schedule |
| `zipf`, `default` | D | 8, 8 | 15,000 | 0.24 | 25.9 | 68% | |
| `zipf`, `overflow` | D | 8, 8 | 15,000 | 0.28 | 27.8 | 64% | |
| `uniform`, 2 million keys, 30 s cut | D | 8, 8 | 15,000 | 0.62 | 31.9 | 40% | 100% on schedule |
| `catch_up = "replay"` | D | 8, 8 | 15,000 | 0.30 | 26.5 | 58% | |
| `overflow`, 3,000 writes/s, 100,000 keys | D | 4, 4 | 3,000 | 0.21 | 25.8 | 77% | One sink machine was lost around the end of the run |
| The same, 1,000,000 keys | D | 8, 8 | 3,000 | 0.21 | 26.1 | 78% | |
| Incompressible, 1,000 writes/s | D | 4, 4 | 5,000 | 2.31 | 1,988 | 98% | |
| Incompressible, 2,000 writes/s, steady | D | 4, 4 | 10,000 | | | 100% | Lag up to 79 s |
| Incompressible, 1 GiB of memory, 5,000 writes/s, 1,080 s cut | D | 4, 4 | 3,000 | 0.28 | 152 | 18% | 873 MiB resident; 75% on schedule |

Three runs never started, because their preload ended after `--start-at`, and one was abandoned when a machine was lost.

## Write stalls in the full runs

[Later runs](#write-stalls-are-waits-for-a-core) traced such stalls to waits for a core.
With 2 million keys, the write p99 of a 10 s window is typically 250 to 500 ms, against 20 to 50 ms in the quick profile, and
whole windows stall for seconds, in the cut too. Three of the runs were examined. Windows with a p99 above 1 s had about the same RocksDB
background CPU as the others (0.3 to 0.45 cores), the same partition thread CPU (1.7 of 4 threads) and at least 2.4 idle cores. In two of them, steal time was
higher in such windows; in the worst run it was not. Reads at the same nodes stayed on schedule. Untested suspects: partition threads that wait for
cache misses or for the allocator's lock during a trim, slow syncs on the shared disks, retransmissions in the tunnel, and, after the heal, the
purge of the cut's tombstones, which `e6c5b9d` has since made gradual. Stalls of the same size occurred before trimming was added.
In three runs `status` reported lag above 2 s again, 50 to 135 s after the catch-up, while the sampled writes were current.

## Power loss

`check --site ... --rate 5000 --duration 330s` (build C) recorded while power was cut four times from one source node, five
times from the whole source and twice from a whole sink. A power loss drops all writes that were not synced.
No checker found a violation among 3.6 million successful operations.

As a control, the same run with `fsync` and `fdatasync` replaced by empty functions lost power at the source once. Its nodes lost even
`identity.json` and refused to start, and the check failed with `Recovery` and `Convergence`. So the fault does
discard unsynced data; the control does not exercise the `Durability` checker.

## Runs with TLS, five replicas and up to 40 nodes

`runs-0.1.0.md` has three of the four full runs, and [scale.md](scale.md#the-targets-load-per-node) the fourth. A timer on the emulator's machine cut and healed the link. To merge the
40-node run without its lost generator, copies of the other 23 recordings were renumbered, and bytes per write were multiplied by 23/24.
The other runs, with cuts of 60 s:

| Nodes per site; cores | Build | Writes/s, reads/s | Result |
|---|---|---|---|
| 5; 4, 4 | `0a8641b` | 9,375, 46,875 | 73% of writes on schedule; not caught up after 60 s |
| 40; 2, 2 | `0a8641b` | 12,000, 6,000 | A queue of 8 MiB overflowed; caught up in 36 s with 68 bytes per missed write |
| 5; 6, 4 | With batched follower applies and a lock-free block cache | 12,500, 62,500 | 100% on schedule; steady lag p99 4.4 s; 47 s to catch up according to `status` |
| 5; 8, 8; no cut | Shortly before `ddd65eb` | 37,500, 187,500 | 82% on schedule; about 35,500 writes/s accepted |

### Write stalls are waits for a core

On a stalled node with 4 cores, `schedstat` showed each partition thread running for 0.27 s per second and waiting
in a run queue for 0.73 s, while one core was idle. Syncs took at most 14 ms, and steal time was 0.15 cores. A thread ran for
0.2 ms at a time and waited 0.5 ms for each turn, so each hand-off between threads is expensive on these machines.

| Change | Effect |
|---|---|
| Raft batch interval of 2 or 4 ms instead of 1 | The source machine's busy cores fell from 2.60 to 2.40 and 2.36, and the wait from 1.5 to 1.35 s/s. Not worth the latency. |
| The default time slice instead of 0.3 ms | No consistent change |
| One core for each partition thread | The wait fell from about 2 to 0.9 and 1.35 s/s on the two worst nodes, and little on the others. Not adopted. |
| Concurrent memtable writes, at 37,500 writes/s | Still not sustained |
| Four partition threads instead of eight, at that rate | Still not sustained |

At 37,500 writes/s, over half of the partition threads' stack samples on the two slowest nodes were in RocksDB's write call.
`unordered_write` would remove the wait for the write group, but a snapshot could then see part of a batch; it was not tried.

At 25,000 writes/s, `default` stalled only from the heal on, when compression and fullsync scans take 1 core more and the
partition threads' wait rises from 1.3 to 2.9 s/s. `overflow` also stalled before the cut, while one source machine lost 1 core to steal time.
In the last 90 s of the 40-node catch-up, one machine of the late sink had 0.4 idle cores and the highest wait, 2.5 s/s. That it
led the late partitions was not confirmed.

### Faults at 40 nodes

A first run on machines with 2 cores (`0a8641b` with the TLS options of `check`, 6,000 writes/s beside it) cut the power of 19
source nodes and replaced a sink node while the link was down. The whole source lost power during the final reads. There was no
violation among 617,000 successful operations.

In the second run, which `runs-0.1.0.md` reports, `check --failover` stopped with an exception after `lost-writes apply`: it parses
every lost write as one of its own keys, and most were the benchmark's. The generator that was examined counted wrong answers from the former
source's return until the lost writes were applied. It assumes that the source never changes, so it counts a rolled-back write as one;
its examples were not kept. It also measured lag for 25 s longer than `status` after the sink node was destroyed, which matches its reply timeout of 30 s.
A [third run](scale.md#faults-at-40-nodes) reached the end, and [verified](../bugs/wrong-answers.md) the cause of those answers.

## Simulation seeds 0 to 99,999

| Commit | Failed seeds |
|---|---|
| `9209c51` | 79178 (`LossWithinReportedWindow`), 88553 (`LagNeverUnderstated`) |
| `7b8a65b` | 42820, 74096, 91754: one exception in the simulation's own packet faults |
| `1fb2312` | None |

## The eight full runs at `f1b59d5`

1/20 scale, each node on its own 8-core virtual machine. All were exact, and none was valid.

| Recovery | Seed | Catch-up | ÷ cut | Roofline | Link use | Bytes per write | Per missed write | Steady lag p99 | Writes on schedule | Read p99, median and worst window |
|---|---|---|---|---|---|---|---|---|---|---|
| `default` | 1 | 192 s | 0.160 | 144 s | 75% | 26.6 | 19.6 | 0.32 s | 93.4% | 32, 799 ms |
| | 2 | **193 s** | 0.161 | 144 s | 75% | 26.6 | 19.5 | 0.40 s | 92.6% | 31, 232 ms |
| | 3 | 188 s | 0.157 | 143 s | 76% | 26.8 | 19.6 | 0.39 s | 92.3% | 32, 905 ms |
| with two nodes killed | 4 | 201 s | 0.167 | 153 s | 76% | 26.7 | 20.8 | 0.35 s | 97.5% | 31, 2,146 ms |
| `overflow` | 1 | 215 s | 0.179 | 186 s | 86% | 26.8 | 25.6 | 0.32 s | 98.5% | 29, 1,008 ms |
| | 2 | **248 s** | 0.207 | 191 s | 77% | 26.6 | 27.0 | 0.42 s | 79.3% | 38, 950 ms |
| | 3 | 205 s | 0.171 | 184 s | 90% | 27.0 | 25.5 | 0.34 s | 97.8% | 33, 2,245 ms |
| with two nodes killed | 4 | 217 s | 0.181 | 188 s | 86% | 26.9 | 26.3 | 0.33 s | 93.4% | 33, 696 ms |
