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
