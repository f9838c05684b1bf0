# Raft groups over one log

## Problem

A node runs up to 256 Raft groups. Libraries that give each group its own log, threads and
heartbeats reached 23,000 (SOFAJRaft) and 6,700 (Ratis) writes/s at 256 groups, against 195,000 for
a prototype with one log and one connection per peer. None of them handles a disk that goes back in
time ([disk-rollback.md](disk-rollback.md)). Every read needs a ReadIndex, so its cost matters more
than that of a write.

## The log

| Decision | Reason | Rejected, on paper |
|---|---|---|
| The consensus thread assigns each record its location | No callback per entry; the index is 12 bytes per entry | Locations reported by the writer |
| Every segment starts with a checkpoint of all groups: term, vote, term runs, memberships | Any prefix of segments can be deleted. Corruption in an old segment loses nothing if the state machine covers it | Stopping replay at the first bad frame, which discards the whole newer log |
| Checksums include the run identifier and the location; each start opens a new segment | Old frames in a recycled file, or behind a torn tail, can never become valid | Chained checksums, which a random read cannot verify |
| Each frame records how much of its segment was synced | A later frame proves that a bad one was corrupted, not torn | A second file with the synced length, which doubles the syncs |
| Segments are recycled or zero-filled | fdatasync takes 0.13 ms instead of 0.62 ms (prototype, idle disk) | |
| All groups flush together, only when the oldest segment needs it | One node-wide flush per 512 MiB of log | A flush per group and segment |
| Entries that cannot be flushed are copied forward | A leaderless group pins no segment | Dropping them, which breaks acknowledgements |

The size limit is soft. The log grows while a flush runs, and while more than half of it is
unflushed; followers then refuse entries of groups whose backlog exceeds 128 MiB.

## The protocol

- **ReadIndex takes one round trip everywhere.** The usual follower read asks the leader, which then
  asks a majority: two round trips. Here the reader probes the voters itself, and the leader's reply
  carries its commit index. With three voters, a follower probes only the leader.
- **Timeouts count ticks.** A paused process sees one tick, not a long silence, so pausing all nodes
  for 10 s causes no election.
- **Heartbeats are ordinary empty appends** in one batch per peer. At 256 groups on 40 nodes a node
  leads about 6 groups, so a special format would save almost nothing.
- **A snapshot's receiver moves its log first,** then stores new entries during the transfer. The
  leader's log need not reach back to the snapshot when a long transfer ends.
- **A replica without state can win an election,** two seconds late, and only to hand over. The starting
  design never let it campaign. That blocks a group whose only complete log is on that replica.

## Measurements

`RaftBenchmark` (server tests): three hosts in one JVM, loopback TCP, real files, 24 groups, an
empty state machine, 200-byte entries, Poisson arrivals, latency from the scheduled time. The
32-core virtual machine was shared (load average 14 to 76), so the p99 values mostly show that.

Per node 5,000 proposals/s and 8,000 ReadIndex calls/s; ranges over three alternating 4 s runs, with
a sync interval that applied at any load:

| Batch / sync interval, ms | Consensus cores | Sync cores | Syncs/s | Commit p50, ms | Read p50, ms | Read p99, ms |
|---|---|---|---|---|---|---|
| 0 / 0 | 0.49–0.60 | 0.24–0.27 | 2,400–3,300 | 0.7–1.0 | 0.2–0.3 | 3.2–4.7 |
| 0 / 1 | 0.44–0.49 | 0.14–0.15 | 800–860 | 1.3–1.7 | 0.3–0.4 | 3.4–4.5 |
| 1 / 0 | 0.32–0.37 | 0.20–0.24 | 1,600–2,100 | 1.3–1.9 | 0.8–1.1 | 1.5–7.3 |
| 0.5 / 1 | 0.32–0.45 | 0.13–0.16 | 740–890 | 1.5–2.1 | 0.5–0.7 | 1.0–6.7 |
| 1 / 1 | 0.31–0.34 | 0.14–0.18 | 810–900 | 1.7–2.1 | 0.8–0.9 | 1.5–8.1 |
| **1 / 2** | 0.21–0.34 | 0.09–0.12 | 400–470 | 2.2–3.1 | 0.8–1.1 | 1.5–13.3 |
| 2 / 2 | 0.15–0.23 | 0.08–0.10 | 420–470 | 2.9–3.9 | 1.4–1.8 | 2.5–8.4 |

By itself, a 1 ms batch interval saves about 0.24 cores per node, and a 1 ms sync interval about
0.21. The guess that the Java code would dominate was wrong: 65% of the consensus thread's samples
are in the kernel, 39% in wakeups and task switches alone. So cost follows the number of batches.

2 / 2 is cheaper still, but it would halve the read rate of clients with a fixed number of
connections. Both delays switch off when they collect fewer than three requests or four records.

The final defaults (1 / 2):

| Proposals/s and reads/s per node | Consensus + sync cores | CPU per call | Commit p50 / p99, ms | Read p50 / p99, ms | Runs |
|---|---|---|---|---|---|
| 50 and 50 | 0.09 | | 1.5 / 6.0 | 0.5 / 2.7 | 1 |
| 5,000 and 8,000 | 0.22–0.31 | 17–24 µs | 2.7–4.2 / 8–19 | 1.0–1.3 / 4.5–11.4 | 3 |
| The same with 0 / 0, alternating | 0.40–0.46 | 30–36 µs | 1.6–2.2 / 9–15 | 0.5–0.6 / 5.4–9.0 | 3 |
| 50,000 and 80,000 | 0.64 | 5 µs | 3.2 / 9.7 | 1.1 / 5.1 | 1 |

Recovering a full log (505 MiB of 200-byte entries, in the page cache, cold JVM) takes 1.6 to 1.9 s.

In virtual time, a new leader serves this long after SIGKILL (2,000 seeds each):

| Voters | p50 | p99 | Maximum |
|---|---|---|---|
| 3 | 0.93 s | 1.35 s | 1.80 s |
| 5 | 0.89 s | 1.10 s | 1.31 s |

## Simulation

`RaftSimulationTest` passed 20,000 seeds. It found one bug, in 5 of the first 3,000: a follower whose
state machine was ahead of its log counted the refilled entries as backlog, and refused the rest. A
scripted test found that every tick repeated the probes of reads that had only just started.

Bugs injected into a copy of the source, to see whether the tests detect them:

| Bug | Failing seeds of 1,000 | Failing scripted cases |
|---|---|---|
| Acknowledgement before the sync | 22 | 3 |
| No directory sync after a segment's rename | 106 | 3 |
| ReadIndex without a majority | 71 | 1 |
| Commit of an earlier term's entry by counting | 0 | 1 |
| A recovering replica's vote counts | 17 | 3 |
| The high-water mark is ignored | 26 | 8 |
| Recovery without a new entry | 0 | 1 |

Random faults miss the two bugs that need a long exact sequence, so those have scripts.

## Not done

- A snapshot transfer restarts from its first chunk after a leader change.
- An entry of tens of MiB delays the heartbeats behind it, by about 0.6 s for 70 MiB at 1 Gbps.
- The queue of calls to the consensus thread has no byte limit of its own; callers bound it.
- Follower acknowledgements could ride on the next batch, which would save some wakeups and add up to
  1 ms to a commit. Not measured.
