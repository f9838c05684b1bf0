# What grows with the node count

Idle sites of `NodeCore`s in the simulator, measured for 3 virtual seconds once the sinks stream.

| Sites × nodes | Partitions | Ready after | Events per node and second | Bytes/s from a source node inside its site | Bytes/s from the source to all sinks |
|---|---|---|---|---|---|
| 3 × 5 | 32 | 0.4 s | 2,123 | 29,102 | 4,775 |
| 3 × 40 | 256 | 0.4 s | 2,521 | 77,436 | 38,070 |
| 2 × 200 | 1,024 | 0.3 s | 3,492 | 26,350 | 85,764 |

The polling for readiness had ended before the measurement. Per-node work grows by two thirds from 5
to 200 nodes. Idle link traffic follows partitions × sinks, about 75 bytes/s each, which is 0.03% of
the link at the target size. The bytes inside a site are not monotonic, and that was not investigated.

## Under load

Placement puts a site's nodes into disjoint sets of five, so 40 nodes behave as eight sites of five: Raft messages,
read-index rounds and link batches per node do not depend on the site's size. At equal load per node, the
control threads grew from 0.02 to 0.04 cores, and a node's whole CPU by 10%.

| Run | Result |
|---|---|
| `LargeSiteSimulationTest`: 3 × 40 nodes, 256 partitions, random faults, at most 40 writes/s | 12 seeds passed in 26 minutes, three of them with promotions. Four seeds at once exceed a heap of 28 GB. |
| 3 × 15 processes on one machine with 8 cores, 200 writes/s, a 20 s cut | Exact; caught up in 7.4 s. The machine was overloaded. |
| 3 × 40 machines | [separate-machines.md](separate-machines.md) |

Bytes per write depend on the rate per connection, not on the node count, because each frame has a fixed cost:

| Writes/s that a node leads | 300 | 1,500 | 1,500 | 2,500 | 5,000 | 7,100 |
|---|---|---|---|---|---|---|
| Nodes per site | 40 | 40 | 5 | 5 | 5 | 5 |
| Bytes per write and sink, with TLS | 39.6 | 28.9 | 29.1 | 27.5 | 27.3 | 26.7 |

## Handshakes saturated the link after a cut

A disconnected link made six attempts a second, each with a timeout of 3 s. Three sites of 40 nodes have 160 such
links, so they started 960 TLS handshakes a second. On a link of 10 Mbit/s none finished for 80 s, until the
cap was lifted and the load stopped. The emulator's machine was busy too, so the cap may not have been the only limit.
Idle sites of five nodes reproduce it:

| Link | Before | After |
|---|---|---|
| 1.25 Mbit/s | Not streaming within 45 s | Streaming after 18 s |
| 0.4 Mbit/s | Not within 45 s | Not within 45 s |

The fix has two parts. The period of the attempts grows with the site, so 40 nodes dial as often as five; that costs
them up to 2 s after a heal. And the period doubles, up to 16 s, whenever a handshake times out after the other end
has answered. The table shows the second part alone, because the first changes nothing for five nodes. A backoff after
every timeout was rejected, since it would delay the reconnection after each silent cut.

The failure at 0.4 Mbit/s remains. Probably the first messages alone fill that link, so no answer arrives to start the backoff.
Forty nodes were not run again at 10 Mbit/s.

## Faults at 40 nodes

Two [earlier runs](separate-machines.md#faults-at-40-nodes) did not complete a failback. The third, which `runs-0.1.0.md`
reports, did. It used machines with 2 cores and the machines' own network delay and partitions instead of `link-emulator`.
A rehearsal on 3 × 3 machines had no violation either. Its power loss of the source came too late for the check to
promote, so the failover was rehearsed in a second check.

- `check` reported that the loss window began 3.8 s before the loss; by the time of the power loss it was 0.7 s. The check took the
  end of a round of probes as the source's last answer, and that round had waited 3 s for a dead node. It now takes the answer's own time.
  The earlier run's 2.7 s may have the same error.
- During the fullsync on the saturated 40 Mbit/s link, `status` at both ends alternated between `fullsync` and `disconnected`
  for 25 s. The source logged one lost link in that time. The cause was not investigated.
- Without any fault, `status` showed up to 17 source partitions as unavailable in single samples during the preload, and 6 just after the heal.
  Four of the sink's were unavailable for about 5 s while the replaced node was refilled. The nodes have only 2 cores; the cause was not confirmed.
- `SourceAvailability` checks nothing with `--site`, because the history does not say when the faults were.

## The target's load per node

At `ddd65eb`, five 8-core machines accepted 35,500 of 37,500 writes/s, and [stalled](separate-machines.md#write-stalls-are-waits-for-a-core)
even at 25,000. These runs are of `c1af521`, which has [pinning, allocator reuse and fewer follower reads](../decisions/cpu-assignment.md).
Only pinning was switched by itself.

### One site

Five machines, TLS, 32 partitions, 240,000 keys, 5 reads per 3 writes, eight generators; 50 s after a warm-up of 30 s, once each, in this order.
There were no sinks and little compaction, so the rates are not comparable with the 35,500. CPU figures are ranges over the nodes.

| Request; worker CPUs | Writes/s | On schedule: writes, reads | Write p50; worst generator's p99, ms | Node's cores | Partition threads' wait for a CPU, s/s | Highest steal time, cores |
|---|---|---|---|---|---|---|
| Unpinned | 37,500 | 98.9%, 100% | 32; 1,130 | 2.9 to 3.4 | 1.3 to 2.6 | 0.6 |
| 2–3; 4–7 | 37,500 | 100%, 100% | 25; 122 | 2.4 to 2.8 | 0.5 to 0.8 | 1.0 |
| 0–1; 2–5 | 50,000 | No report | | 2.6 to 3.4 | 0.4 to 1.1 | 2.0 |
| **0–1; 2–7** | 50,000 | 100%, 100% | 25; 258 | 2.8 to 3.4 | 0.6 to 1.5 | 1.4 |
| Unpinned | 50,000 | 99.3%, 94.7% | 38; 934 | 3.3 to 3.6 | 1.6 to 3.1 | 1.0 |
| 0–1; 2–7 | 62,500 | 99.96%, 92.8% | 36; 725 | 3.2 to 3.7 | 0.9 to 1.6 | 0.8 |

- The script's timeout ended the third run during its final comparison. By its progress lines it fell behind in the warm-up
  and recovered by 20 s. So it is open whether leaving two CPUs to the machines' network tunnel helps. Six worker CPUs were chosen
  for the full run, because a catch-up needs more than a core on top of this load.
- Both times, the late reads were those of the same generator: 57% and 43% on schedule, at 10,400 and 13,000 reads/s. Its writes, its
  `PING` and its CPU were like the others', and it later sent 15,600 reads/s to three sites on schedule. A limit on one connection is suspected, not confirmed.
- The five complete runs had no wrong answer and exact final values.

### The 20-minute cut

| Recovery `default` | `ddd65eb`, unpinned | `c1af521`, pinned |
|---|---|---|
| Writes/s; keys; link in Mbit/s | 25,000; 2 million; 78 | 37,500; 3 million; 118 |
| Writes on schedule; p50, p99 in ms | 98.0%; 26, 2,753 | 100%; 22, 84 |
| Write p99 of the worst window | 8.1 s | 0.59 s |
| Source read p99 of the median and worst window, ms | 46, 110 | 37, 130 |
| Catch-up; roofline; link use | 164 s; 109 s; 66% | 304 s; 123 s; 40% |
| Bytes per write; per missed write | 27.3; 14.1 | 27.2; 13.2 |
| Source node's cores: steady, catch-up | 3.3, 4.4 | 3.6, 4.3 |
| Its partition threads in the catch-up: running, waiting, s/s | 1.35, 2.90 | 1.49, 1.17 |
| Peak memory of 20 GiB | 14.3 | 16.1 |

Neither run had a wrong answer, and both final comparisons were exact. The write stalls are gone at 1.5 times the load, and the
catch-up is slower. It averaged 48 Mbit/s against 52, although the link was larger:

- For 190 s the link was about half used. Each source node gave 0.6 to 0.7 cores to link compression, 0.5 to 0.7 to repair reads and as much
  to compaction, with 1.5 of 8 CPUs idle, request CPUs included.
- Four nodes then finished, and the fifth took 110 s more. In a 3 s sample there, each of the two compression threads ran for 0.2 s/s and
  waited for a CPU for 0.7 s/s, while the worker CPUs were 17% idle. They run at `SCHED_IDLE`, like four RocksDB threads and four repair
  threads. Live writes alone need 0.11 s/s of each. Giving compression precedence over compaction was not tried.
- Compaction was short of CPU too. At that time RocksDB delayed writes on that node at 20 to 22 level-0 files, and stopped them
  once for a flush. During the preload it logged 190 to 430 stops for a flush per source node, mostly for the queue's column family, and none at the sinks.

An unpinned full run of this commit, and `overflow` at this load, remain to be done.

## The tools

- `check` asked every node for `status` twice a second, and each request reaches every node. It now takes ten samples per site and second.
- `check` sent replica reads to random nodes. With 40 nodes, 64% of its operations had no effect. They now go to replicas.
- `bench --start-at` lost runs whose preload was late. The generators now wait for each other through two keys at the source.
- `link-emulator` on a generator's machine raised that generator's `PING` from 4 to 35 ms with 40 nodes, so it got its own machine.
- `bench --merge` needs the recording of every process, so the loss of one generator's machine loses the report.
