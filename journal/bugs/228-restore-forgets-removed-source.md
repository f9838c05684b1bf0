# Bug 228: a restore forgot a removed, unfenced former source

- **Found by** an independent model that tested restores.
- **Symptom.** A cut-off source keeps acknowledging writes. Its successor removes it, is backed up, loses its disks and is restored. The windows of the restore and of later promotions omitted those writes, whereas every window without a restore included them.
- **Cause.** The second fix of bug 155 made all later windows repeat a removed source's, but neither a backup nor a `Hello` carried that state.
  The repetition was a bug itself: after a source was lost for good, every window, even a switchover's, was provisional and started before that loss.

| Option | Verdict |
|---|---|
| Widen every later window | Rejected. No window is final or narrow again after the loss of one source. |
| Report each loss once | Tried in `b5376d0`, and undone. It narrowed the promise and its checker: later reports called their window final although they lacked that site's writes. |
| List removed sites in a second field of each report | Chosen. |

- **Fix.** The takeover that awaited a removed site keeps its window provisional. Every report also lists the site in `unfenced_removed_sites`, with the start of its own window, until it has answered after `sink add`.
  A mark carries the age of that start, a backup its time, and a `Hello` the site's name. A source that learns the name from a sink uses its last agreement as the start.
- **Tests.** In `SinkMembershipTest`, `laterReportCoversARemovedSourceUntilItHasRejoined` and `laterFailoverReportsTheWindowOfARemovedSourceSeparately`;
  `RestoredLossWindowTest.reportOfARestoreCoversARemovedUnfencedSource`, with the state only in the backup, only at a sink, or in both.
  `LossWithinReportedWindow` demands a removed site's writes of every descendant of the takeover that awaited it, in either window. Before `b5376d0` it checked only the next takeover.
- **Cost.** One field each in `Hello`, marks and backups. A site that is lost for good stays in every report, and so does a sink that was removed before it had answered a takeover.
- **Open.** If the backup precedes the takeover and no sink has kept its data, no site knows of its removal. The restore then needs `--ignore-site` for it, since the backup lists it. Reporting ignored sites as unfenced was not tried. The fourth case of the restore test is the expected failure.
