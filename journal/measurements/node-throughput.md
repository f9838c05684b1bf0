# Node throughput, and data larger than memory

[The record of the runs before 0.1.0](node-runs-0.1.0.md) has the commands. *Old* is `723a511`: the server of `0a8641b` with the
new benchmark options. *New* is `f59369c`; [node-cpu.md](../decisions/node-cpu.md) has the changes between them. *Wait* is the seconds that
the 32 virtual cores waited for the host.

## Old against new, in the order of the runs

Cells are the read p99 of the worst window and the write p99 of the run, in ms.

| Commit | Wait | Twice the peak, 3 × 8 cores | Peak, 5 × 5 cores | CPU µs per write | Reads/s per core |
|---|---|---|---|---|---|
| Old | 161 | 44.5, 389 | 43.5, 2,163 | 92 | 182,000 |
| New | 127 | 7.5, 16 | 10.9, 26 | 74 | 225,000 |
| Old | 188 | 10.6, 70 | 7.2, 498 | 94 | 188,000 |
| New | 26 | 6.7, 176 | 7.8, 18 | 92 | 245,000 |
| Old | 197 | 12.4, 73 | 10.1, 191 | 87 | 216,000 |
| New | 106 | 8.6, 21 | 9.2, 23 | 91 | 215,000 |

The host was busier in the old runs, which flatters the gain. But the worst new run had the quietest host: one window had
a write p99 of 272 ms while reads stayed at 5 ms. It was not diagnosed. The CPU figures overlap, so they show no gain.

Earlier single runs: twice the peak without pinning at `72412ae` gave 4.2 and 22.8 ms. Without pipelining, `7cab6d1` took
149 µs per write (Kvrocks 464, etcd 494, Valkey 108) and served 35,800 reads/s per core (25,400, 1,500 and 51,800).

## Pinned threads

`00252f7` alternated with `c1af521` ([cpu-assignment.md](../decisions/cpu-assignment.md)). The generator has one thread fewer than above, because
`--source-cpus` leaves a CPU free. Cells are read p99 and write p99 in ms, for three rounds. No other split of the CPUs was tried.

| Commit, threads | Twice the peak, 3 × 8 cores | Cores | Peak, 5 × 5 cores | Cores | Peak RSS, MiB |
|---|---|---|---|---|---|
| `00252f7`, default | **12.2, 41**; 4.6, 12; 4.3, 14 | 4.1 to 4.6 | **10.9**, 22; 7.6, 18; 5.7, 15 | 3.1 to 3.3 | 3,508 |
| `c1af521`, default | **12.9**, 13; 4.5, 9.5; 4.4, 9.9 | 3.9 to 4.3 | 9.8, 16; 5.7, 11; 5.2, 11 | 2.9 to 3.1 | 4,070 |
| `c1af521`, 3 + 5 or 2 + 3 request and worker CPUs | 4.7, 11; 3.5, 9.2; 3.5, 9.6 | 3.3 to 3.8 | 5.7, 14; 3.4, 9.6; 3.3, 9.5 | 2.7 to 3.0 | 4,046 |

Every miss is in a first round, where the wait was 109 and 78 s for the old commit and 13 and 50 s for the new one; later it was
about 3 s or less. The defaults did not regress in steady state. They include admission control, whose cost was not isolated.

## Whole value or delta in the Raft entry

The variant is `c1af521` with `Deltas.encodeDelta(...)` in `partition/Leader.writeRecord` replaced by `null`. Entries then carry
whole records, the leader encodes no delta, and followers read nothing. The store and the queue lose their deltas too, so this
overstates the cost of changing only the log. Three alternating runs: pinned nodes on 8 cores, 22,500 writes/s for 15 s,
150,000 cached keys, no reads and no sink. The host was very busy (wait 177 to 401 s), which inflates both rows.

| Sum of three replicas | On schedule | CPU µs per write | Device MB/s | Device KB per write | Write p50; p99, ms |
|---|---|---|---|---|---|
| **Delta** | 100% | 287, 291, 307 | 87, 87, 89 | 3.8 to 4.0 | 16, 12, 8.9; 79, 64, 20 |
| Whole value; a third run fell behind and timed out | 36%, 43% | 300, 311 | 383, 377 | About 20 and 23 | 2,425, 3,047; failed |

Deltas stay. Whole values saved no CPU and wrote five times the bytes, which probably saturated the disk that the nodes share.
Uncached data, where a delta costs each follower a disk read, was not measured.

## Data ten times the memory

**Roofline.** With direct 4 KiB reads, `fio` gets 12,000 reads/s from one thread, 36,500 from 8 and 42,900 from 32, where p99
is 3.4 ms. An uncached record takes two reads, metadata and base record. So this disk allows about 20,000 misses per second.

**The first run missed by a factor of 100**, even before the rebuild began: read p99 up to 967 ms. It started right after the
preload and with a smaller memory setting, so compaction used two cores and wrote 100 MB/s throughout, and the disk served
30,000 reads/s. The script now waits for those compactions. A bulk load at peak would still have this effect.

Two guesses followed from that run, and both were wrong. Single runs, read p99 in ms:

| Variant | Wait | Before the heal | Fullsync and rebuild | Rebuild alone |
|---|---|---|---|---|
| **16 read threads, as before** | 5 | 4.8 to 6.6 | 7.2 | 5.8 to 6.3 |
| 64 read threads | 2 | 5.9 to 8.0 | 11.5 | 8.4 to 9.0 |
| 64, no throttle | 3 | 6.6 to 8.3 | 12.5 | 8.3 to 9.4 |
| 64, a throttle that starts at 32 MiB/s and grows by 5% instead of 20% | 56 | 7.6 to 16.9 | 12.4 | 9.7 to 10.9 |

More threads raised the node's run-queue wait from 3.7 to 6 s per second. Neither change was kept.

A rebuild is bound by its one thread, at 107 MB/s. That, more than the throttle, is what isolates reads from it.
The read pool takes 3.5 cores at this miss rate, nearly half of it in the kernel; asynchronous reads were not tried.

**Rerun with the small nodes' allocator settings and 32 KiB index partitions.** Read p99 in ms. The commits did not alternate,
because the older one cannot read the newer log. Resident memory peaked at 749 MiB of the 1 GiB budget under load.

| Commit | Wait | Before the heal | Fullsync and rebuild | Rebuild alone | Rebuild, s |
|---|---|---|---|---|---|
| `0f5a1f3` | | 4.7 to 6.4 | 7.3 | 6.0 to 6.9 | 127 |
| `0f5a1f3`, no throttle | | 4.5 to 6.8 | 7.6 | 5.9 to 7.8, once 51 | 121 |
| `f99dc05`, directly after the preload | Not recorded | 6.5 to 14.3 | 10.6 | 5.8 to 7.4 | 130 |
| `f99dc05` | 15 | 5.0 to 6.7 | 7.6 | 6.1 to 6.9 | 126 |
| `f99dc05` | 5 | 4.9 to 6.2 | 7.8 | 6.3 to 7.4 | 127 |

In the slow run, the generator's own delay and the sink's reads were slow too, which suggests the host.

## Wrong answers under overload were the generator's

An overload run counted 20 wrong answers. The generator closes a connection after 30 s without a reply and retries on a new
one, while the node still executes what the old one had delivered. A key then returns to an older version. That is
linearizable, since the old write's outcome was unknown, but the check does not model it. Four more runs separated the cases:

| Reply timeout | Attempts that timed out | Wrong answers | Final comparison |
|---|---|---|---|
| 30 s | 1.2 and 1.1 million | 65 and 25,135 | Exact |
| 900 s | 0 and 0 | 0 and 0 | Exact |

[wrong-answers.md](../bugs/wrong-answers.md) verifies this answer by answer, and has the fix.
