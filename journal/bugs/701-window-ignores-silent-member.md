# Bug 701: the loss window ignored a silent member

- **Found by** an independent model that reviewed the tests of release 0.4.0.
- **Symptom.** A member was promoted by force in a cut. A later promotion reported an empty, final `loss_window`, although that member's writes were lost. Only `unanswered_sites` named it.
- **Cause.** The window spanned only known epochs.
- **Fix.** While a silent member has no open window of its own, `source_fenced` is false, and `start` is at most this member's last contact, in a dry run too. That ends when it returns with its disks.
  The first fix used only the member's confirmations to the former source, and claimed that no other site knows a time. An independent model refuted that: the candidate has the member's last report.
  Its time is stored with the fork, from cluster version 2. Without either time, as after a restart of the candidate, the window starts with the last epoch that the member is known to have followed.
  A closed window at first excused a silent member too. Seed 100000002 had one that was then promoted by force; `PromotionReportTest.closedWindowOfASilentMemberDoesNotMakeTheLossWindowFinal` failed before.
- **Tests.** `LossWindowTest.windowStaysOpenFromTheLastContactOfASilentMemberAlsoAfterItsRemoval` and the two tests that follow it failed before. `LossWithinReportedWindow` now rejects a final window that lacks an intact member's epoch.
- **Cost.** A promotion beside an unreachable sink reports an open window, even if it is `lossless`.

## After its admission with new disks, or its removal

- **Found by** an independent model that reviewed the fix.
- **Symptom.** The window then became final, and its `start` moved past that member's lost writes.
- **Cause.** Only a member with unchanged disks counted as silent. A report from the new disks also counted as a contact of the former ones.
- **Fix.** Both cases keep `start`. The admission closes the window at its own time, which the source stores from cluster version 2; below that the window stays open. A removal closes nothing, as for a former source.
  A former source whose window was open at the fork needs no such rule: the handshake of its new disks closes that window.
- **Tests.** Both cases of `LossWindowTest.finalWindowCoversASilentMemberThatIsAdmittedWithNewDisks`, and the end of the test above, failed before.
- **Cost.** If a sink is destroyed before a promotion, that promotion's final window starts at the sink's last contact. If the sink is removed afterwards, it stays provisional. Later promotions are not affected.
