# Write stalls, and the CPU of a node

## Problem

With 2 million keys, source writes stalled for seconds while reads stayed on schedule and cores were idle
([separate-machines.md](../measurements/separate-machines.md), [latency.md](../measurements/latency.md)). The first guess, the disk, was wrong: when the
stall was reproduced on one machine, a probe's slowest `fdatasync` took 10 ms, and RocksDB logged no write stall after the preload.

`/proc/PID/task/*/schedstat` showed the cause. The four partition threads together ran 0.9 s per second and **waited
for a core 2.0 s per second**, while 14% of the machine was idle. For most of the rest they queued in RocksDB's write
group, or on the allocator's and the block cache's locks, behind a thread that itself waited for a core. On these virtual
machines the kernel stops short of using all cores: 24 to 27 of 32 were busy however long the queues grew.

Only 7,000 to 14,700 of 15,000 writes/s got through. A source node's profile, in percent of a core:

| Work | CPU |
|---|---|
| Cache misses of writes and reads | 72 |
| `malloc`, `free` and the trim each second, partly inside the other rows | 38 |
| Store batches, on followers often of one write | 23 |
| Store cursors for the stream and for `status` | 11 |

## Method, and its limits

`bin/headwater bench` at 15,000 writes/s and 75,000 reads/s on a 32-core virtual machine, with 200,000 to 500,000 keys and
cuts of 30 to 120 s. **Every figure is a single run.** Other work ran at idle priority, and the host's speed changed: one
commit needed 2.61 and 1.95 cores per source node in two runs three minutes apart. A dependent load from a 4 MB array took
120 to 175 ns, so the last-level cache held almost nothing. Changes that could be toggled inside one run were measured that way.

## Less work

| Change | Effect, in percent of a core per node |
|---|---|
| Trim the native heap only above 85% of `node.memory` | The trim thread's 14 are gone; 5,450 page faults per second fell to 800 |
| The leader keeps the queue's last 128 KiB in memory | Cursors fell from 11 to below 3 |
| Only one record read in 16 fills the block cache, which is now lock-free | Not isolated; allocator and cache locks left the profile |
| A busy follower without reads applies 12 entries per batch | Not isolated |
| Huge pages for memtables and the record cache | Not isolated. A dependent load in 484 MB took 232 ns instead of 423. A page's first write took up to 7 ms, so the cache touches its next pages on another thread. |
| The cache remembers that a key has no record | Not isolated |
| LZ4 above the last level; flushes and compactions start at different times on each node | Not isolated. Before, compaction took 27 to 100, two thirds of it in Zstandard, on all nine nodes at once. |
| Three partition threads and one client thread instead of four and two, two small entries in flight, 12 partitions, and a generator that sends each millisecond | Source 307 to 250, sink 186 to 171. The partition count was not kept. |

With the first five, all writes were on schedule. CPU follows wakeups and entries more than writes: 26,000 writes/s took 2.9
cores per source node, as 15,000 did in a run minutes later.

## Scheduling

Toggled inside one steady run at 18,000 writes/s. Latency also fell during that run as the caches filled, so compare the waits.

| Step | Wait ÷ run time: source node | Its consensus thread | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| One session per node | 0.94 | 0.91 | 14, 15 | 45, 45 |
| All processes in one scheduling group | 0.37 | 0.44 | 9, 10 | 20, 22 |
| + nice 19 for background threads, 8 for partition threads | 0.38 | 0.28 | 7, 8 | 28, 35 |
| + `SCHED_IDLE` for background threads | 0.55 | 0.35 | 6, 7 | 27, 34 |
| + each site on its own cores | 0.40 | 0.28 | 6, 6 | 22, 31 |
| One session per node again | 0.65 | 0.71 | 7, 8 | 21, 27 |

Linux shares cores equally between sessions, so `setsid` had made thread priorities meaningless between nodes. `bench` and `check` now
start their nodes in their own session. Only native threads keep a higher nice value. With nice 12 on the link's Java
threads, safepoints in a catch-up took 10 to 48 ms, 4% of the time; without it, at most one per node exceeded 3 ms.

Toggled inside one steady run at 26,000 writes/s:

| Cores | Read p99, ms | Write p99, ms |
|---|---|---|
| No affinity, before and after the other rows | 9 to 14 | 25 to 43 |
| **Partition and background threads on 17 of 31** | 6, 8 | 30, 45 |
| + request threads only on the other 14 | 8, 10 | 23, 28 |
| One core for each node's client and consensus threads | 6, 8 | 37, 41 |

The product uses a milder form of the second row, to spare writes: partition threads get 68% of the cores, and background threads half.

## Result

Short runs, with the other work confined to one core. None is valid.

| Code; cut | Source node's cores in the cut | Read p99 in the cut; worst after the heal, ms | Write p99, ms | Catch-up ÷ cut; link use |
|---|---|---|---|---|
| Before the negative cache, LZ4 and affinity; 50 s | 2.11 | 3; 12 | 18 | 0.18; 73% |
| Before affinity; 120 s, `overflow` | 2.84 | 4 to 8; 49 | 78 | 0.17; 92% |
| With affinity; 70 s | 2.61 | 4; 22 | 70 | 0.18; 83% |
| The same, lowest background rate 6 MiB/s | 1.95 | 3; 14 | 27 | 0.15; 87% |

Wrong guess: the last row showed that a lower background rate protects reads. The host was merely faster. With 8 MiB/s as the
default (`89a2bca`), a full run took 489 s to catch up, and read p99 stayed above 45 ms, so `c46c5c5`
restored 16 MiB/s. **That run also brought the write stalls back**, from the heal until its end, a minute after the catch-up. Its
source's partition threads ran 1.0 s and waited 1.4 s per second. Cache misses then took about 50% of a core per node, and
compaction and flushes 25%. The changes above raise the load at which the stall begins; they do not remove it.

## Tried and dropped

- **Longer batch intervals** (2.5 ms for Raft, 3 ms for syncs, a 0.8 ms pause in the client loop) saved 12% of the CPU. But read p99
  was then 8 to 11 ms even in the cut, and still 25 ms in the catch-up.
- **G1 with huge pages**, together with two partition threads, saved 10% of the CPU and doubled read p99 in the cut.
- **`sched_yield` in background threads.** In a model of 26 short and 10 long threads on 16 cores it lowered the p99 wakeup delay from
  2.7 to 2.0 ms, as nice 12 did. That did not justify calls inside the codec.
- **A monitor around `RocksDB.write`**, so that a running thread need not wait until the write group's next leader has woken. With three
  nodes of 8 pinned cores at 60,000 writes/s, alternately, write p99 was 56 and 104 ms without it and 153 and 173 ms with it.

## Not built

- `unordered_write` would remove the write group's wait, which limits a node with five replicas. A snapshot must then not be opened
  while its partition writes, and that wait must not block reads on a full disk.
- A leader could answer at the commit and apply in batches, as followers do. Its partition threads use twice a sink's CPU. The
  simulation records a commit when a replica applies it, so its checkers would have to change first.
