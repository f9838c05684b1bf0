# Bug 701: the loss window ignored a silent member

- **Found by** an independent model that reviewed the tests of release 0.4.0.
- **Symptom.** A member was promoted by force in a cut. A later promotion reported an empty, final `loss_window`, although that member's writes were lost. Only `unanswered_sites` named it.
- **Cause.** The window spanned only known epochs.
- **Fix.** While a silent member has no open window of its own, `source_fenced` is false, and `start` is at most this member's last contact, in a dry run too. That ends when it returns, is admitted with new disks, or is removed.
  The first fix used only the member's confirmations to the former source, and claimed that no other site knows a time. An independent model refuted that: the candidate has the member's last report.
  Its time is stored with the fork, from cluster version 2. Without either time, as after a restart of the candidate, the window starts with the last epoch that the member is known to have followed.
  A closed window at first excused a silent member too. Seed 100000002 had one that was then promoted by force; `PromotionReportTest.closedWindowOfASilentMemberDoesNotMakeTheLossWindowFinal` failed before.
- **What remains.** A removed, unfenced site stays in `unfenced_removed_sites` alone. The promotion that replaced it has reported its open window, and counting it again would keep every later window open for ever.
- **Tests.** `LossWindowTest.windowStaysOpenFromTheLastContactOfASilentMemberUntilItIsRemoved` and the two tests that follow it failed before. `LossWithinReportedWindow` now rejects a final window that lacks an intact member's epoch.
- **Cost.** A promotion beside an unreachable sink reports an open window, even if it is `lossless`.
