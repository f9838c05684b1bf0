# Bug 792: later promotions forgot a removed silent member

- **Found by** an independent model that tested the fix of [bug 790](790-final-window-beside-removed-source.md) on real processes, in 2 of 2 runs.
- **Symptom.** A site is cut off, is promoted by force, and acknowledges writes. Another site's promotion reports an open window, also after `sink remove` of the silent one.
  After a switchover, the new source reported `source_fenced: true` and named no site, although the removed site still took writes. So did the first promotion, if the removal preceded it.
- **Cause.** `PromotionQuorum.listUnansweredSites` took only members, and `unfenced_removed_sites` needed a known epoch.

| Option | Verdict, by reading the code |
|---|---|
| The former source hands its `unanswered_sites` over | Rejected. A failover has no handover, and a removal before the first promotion stays uncovered. |
| Treat every removed site as unfenced | Rejected. A planned removal of a healthy sink would keep all later reports provisional. |
| Store the silence in the site's entry of the members | Chosen. Every site copies that entry with the removal itself. |

- **Fix.** `sink remove` asks the member for a report. Without one, its entry gets `unfenced_since_millis`, its last contact. Each later fork adds such sites to its unanswered ones, and the report lists them in `unfenced_removed_sites`.
  The time is cleared once the site is an exact copy again. If it returns with new disks, the current window then starts at that time.
- **Tests.** `LossWindowTest.laterReportsNameARemovedSilentMemberUntilItIsAddedAgain` replaces the expected failure, for both orders and both kinds of return.
- **Cost.** A dead sink cannot be told from one that is cut off. After its removal, later reports have `source_fenced: false` until a site of that name is added again, as after a lost source; `start` and `lossless` are unchanged.
  `sink remove` can take 3 s longer. The field needs cluster version 2, so a removal before `upgrade finalize` leaves no record.
