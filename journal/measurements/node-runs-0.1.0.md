# Node runs before release 0.1.0

The store and the threads of these builds differ from the current ones.

| Target | Measured | Verdict |
|---|---|---|
| Twice the peak, three replicas: read p99 10 ms, write p99 25 ms | 4.7 ms; 11 ms | Met with pinned threads; otherwise in two of three runs |
| The peak with five replicas on 5 cores, same limits | 5.7 ms; 14 ms | Met, also without pinned threads |
| Half the CPU per write of the best disk-backed store | 0.23 | Met |
| Twice its pipelined reads per core | 2.4 | Met |
| After SIGKILL, writes within 2 s | 0.2 to 0.3 s | Met |
| After SIGKILL, sink lag within 2 s after 5 s | Lag peaked at 1.7 s | Met |
| Other partitions keep their p99 meanwhile | Reads 6.0 to 10.6 ms; up to 124 ms on a busy host | Met in two of three runs; **missed** in all three on a busy host |
| A rolling restart loses no request | None lost; the slowest write took 115 ms | Met |
| A node is ready within 10 s of a restart | 7.4 to 9.7 s after SIGTERM; 7.1 s after SIGKILL | Met; **missed** on a busy host, at up to 12.7 s, and on four CPUs, at up to 14.6 s |
| Read p99 10 ms during a rebuild and a fullsync, data ten times the memory | 11.3 ms, with one replica | **Missed** in 4 of 20 windows, and by more on a busy host |
| A key with 5% of the traffic stalls no other | No change in p99 | Met |
| Overload keeps memory bounded | A plateau of 830 of 1,024 MiB | Met for 19 minutes, with one replica |

All runs used one otherwise idle virtual machine with 32 AMD EPYC cores and one disk, on a shared host whose speed
varies. Each section names its commit. Read p99 is that of the worst 10 s window, and write p99 that of the run.
The [journal](node-throughput.md) compares them with earlier commits.

## Throughput

Each node of the [benchmark](../../docs/internals/benchmark.md) has N cores of its own, and the data fits in memory. `--source-cpus N` also
[pins its threads](../../docs/reference/configuration.md#node); `scripts/bench-pinned N` keeps the default thread placement.

```sh
site="--sites 1 --mode steady --warm-up 15s --node-memory 8GiB"
load="--keys 150000 --players 15000 --steady 29s"
bin/headwater bench --source-cpus 8 --set node.cores=8 $site $load --write-rate 45000 --threads 7
bin/headwater bench --source-cpus 5 --set node.cores=5 $site $load --write-rate 37500 --threads 6 --nodes 5
scripts/bench-pinned 8 $site $load --write-rate 45000 --threads 7
scripts/bench-pinned 5 $site $load --write-rate 37500 --threads 6 --nodes 5
```

| Replicas, cores per node | Writes/s and reads/s per node | Threads | Read p99 of three runs at `c1af521` | Write p99 | Cores used |
|---|---|---|---|---|---|
| 3, 8 | 15,000 and 75,000 | Pinned | 4.7, 3.5, 3.5 ms | 11, 9.2, 9.6 ms | 3.3 to 3.8 |
| | | Default | **12.9**, 4.5, 4.4 ms | 13, 9.5, 9.9 ms | 3.9 to 4.3 |
| 5, 5 | 7,500 and 37,500 | Pinned | 5.7, 3.4, 3.3 ms | 14, 9.6, 9.5 ms | 2.7 to 3.0 |
| | | Default | 9.8, 5.7, 5.2 ms | 16, 11, 11 ms | 2.9 to 3.1 |

Every request was on schedule and every answer was right. Resident memory peaked at 4.0 GiB. Five nodes get 5 cores each
because the machine does not have 40. These runs have no sink, so they omit the CPU of the link's encoder.

## A crash or a restart at peak

```sh
load="--keys 200000 --players 20000 --write-rate 22500 --settle 3s"
bin/headwater bench --source-cpus 8 --set node.cores=8 $site $load --fault kill --steady 20s
scripts/bench-pinned 8 $site $load --fault restart --steady 10s
```

| Three runs each | SIGKILL, pinned threads, `f99dc05` | Rolling restart, default placement, `1bd170a` |
|---|---|---|
| Read p99 before the signal, worst node | **38**, 5.3, 5.2 ms | 3.7, 4.3, 8.1 ms |
| Slowest write, retries included | 175, 213, 184 ms | 115, 96, 92 ms |
| Attempts with an unknown outcome | 3,900 to 4,300 | 0 |
| From the signal until the node is ready | 7.1, 7.1, 6.8 s | 7.4 to 9.7 s |
| Read p99, worst surviving node | 9.9, 6.0, **10.6** ms | **23, 19, 17 ms** |
| Write p99, worst surviving node and window | 17, 12, 19 ms | **26**, 21, 23 ms |

- Three more SIGKILL runs had a busy host, with a read p99 of 9 to 11 ms before the signal. The node was ready after
  10.5 to 12.7 s, and the other nodes' read p99 reached 34 to 124 ms when it returned.
- The process starts in about 4 s. It then applies its log and the writes that it missed, and only then reports ready and
  accepts leadership. Under load its partitions return over the next 40 s.
- A graceful stop takes 2 to 4 s. The rolling restart stops each node as soon as the previous one is ready, so a JVM
  that has served almost no requests takes over partitions. The [journal](../decisions/node-failure.md) has every run.
- A machine that loses power closes no connection, so its failover takes the election timeout of about 1 s.
- A restart replays the writes that the node missed and, after a crash, its unflushed ones: about 600,000, and at most
  1.2 million while flushes keep up. Where
  their previous records must come from the disk, that takes longer than shown.
- With a sink (`13731d0`, `--sites 2 --read-rate 45000`, not pinned), lag peaked at 1.7 s after the SIGKILL.

## Data larger than memory

One source node with one sink holds 5.2 million keys: 13.5 GB, or 6.1 GiB compressed on disk. A cgroup limits it to 1.25 GiB,
page cache included, and `node.memory` is 1 GiB. It takes 7,500 writes/s and 37,500 reads/s. After a cut that
overflows the queue, a fullsync and a `tree rebuild` start together.

```sh
echo 1280M > $CGROUP/memory.max   # an empty cgroup; memory.limit_in_bytes with cgroup v1
scripts/bench-uncached $CGROUP data 5200000 --steady 20s --cut 20s --settle 5s --catch-up-timeout 240s
# without the throttle, put first: --set storage.background_min_bytes_per_second=1GiB
```

The preload takes 7 minutes, and each run 5. Raise the limit once the load has stopped, or the final comparison is slow.

| One run at `207bb1d` | |
|---|---|
| Read p99 before the heal | 7.1 to **10.6 ms** |
| With fullsync and rebuild | **11.3 ms** |
| With the rebuild alone | 6.8 to **11.1 ms** |
| Write p99 | 19 ms |
| Catch-up; rebuild | 10.1 s; 149 s |

The result follows the host's load. In a shorter run on a busier host, the worst window had 52 ms. The earlier commit `f99dc05`
had 7.6 to 14.3 ms on a quiet host, with a peak resident memory of 749 MiB, and 864 ms on a busy one
([journal](../decisions/read-path.md#the-size-of-the-read-pool)). The background throttle makes little
difference here, because a rebuild uses one thread. In one run each at `0f5a1f3`, read p99 with fullsync and rebuild was 7.3 ms
with the throttle and 7.6 ms without. The latter run, on a busier host, had one later window of 51 ms.

- **Disk.** It delivers 43,000 random 4 KiB reads/s to `fio`. The load needs 21,000 reads/s, and 25,000 with the background work.
- **Rebuild rate.** 35,000 keys/s, or 91 MB/s. Extrapolated to 6 TB on 40 nodes, a rebuild takes 83 minutes with three
  replicas and 2.3 hours with five; at the throttle's minimum, 12 and 20 hours.
- **Limits.** The node applies no other leader's writes, and is not pinned; it used about 8 cores. The throttle does not cover
  compaction: behind the backlog of a bulk load, the disk served 30,000 reads/s and read p99 reached 967 ms.

## A hot key

`scripts/bench-pinned 8 $site --keys 300000 --players 30000 --write-rate 22500 --hot-key 5` sends 5% of all reads
and writes to one 3 KB value. At `13731d0`, read p99 was 3.5 ms and write p99 6.3 ms, against 3.2 to 3.9 and 6.1 to 16 ms without it.

## Overload

`TMPDIR=/dev/shm scripts/measure-overload SECONDS CONNECTIONS DEPTH VALUE_BYTES` saturates one node with
`node.memory = "1GiB"`: half `SET`s and half `GET`s of incompressible values. Two more clients keep one request in flight each.
These single runs had idle priority on a saturated machine, so the node often had less than one core.

| Arguments | Replies/s | Peak resident memory | `TRYAGAIN` or `CLUSTERDOWN` |
|---|---|---|---|
| `1160 1500 64 3000`, at `3cc9387` | 1,500 | 730 MiB until 300 s; 811 to 830 MiB in each 100 s from 500 s on | 2% |
| `90 8000 1 50000`, at `515b292` | About 300 | 781 MiB, with a nearly full heap | 31% |

- **Pipelines get backpressure.** Each event loop admits 8 MiB of unfinished requests, shared equally among its
  connections, and leaves the rest in their sockets. Requests wait there without a limit, up to 302 s in the first run.
  A write that its client has timed out may still take effect.
- **A client with one small request in flight is admitted at once.** Its write waits for the admitted ones: 1.5 s on
  average while the node sent 5,200 replies/s.
- **A stalled partition refuses new writes.** Once it has completed no write for 2 s, further writes are held for 2 s
  and then get `TRYAGAIN`. A longer `clients.hold_timeout` extends both times. A write that was submitted earlier waits until the stall ends,
  up to 78 s in the first run.

The [journal](../decisions/client-overload.md) shows where the memory goes.
