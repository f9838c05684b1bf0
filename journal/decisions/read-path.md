# Read path: a leader's reads do not wait for the partition thread

## Problem

Replies on a connection are in order, so one slow read delays all later ones. A read that waits until
the read index is *applied* waits for the partition thread, whose backlog at a sink is hundreds of
milliseconds during a catch-up. A rare wait of that kind is enough to set the p99.

## Steps

The figure is the read p99 at the two sinks in the 10 s after the heal. [latency.md](../measurements/latency.md)
has the command and the machine. Other settings changed between the rows too.

| Which reads wait for the partition thread | Sink read p99, ms |
|---|---|
| All (4954e25) | Not measured on an idle machine |
| Keys with an unapplied change, and multi-key reads (3fc15c7) | 52 to 350 in four runs |
| Multi-key reads (b183d55) | 22 to 174 in six runs; 7.5 in one overflow run |
| Multi-key reads with a committed, unapplied change to one of their keys (d42c37b) | 12.6 to 14.8 in two runs |

1. The leader knows which keys its unapplied entries change. Other keys need only the confirmation
   of leadership, and a cached record is read on the client's event loop meanwhile. In the complete
   quick profile on a shared, saturated machine, 4954e25 had a read p50 of 4.0 ms at the source. With
   this step it is 1.8 ms on an idle one, so the step's own gain is not isolated.
2. `UnappliedChanges` keeps each key's unapplied changes with their log indexes. A read takes the last
   one at or below its read index. It cannot take the stored state instead, because a follower may
   already have shown the committed change.
3. Wrong guess: multi-key reads do not occur in the benchmark. Pipelined reads of two keys in one slot
   form one operation. They now use a snapshot at once, unless one of their keys has a committed
   change that the store lacks.

The simulation records a commit when a replica applies it, so step 2 failed 3 of 200 seeds: a read
returned a change before it was recorded. Such a read must now match a later state of its key, and
every later operation must see a state beyond those recorded at the time. 300 seeds pass.

## The last two waits

With `zipf` writers, 3 to 30% of the sinks' reads took over 10 ms throughout a catch-up, although the median stayed at 2.2 ms.
Timers around each stage of a read showed a p99 of 2.4 ms for the read index and the read pool together. The few reads that
waited for the partition thread took up to 709 ms, and held up all later replies of their connections.

Each row is one run of `bench --workload zipf`, beside builds at idle priority. The figure is the sinks' read p99 in the 4 s
intervals of the catch-up, without those in which the generator itself paused.

| Which reads wait | Default settings, 120 s cut | `catch_up = "replay"`, 50 or 60 s cut |
|---|---|---|
| As in the last row above, and reads of a key whose tombstone an unapplied entry purges | 79 to 3,490 ms | |
| Only the latter | | 7 to 14 ms in the first 20 s, then up to 684 ms |
| Neither | 5 to 18 ms | |

4. A hot key always has an unapplied change, so every read that shared its batch waited. A multi-key read now collects its keys'
   states at the read index, and then opens a snapshot. If the snapshot has reached that index, it is read alone.
   Wrong guess: this was the whole cause. Its gain by itself was not measured.
5. A purge changes nothing that a client sees, so the key is read as the tombstone. Purges begin when the first partitions are
   current, while the others still keep the partition threads busy. The cost: a read-only `EXEC` can abort needlessly if it reads the
   tombstone after its `WATCH` has read the purged key. [Bug 17](../bugs/017-small-wrong-answers.md) removed that cost.

Other wrong guesses were the shared event loop, the read pool on one CPU and the throttle's lower minimum.
`UnappliedReadTest` reads between any two tasks of the partition thread; both of its cases failed before.

## The size of the read pool

`scripts/bench-uncached` had given a read p99 of 7 to 14 ms at `f99dc05`, and gave seconds at `408fd48`. These are its runs in
order, on the same preloaded data. Steal is the CPU time that the host took from the virtual machine, as the highest mean of 10 s.
The sink has no memory limit, so its p99 shows the state of the host. Ranges are over the 10 s windows.

| Commit | Read threads | Steal, cores | Sink read p99, ms | Source read p99, ms | Rebuild |
|---|---|---|---|---|---|
| `408fd48` | 16 | Over 10 | 14 to 188 | Requests failed | Over 180 s |
| `408fd48` | 16 | 0.5 | 5 to 10 | 7 to 36 | Over 180 s |
| `408fd48` | 16 | 3.9 | 6 to 26 | 9 to 1,958 | Over 180 s |
| `f99dc05` | 16 | 2.8 | 8 to 29 | 18 to 864 | Stopped after 50 s |
| `408fd48` | 16 | 4.2 | 8 to 30 | 11 to 655 | The same |
| `207bb1d` | 32 | 3.5 | 5 to 18 | 7 to 52 | The same |
| `408fd48` | 16 | 1.2 | 5 to 11 | 6 to 34 | The same |
| `207bb1d` | 32 | 0.3 | 5 to 8 | 7 to 11.3 | 149 s |

Three more runs were stopped without a report: one beside other load, one after a profile, and one after sampling the threads.

Wrong guess: the larger level 0 of the records had caused a regression. The older commit fails in the same way.
In four of five samples on the busy host, all 16 read threads were busy at the median, 6 to 7 of them waiting for the disk.
The pool now has four threads per core instead of two. The host varied more than the change, so its gain is not established.
