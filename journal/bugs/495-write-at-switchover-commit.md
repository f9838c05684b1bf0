# Bug 495: a drained source accepted writes at the commit of a switchover

- **Found by** `TakeoverTest.switchoverThereAndBackUnderLoadLosesNothing`, once.
- **Symptom.** Three acknowledged writes of one partition were missing at the new source about a second after the switchover. The former source left its epoch at sequence 99, and the new one began at 96.
- **Cause, from the code.** `getWriteFailure` read the site's directive twice: for the epoch, and then for the drain. The commit raises the epoch and ends the drain on another thread, so a commit between the reads passed both checks.
  The failure was not reproduced on real processes. The simulation has one thread and cannot show it.
- **Fix.** The epoch is read last.
- **Test.** `SwitchoverCommitTest` changes the directive after each number of reads; one case failed.
- **Cost.** None.
- **Related.** `lost-writes apply` had the same fault: [bug 501](501-apply-at-switchover-commit.md).
