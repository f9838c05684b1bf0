# Runs before release 0.1.0

Each run names its commit. "Valid" follows the conditions of that time, which ignored what a run did not measure.

At 1/20 of the target scale, two sinks are exact again 4.3 to 4.9 minutes after a 20-minute cut at peak
load, and a write costs 27 bytes of the link per sink. **None of the full runs is valid** by the
[benchmark's conditions](../../docs/internals/benchmark.md#validity). On a quiet host they meet every condition except read p99 within 10 ms in
every window; they miss that in 2 of 165 and 3 of 154 windows. On a busy host they miss up to 30 windows, and the write limit.

## The 20-minute cut

1/20 scale: three sites of three nodes, 15,000 writes/s of `sessions` in JSON, 75,000 reads/s, 2 million keys, and
47.05 Mbit/s shared by sinks at 80 and 150 ms. Everything runs on one virtual machine with 32 AMD EPYC cores, 125 GiB and one
disk, with pinned nodes. Its host is shared, and its speed varies by a third. Each column is one run.

```sh
bin/headwater bench --profile full --seed 2 --catch-up-timeout 600s
bin/headwater bench --profile full --seed 2 --recovery overflow --catch-up-timeout 480s
```

| Recovery; commit | `default`; `bde3d4c` | `overflow`; `d5db984` |
|---|---|---|
| Catch-up; ÷ cut | **261 s**; 0.217 | **281 s**; 0.234 |
| Roofline; link use | 211 s; 81% | 210 s; 75% |
| Use of the reverse direction | 2% | 10% |
| Bytes per write; per missed write, net | 27.0; 28.6 | 27.2; 27.9 |
| Lag p99 before the cut; after the catch-up | 0.24; 0.39 s | 0.25; 0.30 s |
| Requests on schedule | 100% | 99.99% |
| Write p99 | 19.1 ms | 18.6 ms |
| Windows with read p99 within 10 ms at every site: steady | 12 of 12 | 12 of 12 |
| The same in the cut, without 13 windows that contain restarts | 120 of 120 | 107 of 107 |
| The same after the heal | **31 of 33** | **32 of 35** |
| Read p99 after the heal at the worst site: median, worst window | 6.5, **15.7 ms** | 6.7, **15.7 ms** |
| Peak memory of 7,164 MiB | 5,773 MiB | 5,956 MiB |
| Wrong answers; differing keys at the end | 0; 0 | 0; 0 |

Bytes are per sink. The roofline is the time that the catch-up's bytes need on a full link. The link has 196 bytes per write
and sink, so it could carry 110,000 writes/s, and a plain replay would need 0.157 of the cut.

![Lag and link use of the `default` run](catch-up.svg)

**The CPU limits these catch-ups, not the link.** A source node uses 3.5 of its 4 cores, and repairs get only the time that
writes leave. It therefore spends spare link bytes to save compression time, which the `overflow` run's commit did not.
Both late windows of the `default` run came after its catch-up had ended. Two `default` runs on a busier host, at `053cf5f` and `f232cea`,
took 294 and 290 s. Both had a write p99 of 28 ms, and they missed 19 and 30 of 168 windows ([journal/decisions/catch-up-cpu.md](../decisions/catch-up-cpu.md)).

Unpinned nodes on 8-core virtual machines of their own catch up sooner, but their writes stalled for seconds: at `f1b59d5`,
188 to 193 s with `default` and 205 to 248 s with `overflow`, in three runs each. With two nodes killed during the catch-up they
took 201 and 217 s ([journal/measurements/separate-machines.md](separate-machines.md)).

## Targets

Figures come from invalid runs unless the section that they come from says otherwise.

| Figure | Required | Goal | Measured, worst run | Verdict |
|---|---|---|---|---|
| Catch-up ÷ cut, `sessions`, `default` | 0.5 | 0.25 | 0.245 | Goal met |
| The same, `overflow` | 0.5 | 0.3 | 0.234 | Goal met |
| The same, `zipf`, `default` | 0.5 | 0.25 | 0.406 | Required met; goal missed |
| The same, `uniform`, `default` | | 0.5 | 0.62 | Goal missed; the link was 40% used, so the nodes limit it |
| Link bytes per write per sink | 60 | 45 | 27.2 | Goal met |
| Highest write rate ÷ peak, per unit of link | 2 | 4 | 7.0 at 1/150 scale; 1.9 at 1/20 | Goal met where the link is the limit; three nodes per site cannot serve twice the peak of 1/20 scale |
| Repair bytes per missed write, `zipf`, `overflow` | 107 | 60 | 38.0 | Goal met |
| Steady lag p99 | 2 s | 400 ms | 250 ms; 540 ms with 40 nodes | Required met; goal met only with small sites |
| Fullsync of equal sites under load | 5 s | 1 s | 0.76 s | Goal met |
| CPU per durable write, pipelined | Half of 403 µs | 150 µs | 92 µs | Goal met |
| Reads/s per core, pipelined | Twice 90,000 | 381,000 | 215,000 | Required met; goal missed |
| Catch-up with two nodes killed ÷ the fastest without | 1.2 | | 1.07 | Met |
| Link use during the catch-up | 95% | | 40 to 81% | Missed: the source nodes are short of CPU, and the slowest finishes last |
| Fullsync bytes with ten times the keys | 1.2 | | 1.01 | Met for link bytes at up to 1 million keys; [`bench key-count`](../../docs/internals/benchmark.md) measures time and CPU |
| First connection of empty sinks | Link speed | | 100% of the link | Met |
| A valid full run | Three per mode | | None | **Missed** |

## Scale

Three sites of 40 nodes are current again 3.6 minutes after a 20-minute cut at 1/5 of the target load. Sites of five
8-core nodes carry 1/8 of it, which is the target's load per node, and need 5.1 minutes.
Each node has its own virtual machine (AMD EPYC, shared hosts of varying speed), with TLS and five replicas. Each column
is one run of `sessions`, with five reads per write. **None is valid**: all missed both latency limits.
The machines' network is a tunnel in user space that takes over a core of each; the `PING` row shows its
latency, and a read needs two such round trips.

```sh
bin/headwater bench --profile full --nodes 40 --write-rate 60000 --keys 6000000 --warm-up 40s \
  --catch-up-timeout 360s --processes 24 --threads 1 --site ... --admin ... --credentials ...
# 1/8 scale: --nodes 5 --write-rate 37500 --keys 3000000 --processes 12
```

| Nodes, recovery | 3 × 40, `default` ¹ | 3 × 5, no cut | 3 × 5, `default` ² | 3 × 5, `overflow` |
|---|---|---|---|---|
| Commit | `ddd65eb` | `ddd65eb` | `c1af521` | `ddd65eb` |
| Scale; writes/s | 1/5; 60,000 | 1/40; 7,500 | 1/8; 37,500 | 1/12; 25,000 |
| Keys; link in Mbit/s | 6 million; 188 | 750,000; no cap | 3 million; 118 | 2 million; 78 |
| Cores of a source and a sink machine | 5, 4 | 5, 4 | 8, 8 | 8, 8 |
| Catch-up; ÷ cut | **218 s**; 0.181 | | **304 s**; 0.253 | **207 s**; 0.173 |
| Roofline; link use | 134 s; 62% | | 123 s; 40% | 150 s; 72% |
| Bytes per write; per missed write, net | 28.9; 16.7 | 29.1 | 27.2; 13.2 | 27.2; 19.8 |
| Steady lag p99 | 0.54 s | 0.24 s | 0.31 s | 0.35 s |
| Writes on schedule | 99.97% | 100% | 100% | 95.9% |
| Write p50, p99 in ms | 24, 161 | 14, 53 | 22, 84 | 22, 11,340 |
| Source read p99 of the median and worst window in ms | 74, 222 | 28, 54 | 37, 130 | 53, 496 |
| Steady `PING` p50, p99 in ms | 7, 29 | 4, 14 | 6, 18 | 3, 12 |
| Cores that a source node uses: steady, catch-up | 1.77, 2.05 | 1.61 | 3.6, 4.3 | 3.0, 3.8 |
| The same at a sink | 1.35, 1.50 | 1.24 | 2.6, 3.3 | 2.5, 3.6 |
| Peak memory; `node.memory` in GiB | 6.9; 10 | 4.2; 10 | 16.1; 20 | 14.1; 20 |

¹ The machine of one of the 24 generators was lost 188 s after the heal. Request figures and the final
comparison cover the other 23, and bytes per write are corrected for the missing one's writes.
`verify` found no difference in any partition.

² 32 partitions. All nodes are pinned, with `request_cpus = [0, 1]` and
`worker_cpus = [2, 3, 4, 5, 6, 7]`.

No answer was wrong, and the final comparisons were exact. CPU figures are medians over the nodes.

| Target | Result |
|---|---|
| From 5 to 40 nodes, throughput per core stays within 80% | Met: 91%, from the CPU use at equal load per node in the first two columns |
| Bytes per write stay within 115% | Met: 99% |
| Five nodes with 8 cores carry 1/8 of the target load | Met with pinning and `default` recovery; `overflow` was not run at that load. The slowest of 63 million writes took 0.73 s. |
| Catch-up ÷ cut within 0.5, with a goal of 0.25 | The goal is missed at 1/8 scale, by 4 s. |
| 99% of writes on schedule | Missed only in the `overflow` run, whose unpinned partition threads waited for a core |
| Link use of 95% in the catch-up | **Missed.** With 40 nodes the link is about full for 125 s; the last partitions of one sink then take 90 s more. At 1/8 scale it is half used for 190 s, and the slowest source node takes the rest: its link compression shares with compaction the CPU time that writes leave. |

### Write rate of one site

One site of the same five 8-core machines, **without sinks**, at `c1af521`. Each row is one run of 50 s with 240,000 keys, eight
generators and 5 reads per 3 writes, the source's share. The p99 is the worst generator's. No higher rate was tried.

```sh
bin/headwater bench --sites 1 --nodes 5 --mode steady --write-rate 50000 --read-rate 83333 --keys 240000 \
  --players 30000 --warm-up 30s --steady 40s --processes 8 --threads 1 --site ... --admin ... --credentials ...
```

| Writes/s | Threads | Writes on schedule | Write p50, p99 in ms | Reads on schedule |
|---|---|---|---|---|
| 37,500 | Unpinned | 98.9% | 32, 1,130 | 100% |
| 50,000 | Unpinned | 99.3% | 38, 934 | 94.7% |
| 50,000 | Pinned as above | 100% | 25, 258 | 100% |
| 62,500 | Pinned as above | 99.96% | 36, 725 | 92.8% |

All late reads were those of one generator; the cause is unknown.

### Faults at 40 nodes

One run of the [promise check](../../docs/internals/testing.md#against-running-sites) on three sites of 40 nodes, at `00252f7`, found no
violation among 785,000 successful operations. At the end every replica held the source's values, and `verify` found no difference.

```sh
bin/headwater check --failover --rate 1000 --duration 340s --recovery-timeout 3m --site ... --admin ... --credentials ...
```

Each node had a virtual machine with 2 cores, TLS, `node.memory = "4GiB"` and a queue of 8 MiB. The round trips were 80 and 150 ms.
The load was light: beside the check, `bench` sent 3,000 writes/s and 3,000 reads/s to 204,000 keys. Times from `status` are exact to about 2 s.

| Fault, in this order | Recovery |
|---|---|
| Power loss of 19 source nodes for 10 s | 128 of 256 partitions had no majority. All served 17 s after the restart, and streamed after 24 s. |
| A sink machine is destroyed 6 s into the fullsync after a 30 s cut, and replaced by an empty one | The other 39 nodes finished the fullsync, of 80,000 incompressible keys at 40 Mbit/s, 46 s after the heal. The replacement was current 18 s after its start. |
| Power loss of the whole source for 20 s | `promote` took 1.4 s; the loss window began 0.7 s before the power loss did. The former source rejoined 37 s after its restart. |
| Failback | 532 of 559 lost writes were applied; the others had conflicts. `switchover` took 1.9 s. |

## Sizing

For the target of 300,000 writes/s, 1.5 million reads/s, 2 billion keys and 6 TB in sites of 40 nodes. A node then
applies 37,500 writes/s and stores 250 million keys, 83 times as many as in the 1/8-scale run. **The last column is an
extrapolation**: that run had all data in memory, and no compaction of a store of that size.

| Resource | Measured | Estimate for the target |
|---|---|---|
| Cores per node | At the target's load per node, a pinned source node uses 3.6 of 8 cores, and 4.3 in a catch-up, which is then short of CPU. It uses 1.8 at 7,500 writes/s. | 16, pinned |
| `node.memory` | 16.1 of 20 GiB with 3 million keys; the budget sizes the caches | 64 GiB or more |
| Disk per node | 1.6 to 2.1 KB per key in steady state, log included. A cut of 20 minutes at 37,500 writes/s adds 8 to 9 GiB at the source, 7 of them the queue. Peaks: 16.5 GiB at the source, and 11.4 at a sink, 2.5 times its steady size. | 1.5 TB of NVMe: twice a node's 750 GB of values |
| Link | 27 to 29 bytes per write and sink; 20 to 35 per missed write, gross | 140 Mbit/s for live writes to two sinks. On 1 Gbit/s a 20-minute cut needs 2 to 3.5 minutes of transfer, and 3.5 to 5 minutes if the nodes keep up as above. |

## Other workloads

Single runs of the quick profile (1/20 scale, 500,000 keys, a 120 s cut) on one machine with pinned nodes.
The first is of `792f293`, and the others of `207bb1d`.

| Options | Catch-up ÷ cut | Catch-up | Roofline | Link use | Bytes per write | Per missed write, net | Worst read p99 |
|---|---|---|---|---|---|---|---|
| `--recovery overflow`, **valid** | 0.238 | 29 s | 24 s | 84% | 26.9 | 32.7 | 6.9 ms |
| `--workload zipf` | 0.406 | 49 s | 27 s | 56% | 26.5 | 33.9 | **447 ms** |
| `--workload zipf --recovery overflow`, **valid** | 0.286 | 34 s | 28 s | 82% | 27.1 | 38.0 | 7.4 ms |

The second run failed only the read limit, in two windows of the cut in which the generator paused for an unknown reason.
Its worst window after the heal had 9.1 ms.

The following runs of that profile were made at `f1b59d5` with each node on its own 8-core virtual machine, with one generator and
`--read-rate 15000`. All were correct, and all missed the read latency limit; all but `incompressible` missed the write limit too.

| Options | Catch-up ÷ cut | Catch-up | Roofline | Link use | Bytes per write | Per missed write, net |
|---|---|---|---|---|---|---|
| `--workload uniform --keys 2000000 --cut 30s` | 0.62 | 19 s | 7 s | 40% | 26.6 | 31.9 |
| `--value-format binary` ¹ | 0.206 | 25 s | 21 s | 85% | 32.7 | 27.6 |
| `--value-format text` ¹ | 0.203 | 24 s | 21 s | 86% | 30.2 | 28.3 |
| `replication.catch_up = "replay"` | 0.300 | 36 s | 21 s | 58% | 26.3 | 26.5 |
| `--value-format incompressible --write-rate 1000 --link-mbps 47.05 --keys 200000 --cut 60s` ² | 2.31 | 139 s | 136 s | 98% | 2,021 | 1,988 |

¹ An earlier commit, with a quarter of the default queue bound. ² Nodes with 4 cores, and 5,000 reads/s.

| Scenario | Result |
|---|---|
| Overload: `incompressible` at 2,000 writes/s, 137% of the link, for 150 s ² | The link stays full and all writes are on schedule. The 100 MB queue overflows, fullsync takes over, and lag reaches 79 s. The sinks converge when the load stops. |
| `--mode search --write-rate 2000` (6.27 Mbit/s) ¹ | 14,000 writes/s sustained, with the link 94% used; the roofline is 14,880 |
| `--mode search --read-rate 0` (47.05 Mbit/s), sinks with 4 cores ¹ | 28,125 writes/s sustained, with the link 25% used; at 30,000 writes fall behind the schedule |
| The same differences among 100,000 and 1,000,000 keys: `--recovery overflow --no-restarts --write-rate 3000 --cut 60s` | 11.4 and 11.5 MB to the sinks, in 12.7 and 12.5 s |
| First connection of two empty sinks, 500,000 keys, under 15,000 writes/s ¹ | About 76 s and 440 MB on 47.05 Mbit/s |

## Bounded memory and power loss

With `node.memory = "1GiB"` and 4 cores, a cut of 18 minutes took 5.3 million incompressible writes, about 10.6 GB or ten times
a node's memory (`--value-format incompressible --workload uniform --keys 600000 --write-rate 5000 --cut 1080s --link-mbps 800`).
Through the cut and the 306 s catch-up, resident memory peaked at 873 MiB at the source and 705 MiB at the sinks, and the queue at
0.4 of its 1 GiB. The final comparison was exact. The nodes were overloaded: 75% of the writes were on schedule.

`bin/headwater check --site ... --rate 5000 --duration 330s` recorded 3.6 million successful operations while the virtual machines lost
power and their unsynced writes: one source node four times, the whole source five times, and a whole sink twice. No acknowledged
write was lost, and no promise was violated.

## One node

Three nodes with 8 cores each and pinned threads serve twice their share of the peak within both latency limits. A durable
write takes under a quarter of the CPU of Kvrocks or etcd. After a SIGKILL at peak, writes resume well within 2 s, and the node
is ready again after 7 s, or up to 13 s on a busy host.
[Another entry](node-runs-0.1.0.md) has these runs, and those with five replicas, a rolling restart,
data ten times the memory, a hot key and overload.

## Beside Valkey and MongoDB

1/300 scale: 1,000 writes/s of `sessions` in JSON, 100,000 keys, 500 concurrent players, no reads, one
node per site, two sinks and a 60 s cut. The user's link at this scale is 3.137 Mbit/s. Neither peer
sustains the load on it, so the cut was also run on 47.05 Mbit/s, 15 times as much.

| | Headwater (`cb49701`) | Baseline (`4954e25`) | Valkey 9.1.0 | MongoDB 8.3.7, whole documents | MongoDB, client sends changed fields |
|---|---|---|---|---|---|
| Link bytes per write per sink | **27.7** (15.8 with the relay) | 27.7 | 2,028 | 1,081 | 385 |
| Highest writes/s with lag within 2 s, 3.137 Mbit/s | **7,500** | 7,000 | 90 | 140 | 350 |
| The same per Mbit/s | 2,390 | 2,230 | 29 | 45 | 112 |
| Catch-up, 3.137 Mbit/s | **8.8 s** | 11.3 s | falls behind without a cut | falls behind without a cut | falls behind without a cut |
| Catch-up after backlog overflow, 3.137 Mbit/s | **10.9 s** | 10 to 15 s | the same | the same | the same |
| Catch-up, 47.05 Mbit/s | **2.1 s** | 2.8 s | 137 s | 9.1 s | 4.0 s |
| Catch-up after backlog overflow, 47.05 Mbit/s | **2.2 s** | 2.7 s | 203 s (full resync) | 54 s (manual initial sync) | not run |

**Method.** All systems ran behind the same link emulator with the same workload generator.

```sh
bin/headwater bench --nodes 1 --write-rate 1000 --read-rate 0 --keys 100000 --cut 60s --warm-up 10s \
  --steady 30s --settle 10s --node-memory 1GiB --set node.cores=2 --set cluster.partition_count=8
# add --link-mbps 47.05, --recovery overflow --no-restarts, or --mode search with --steady 20s
```

The peers, from conda-forge, had one primary and two replicas. A driver that is not in the repository
wrote to them at a fixed rate and read lag from a marker key; a 20 s step was sustained if lag stayed
below 2 s and grew by less than 300 ms. Valkey had no persistence and a 512 MB backlog, or 6 MB for
the overflow. MongoDB used zstd on the wire, `w: 1` and no chaining, and both replicas had the 80 ms
round trip; the other systems had 80 and 150 ms. Its smallest oplog does not overflow in this cut, so
its replicas were emptied and restarted instead. [journal/measurements/peers.md](peers.md) lists the peers' runs.

**Limits.**

- Every figure is a single run on a busy 32-core AMD EPYC virtual machine. The peers had 16 cores at a
  load average of 25 to 170. Headwater and the baseline ran at 35 to 50, with their data directories in
  memory. Load can lengthen times and lower rates; it hardly changes bytes. The peers' links were full at
  their first failing rates.
- The runs had no reads, so they are incomplete. In the baseline's rate search, one node's resident memory peaked
  at 1.04 GiB against a budget of 1 GiB. Its overflow run at 3.137 Mbit/s was interrupted in the final
  comparison, so that time comes from its progress lines.
- MongoDB compresses better in larger batches: 438 bytes per whole document when it lags. At a larger
  scale its rate per Mbit/s is therefore higher than shown.
- A full resync costs in proportion to the data, so 100,000 keys flatter both peers after an overflow.
- At 47.05 Mbit/s Headwater used about a quarter of the link during its catch-up.
