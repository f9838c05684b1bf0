# Bug 703: a site on older disks served old values although its markers had survived

- **Found by** reasoning in [disk-rollback.md](../decisions/disk-rollback.md) and [bug 7](007-refilled-sink.md). The manual listed it as a limit.
- **Symptom.** (a) All nodes rebooted with older copies of their disks. The site served their values during a cut, and a source's lost writes lay in no window.
  (b) Former disks served after the clock was set back. (c) A majority rebooted with older copies, and the third node's stale log won the election.
- **Cause.** The markers held only incarnations and epochs, and the log's high-water mark did not survive a reboot.
- **Fix.** The marker has a position of each partition, written at most once a second. A replica below it answers `LOADING`, sends no marks and counts as a learner. A sink repairs itself, and a source asks for a promotion.
  That left disks that lack only the last seconds; see below.
  For (c), the marker directory also has a lower bound of the log. A log that ends before it counts as replaced. `node override-recovery` accepts either loss.
- **What failed.** Dropping the position of a replica with an empty store let every young copy pass, because its state was only in its log.
  A replica is also below its position while it replays its log, so a read now waits for the read barrier before it is refused.
- **What remains.** With the markers rolled back too, as in a snapshot of the whole machine or its memory, all state equals that of a site that was only powered off, which must serve during a cut.
- **Tests.** `OlderDisksTest`; the cases of (a) and (b) failed without the position, and that of (c) without the lower bound. The markers survive the rollbacks of two thirds of the random seeds.
- **Cost.** One small synced file per second and node, on a background thread. Each replica decodes its state four times a second. A former source on older disks needs an admission after it has rejoined.

## The last seconds

They are fixed for sinks and sources.

- **Fix.** The log syncs its end to the marker directory after each of its own syncs, and before it acknowledges the batch. So a copy that lacks any acknowledged entry counts as replaced.
  A minority of such logs recovers from its peers, and a majority elects nobody. If all are replaced, the election starts a *rollback generation* of terms, which has one bit set.
  A replica that applies such a term, and whose marker shows that it has served before, is withheld until it has caught up with another site, has been promoted, or is overridden.
- **Tests.** The three tests of `OlderDisksTest` for the last write and for a minority replace the expected failure. `FileSiteMarkerTest` reads the bound after each `storeMark`.
  On real processes, a sink returned the older value before the fix, and `LOADING` after it.
- **Cost.** A second sync for each batch of the log. A marker directory that hangs stops the log as a hung data disk does; one that returns errors only ends the protection.
  A source whose disks go back needs an operator even if the lost entries held no client write.

`bench --mode steady` ran on two sites of one node, with 2,000 writes and 2,000 reads per second, alternately. The markers were on the data disk, where such a sync takes 0.2 ms, with a p99 of 2.8 ms. The host was busy, and the full load was not measured.

| Build | Write p50, ms | Write p99, ms | Lag p50, ms | Read p99 at the sink, ms |
|---|---|---|---|---|
| Before | 7.4, 7.2, 6.6, 7.2 | 19.3, 18.2, 13.3, 18.6 | 172, 176, 174, 177 | 9.7, 6.5, 4.8, 7.2 |
| After | 7.8, 8.4, 8.3, 7.4 | 20.5, 23.2, 24.5, 22.9 | 177, 179, 180, 176 | 9.9, 6.6, 8.1, 6.9 |

| Option | Verdict |
|---|---|
| Sync each partition's position between commit and apply | A spike added 4 ms to a sink's lag. But reads of changed keys and all reads at followers wait for that sync, and it needs stall detection of its own. |
| Sync an upper bound of the positions ahead | Withholds a site that has merely lost power. |
| Write the log's end in the background after each sync | No latency, but an acknowledged batch is uncovered for the time of one sync. |
| Withhold every replica of a node whose log is replaced | A minority that has recovered from its peers would stay withheld during a cut, and at a source for good. |
| Sync the log's end before the acknowledgement, and mark the terms | Chosen. The marker never exceeds the log, no read waits, and the Raft messages are unchanged. |

## A replica without markers

- **Found by** an independent model that tested this fix on real processes.
- **Symptom.** A node of a withheld site was reinstalled. It was refilled by its peers, served their older values, and at a source accepted writes.
- **Cause.** Only a node whose own marker had a position was withheld.
- **Fix.** A replica without any record is withheld in a rollback generation too, until the replicated state shows a mark or a promotion after that generation's start, which its number gives in seconds.
- **Test.** `OlderDisksTest.reinstalledNodeAnswersOnlyOnceItsSiteHasRecoveredFromTheRollback` failed before.
- **Cost.** An override leaves no replicated record. A node that joins an overridden source without a reachable sink can therefore need the command again.

The same model found that a node which was down during the promotion or the override stayed withheld, and stopped each partition that it led. It now accepts the same replicated evidence
(`OlderDisksTest.nodeThatHasMissedTheRecoveryOfItsSourceAnswers`, which failed before). After an override without a reachable sink, it needs that command again.
