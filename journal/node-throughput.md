# Node throughput

Single runs on one idle virtual machine with 32 AMD EPYC cores. All data fits in memory.

## Twice the per-node peak

One site of three nodes with `node.cores = 8` (not pinned), 8 GiB each, three replicas and no sink,
at 72412ae. Each node takes 15,000 client writes/s and 75,000 reads/s.

```sh
bin/headwater local up --sites 1 --set node.cores=8 --set node.memory=8GiB
bin/headwater bench --mode steady --site a=127.0.0.1:7000 --site b=127.0.0.1:7000 --keys 150000 \
  --players 15000 --steady 20s --write-rate 45000 --read-rate 225000 --threads 8
```

| On schedule | Read p50, p99 | Write p50, p99 | CPU per node |
|---|---|---|---|
| 100% for 30 s | 2.2 ms, 4.2 ms | 7.3 ms, 22.8 ms (windows: 17, 20, 46) | 5.2 to 5.4 cores |

## Beside other stores

Closed-loop clients run the game workload on 100,000 keys, for 3 to 5 s per figure. Each store has one
primary and two copies on the same machine, and a write is synced on a majority. Headwater (7cab6d1)
has one partition and `node.cores = 4`, and gets a warm-up for its JIT compiler. Write CPU is the sum of
three processes; read CPU is the primary's. The driver is not in this repository.

| | CPU µs per write: 64 connections × 16 | 64 × 1 | Reads/s per core: 16 × 32 | 64 × 1 |
|---|---|---|---|---|
| Headwater | 80 | 149 | 205,000 | 35,800 |
| Kvrocks 2.14.0 | 418 | 464 | 71,100 | 25,400 |
| etcd 3.4.16 | 409 | 494 | Not measured | 1,500 |
| Valkey 9.1.0, in memory, with a synced log | 25 | 108 | 284,000 | 51,800 |

Pipelined, Headwater takes a fifth of the CPU per write of the best disk-backed store, and serves 2.9
times its reads per core. Valkey is better at both. Without pipelining the read ratio is only 1.4.

## Not measured

Five replicas, data larger than memory, one hot key, a leader's SIGKILL at peak, restart time, reads
during a tree rebuild, and the time of each command family.
