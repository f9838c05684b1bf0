# Bug 228: a restore forgot a removed, unfenced former source

- **Found by** an independent model that tested restores.
- **Symptom.** A cut-off source keeps acknowledging writes. Its successor removes it, is backed up, loses its disks and is restored. The windows of the restore and of later promotions omitted those writes, whereas every window without a restore included them.
- **Cause.** The second fix of bug 155 made all later windows repeat a removed source's, but neither a backup nor a `Hello` carries that state.
  The repetition was a bug itself: after a source was lost for good, every window, even a switchover's, was provisional and started before that loss.

| Option | Verdict |
|---|---|
| Carry the time in backups and in `Hello` | Rejected. It changes two formats, and makes the windows after a restore useless too. |
| List removed sites in a second field of each report | Rejected. It needs the same format changes, and only repeats an earlier report. |
| Report each loss once | Chosen. |

- **Fix.** The takeover that awaited a removed site keeps its window provisional, also when its source raises the epoch. That window has no end, so it covers every write of the site.
  Later takeovers and restores disregard the site. After `sink add`, the current window grows to cover its lost writes, from 1970 if a restore has dropped their time.
- **Cost.** The manual's promise is narrower than before: each lost write lies in a window that some takeover reported, not in every later one. The window of a restore is unchanged.
- **Tests.** In `SinkMembershipTest`, `laterWindowCoversARemovedSourceOnlyAfterItsReturn` ("[sourceFenced] Expecting value to be true but was false") and
  `laterFailoverDoesNotRepeatTheWindowOfARemovedSource` (the window started 35 s before the cut). `windowThatAwaitedARemovedSourceStaysProvisionalInARaisedEpoch` and
  `RestoredLossWindowTest.windowOfARestoreCoversARemovedSourceAfterItsReturn` guard the other half of the rule, and passed before.
  `LossWithinReportedWindow` demands a removed site's writes of the takeover that awaited it and of its raised epochs, and no longer of the next takeover.
