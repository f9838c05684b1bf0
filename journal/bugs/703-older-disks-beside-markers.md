# Bug 703: a site on older disks served old values although its markers had survived

- **Found by** reasoning in [disk-rollback.md](../decisions/disk-rollback.md) and [bug 7](007-refilled-sink.md). The manual listed it as a limit.
- **Symptom.** (a) All nodes rebooted with older copies of their disks. The site served their values during a cut, and a source's lost writes lay in no window.
  (b) Former disks served after the clock was set back. (c) A majority rebooted with older copies, and the third node's stale log won the election.
- **Cause.** The markers held only incarnations and epochs, and the log's high-water mark did not survive a reboot.
- **Fix.** The marker has a position of each partition, written at most once a second. A replica below it answers `LOADING`, sends no marks and counts as a learner. A sink repairs itself, and a source asks for a promotion.
  For (c), the marker directory also has a lower bound of the log, written every 5 s. A log that ends before it counts as replaced. `node override-recovery` accepts either loss.
- **What failed.** Dropping the position of a replica with an empty store let every young copy pass, because its state was only in its log.
  A replica is also below its position while it replays its log, so a read now waits for the read barrier before it is refused.
- **What remains.** Disks that lack only the last second or two, or 5 s in (c). An exact record would need a second sync before each answer.
  With the markers rolled back too, as in a snapshot of the whole machine or its memory, all state equals that of a site that was only powered off.
- **Tests.** `OlderDisksTest`; the cases of (a) and (b) failed without the position, and that of (c) without the lower bound. The markers survive the rollbacks of two thirds of the random seeds.
- **Cost.** Up to 1.2 small synced files per second and node, on a background thread. Each replica decodes its state four times a second. A former source on older disks needs an admission after it has rejoined.

## The last seconds

They stay open, with the expected failure `OlderDisksTest.sinkOnDisksThatLackOnlyTheLastWriteAnswersNoRead`. **For a sink, a fix is possible, and its cost in lag is small.**

The marker must be synced between an entry's commit and its first read. An earlier write would withhold a sink that merely lost power, and a later one leaves a gap.
A spike made each replica of a sink wait for a shared `fdatasync` of one page between commit and apply, and stopped the leader from reading unapplied entries. It did not store or check positions.
`bench --mode steady` ran on two sites of one node, with 2,000 writes and 2,000 reads per second, alternately. The host was busy, so compare each sink with the source of its own run.

| Build | Lag p50, ms | Lag p99, ms | Read p99 at the sink, ms | At the source, ms |
|---|---|---|---|---|
| Unchanged | 170, 175, 176 | 192, 206, 200 | 2.6, 9.8, 5.3 | 3.3, 11.2, 6.1 |
| Spike | 173, 178, 180 | 206, 233, 219 | 7.9, 12.4, 17.9 | 9.1, 13.5, 16.5 |

The marker took about 45 syncs per second, with a p99 of 5 to 20 ms. The full load was not measured. These obstacles remain:

- A read of a key with a committed change waits for that sync, and so does every read at a follower. The target for their p99 is 10 ms.
- The marker directory defaults to that of the configuration file. A slow or hung one would stop a sink, so it needs the stall detection of the data disk.
- At a source, the sync would precede each reply to a write.
