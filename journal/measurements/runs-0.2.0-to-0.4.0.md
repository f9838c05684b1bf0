# Runs from release 0.2.0 until before 0.4.0

The manual's performance pages held these figures and methods before release 0.4.0. Their targets are those of their time.
[Performance](../../docs/reference/performance.md) has the current ones.

## Link and catch-up

The target is 300,000 writes/s, 1.5 million reads/s, 2 billion keys and 6 TB in sites of 40 nodes, with two sinks on one
1 Gbit/s link. No run has that size. [`full`](../../docs/internals/benchmark.md#a-run) has 1/20 of the load on 3 × 3 nodes, with 2 million keys in memory.
`slice` has one node of 40 at each site: 50 million keys, and a fifth of their size as memory.

Unless a note says otherwise, runs use one virtual machine with 32 AMD EPYC cores on a shared host. They are single runs unless a row gives a range.
The column *0.2.0* is from release 0.2.0, before the [cost of later fixes](cost-of-fixes.md).

Link bytes are per sink. At 196 bytes per write, the target's load fills its link.

| Figure | `bin/headwater bench` options | Required; goal | 0.1.0 | 0.2.0 |
|---|---|---|---|---|
| Catch-up after a 20-minute cut, `full` ¹ | `--profile full` | 240; 150 s | 261 to 294 s, pinned | 140 s |
| The same after an overflow and restarts ¹ | add `--recovery overflow` | 240; 150 s | 281 s, pinned | 139 s |
| The same without an overflow, with a source node and a sink node down ¹ ⁴ | | 1.2 times as long | Not measured | **235 s: 1.7 times** |
| Catch-up after a 20-minute cut, `slice` ¹ ⁴ | `--profile slice` | 240; 150 s | Not measured | **239 s** |
| The same after an overflow and a restart ¹ ⁴ | add `--recovery overflow` | 240; 150 s | 252 s | **Over 330 s** |
| The same during a `tree rebuild`, on less busy hosts ¹ ⁴ | also add `--rebuild` | | Not measured | 182 s |
| Catch-up ÷ cut, Zipf writes, 120 s cut ¹ | `--workload zipf` | 0.25; 0.15 | 0.41 | 0.146 |
| The same, uniform writes, 30 s cut ¹ ⁴ | `--workload uniform --keys 2000000 --cut 30s` | 0.4; 0.25 | 0.62 | **1.8** |
| Catch-up time; source CPU with 125 times the keys | `key-count` | 1.5 and 2.5 times | 11.1; 12.2 | 1.26; 1.15 |
| CPU per write, nine nodes ³ | `--mode cpu` | 0.65; 0.45 of 0.1.0 | 624 to 703 µs | 365 to 423 µs: 0.57 |
| CPU per unpipelined read at a sink ³ | the same | 0.6; 0.35 of 0.1.0 | 66 to 78 µs | 36 to 42 µs: 0.50 |
| Read p99 of the worst window; write p99, steady ³ | the same | 10; 25 ms | 4.1 to 22; 8.4 to 37 ms | 5.7 to 6.6; 10 to 12 ms |
| Read p99 at the source, shared connections | `--shared-connections` | 25; 10 ms | 25 ms | 10.3 ms, in one steady run |
| Steady lag p99 ¹ | `--profile full` | 2 s; 300 ms | 180 to 310 ms | 290 and 390 ms; **up to 16 s** in other runs |
| Link bytes per write ¹ | `--profile full` | 27 | 27 | **27.5** |
| The same, maps in a new order ¹ ² | `--value-format unordered` | 65; 48 | 91 | 31 |
| The same with a UUID, three doubles and an HMAC ¹ ² | `--value-format noisy` | 125; 95 | 160 | 76 |
| The same, compressed by the client ¹ | `--value-format deflated` | none; 100 | Not measured | 26 |
| Link bytes per missed write, new writes included; after an overflow ¹ | `--profile full` | | 23 to 28; 31 to 32 | 22; 22 |

¹ For 0.2.0, each node had its own virtual machine with 6 or 8 cores, on shared hosts. The two `full` runs used 97% of the link; in their worst windows,
read p99 was 465 and 369 ms, and the echo probe's 38 and 3.7 ms. [Two small changes](catch-up-runs.md#not-covered) to the catch-up are newer than these runs.
² The figure for 0.1.0 is from the codec alone.
³ Three alternating runs each at the `full` load, with `--keys 120000 --warm-up 40s --steady 20s`, all in memory. Ratios are of medians. The host
was busy during 0.1.0's worst run.
⁴ Limited by CPU time, not by the link. A `slice` source uses 5.6 of its 8 cores in a catch-up. The hypervisor withheld 0.7 cores from the worst machine in the run of 182 s,
1.6 in that of 239 s, and 2 to 4 in the others. On one machine with 32 cores, an earlier build took 167 s for `slice` after an overflow.

No answer was wrong in any run that reached its report, but **no 20-minute run is [valid](../../docs/internals/benchmark.md#validity)**: each missed a latency limit.
The journal has [every run on separate machines](catch-up-runs.md), and the runs of 0.1.0 [at the target's key count](../decisions/benchmark-slice.md), and
[before its release](runs-0.1.0.md), which include three sites of 40 machines.

## Requests and nodes

| Figure | Required; goal | Measured | Verdict |
|---|---|---|---|
| CPU per write with five replicas, relative to release 0.3.0: cached; evicted | 0.6; 0.4 | 0.64; 0.62 | **Missed** |
| CPU per unpipelined read at a sink, relative to release 0.1.0 | 0.6; 0.35 | 0.50 | Met; the goal is missed |
| [Valid](../../docs/internals/benchmark.md#validity) quick runs in each recovery mode | 3 of 3 | 2 of 3 | **Missed**, by 0.1 and 0.3 ms in one window each |
| Highest load with a valid quick run | 2; 3 times `full` | 1 | **Missed**, in the catch-up |
| Read p99 with `--shared-connections`, one site | 25; 10 ms | 7.2 to 8.6 ms | Met in steady load |
| Write p50 with spare CPUs, one run each | 3; 2 ms | 2.8 ms without reads; 3.3 ms with reads, sinks and a cut | Met only without reads |

These runs had nine nodes, or the three of one site, with default settings on one idle virtual machine with 32 AMD EPYC cores, on a shared host.
The load is that of `full`: 15,000 writes/s and 75,000 reads/s. The data fitted in memory, and no answer was wrong.
56 GiB of the machine's memory were written once beforehand. On a new virtual machine, the first access to each page otherwise
[stalls all processes](../decisions/catch-up-latency.md).

## CPU per write

```sh
taskset -c 0-11 bin/headwater bench --mode steady --sites 1 --nodes 5 --set cluster.partition_count=32 --read-rate 0 \
  --warm-up 35s --steady 18s --write-rate 37500 --keys 160000 --players 20000 --node-memory 4GiB --set node.cores=16
```

| µs per write, three alternating runs | Release 0.3.0 | `17ced8e7` |
|---|---|---|
| Cached, as above; the [floor](../decisions/one-worker.md) is 59 | 242, 220, 216 | 156, 138, 140 |
| Evicted: 5,000 uniform writes/s on 300,000 keys, three cores, `768MiB` and `--limit-page-cache` | 1,723, 1,505, 1,617 | 995, 1,001, 935 |

The host was busy during the first pair. Three nodes with 256 partitions take 1.3 times the CPU time of 24.

## Data beyond memory

Nodes had 768 MiB, the page cache included. The [journal](../decisions/store-cost.md) has the methods.

| Figure | Measured |
|---|---|
| CPU per uniform write for five replicas, relative to release 0.3.0 | 0.55 and 0.54; the goal of 0.4 is missed |
| An hour at 5,000 writes/s, with 7.7 times the memory in values | No write stall. The host was overloaded, so the run missed both latency limits. |
| `tree rebuild` of 1 million keys under load, three runs on an idle machine | 16 to 19 s, with read p99 at most 6.4 ms. **Extrapolated** to 250 million keys: 1.1 to 1.3 hours. |

## Latency through a cut

`bin/headwater bench [--recovery overflow]` has 500,000 keys and a cut of 120 s. The build is `371f99a4` with the change of `f24c7522`.

| Recovery | Verdict | Read p99 of the worst window, ms | Echo probe's p99 then, ms | Write p99 of the worst phase, ms | Catch-up, s | CPU in the cut, s |
|---|---|---|---|---|---|---|
| `default` | Valid | 8.4 | 5.0 | 15 | 18.2 | 588 |
| | **Invalid** | **10.1** | 4.6 | 17 | 17.7 | 647 |
| | Valid | 9.3 | 4.7 | 17 | 17.2 | 612 |
| `overflow` | Valid | 9.7 | 5.1 | 18 | 20.1 | 718 |
| | **Invalid** | **10.3** | 6.1 | 17 | 17.2 | 694 |
| | Valid | 9.5 | 6.1 | 17 | 17.9 | 706 |
| `overflow`, release 0.1.0 | Incomplete: it has no queue metric | 8.8 | 2.7 | 24 | 23.2 | 1,166 |

- Both late windows are the first after the heal, at the source, while all nodes compile the repair code. Read p99 is about 5 ms in the cut.
- With `overflow`, each source node is killed once. It was ready after 5.4 to 8.1 s. Read p99 in those exempt windows was 6 to 15 ms.
- **Twice the load** (`--write-rate 30000`, one run of `17ced8e7`) is within the limits during the cut: reads 6 ms, writes 11 ms.
  The catch-up has 56 and 85 ms. No load in between was measured.

Pinned threads, rolling restarts, a hot key and overload were last measured [before release 0.1.0](node-runs-0.1.0.md).

## Cold start

`scripts/measure-cold-start DIR NODES PORT node.cores=4` gives each node 7,500 writes/s and 12,500 reads/s as soon as it is ready. Cells are the read p99 of
the first 10 s, in ms, one figure per run. A warm node has 2 to 5 ms. The required figure is 50 ms, and the goal 10.

| `node.warm_up` | Ready after, s | After a start: one node; three nodes | After a switchover, one node |
|---|--:|---|---|
| `0s` | 4 to 6 | 107, 121, 146; 323, 353 | 25, 31, 50 |
| `10s` | 18 to 19 | 7.3, 9.3, 14.5; 9.6, 15.0 | 5.2, 5.4, 7.6 |

A site that gets its load before it is ready has the latency of the first row.

## Beside other stores

`scripts/compare-peers headwater|valkey|kvrocks|etcd` runs the game workload on 100,000 cached keys with closed-loop clients,
and checks every read. Each store has one primary and two copies, and syncs a write on a majority; Valkey and Kvrocks wait for
that once per pipeline. Headwater has one partition and `node.cores = 4`. Only its reads are linearizable.

Cells are CPU µs per request of all three processes, over 6 s after a warm-up of 12 s. Each is the median and range of three
8-core virtual machines of different speeds, each of which ran all four stores.

| Connections × pipeline depth | Write, 64 × 16 | Write, 64 × 1 | Read, 16 × 32 | Read, 64 × 1 |
|---|---|---|---|---|
| Headwater | 91 (62 to 132) | 147 (105 to 217) | 7.8 (6.0 to 12) | 45 (31 to 73) |
| Kvrocks 2.14.0 | 419 (261 to 532) | 525 (435 to 664) | 18 (12 to 18) | 28 and 41, on two machines |
| etcd 3.4.16 | 417 (304 to 446) | 698 (418 to 749) | 442 (311 to 592) | 438 (420 to 582) |
| Valkey 9.1.0, in memory | 57 (40 to 60) | 204 (112 to 210) | 4.5 (3.5 to 4.7) | 22 (19 to 23) |

Headwater needs about a quarter of the disk-backed stores' CPU per write. An unpipelined read costs a tenth more than in
Kvrocks on the same machine, and about twice as much as in Valkey.

## Outages and replica transfers

Five nodes hold five replicas of 32 partitions, with TLS and without a sink. Each has its own virtual machine with 8 AMD EPYC cores,
of which other guests took up to half. A cgroup limits each node to 6 GiB with its page cache, and its store has 9 to 14 GB.
One partition also holds 5.1 GB of values that the load never uses. Every node applies the target's 37,500 writes/s, but serves
**a third of its reads**: with all of them, these machines were saturated without any fault.

```sh
bin/headwater bench --mode steady --sites 1 --nodes 5 --site site-a=HOSTS --admin HOSTS --credentials writer.toml \
  --admin-credentials admin.toml --keys 3000000 --players 150000 --write-rate 37500 --read-rate 62500 --steady 600s
```

| One node | Commit | Result of one run |
|---|---|---|
| Is killed, and started 10 minutes later (`--keys 1500000`) | `e70e1ce` | Current after **189 s** (required 300, goal 120), from the log alone |
| Returns with a store from before the retained log | `e70e1ce` | Its replica of 5.4 GB is updated with 94 MB. The other 31 had changed too much and are copied. 63 s in all. |
| Returns with an empty disk | `e70e1ce` | 9.9 GB in 102 s; at most 170 MB/s |
| Lacks the large replica | `aac880b` | 5.6 GB in 106 s, **53 MB/s** |
| The same at a fifth of the load | `aac880b` | 65 s, 87 MB/s |
| The same without load | `e70e1ce`, `aac880b` | 38 and 50 s; in the first, 225 MB/s after the slow start |

The disks write 1.6 to 3.0 GB/s, and one TCP stream between idle machines carries 261 MB/s. No run had a wrong answer.

- **A read p99 of 10 ms is not shown.** Per 10 s, it was 47 to 270 ms without the transfer and 57 to 212 ms during it.
  At a fifth of the load, it was 58 to 149 ms and 37 to 108 ms.
- In the two minutes after the 10-minute outage ended, writes took up to 9 s and some requests failed. The host was busiest then;
  the cause was not isolated.
- **Replacing a node of 750 GB** copies about 280 GB of files. Extrapolated, that takes 48 minutes at the 97 MB/s above, and 9 minutes at
  500 MB/s, the rate of [one disk without a network](../decisions/replica-transfer.md#results).
- Transfers have since become faster. On one machine with 4,000 writes/s and 20,000 reads/s, `scripts/measure-replacement DIR 4.5` refills 3 GB in 11 to 13 s, the node's start included,
  at over 300 MB/s after the first 5 s. Read p99 was at most 18 ms, and write p99 68 ms.
- In the simulation, a transfer of 900 s at the target's write rate is installed once (`LogRetentionTest`).

### Power loss

At `4bd8aed`, [`check --rate 4000 --duration 420s`](../../docs/internals/testing.md#against-running-sites) ran against five source and three sink nodes on separate virtual machines.
Power losses discarded their unsynced writes: four of the whole source, two of the whole sink, and four of single nodes. It found no lost write and no other
violation in 2.7 million successful operations.

### A killed or hung node

`scripts/measure-node-failure DIR` loads three nodes with 256 partitions. In three runs, the longest stall was 0.18 to 0.22 s after a kill and 0.57 to 0.62 s after a pause. In a later one, it was at most 0.34 s when the node returned.
With a [slow node](../../docs/operating/nodes.md#slow-node), `scripts/measure-slow-node` shows the site's p99 back at its former level within 10 to 20 s, on cached data.
With a hung sink node and a round trip of 150 ms, lag peaks at 1.2 to 1.6 s in 60 simulated seeds; `scripts/measure-hung-node DIR 2000` measures it with processes.

## Overload

`TMPDIR=/dev/shm scripts/measure-overload SECONDS CONNECTIONS DEPTH VALUE_BYTES` saturates one node, and prints its memory and latency.

- **Pipelines get backpressure.** Each event loop admits 8 MiB of unfinished requests, shared equally among its
  connections, and leaves the rest in their sockets. Each connection advances at the same rate.
  A write that its client has timed out may still take effect.
- **A client with one small request in flight is admitted at once.** Its write waits for the admitted ones.
- **A stalled partition refuses new writes.** Once it has completed no write for 2 s, further writes are held for 2 s
  and then get `TRYAGAIN`. A longer `clients.hold_timeout` extends both times.
- **A connection that gets no reply times out.** After 37 to 67 s by default, its writes get `ERR unknown outcome` and its reads `ERR timeout`.
  That includes a blocking pop or a scan whose partition is stalled, and a script without keys that has not started.
  `PUBLISH` and `FLUSHALL` wait for their connection's timed-out commands, and get `ERR timeout` if those do not end.

The [journal](../decisions/client-overload.md) shows where the memory goes.
