# Bug 701: the loss window ignored a silent member

- **Found by** an independent model that reviewed the tests of release 0.4.0.
- **Symptom.** A member was promoted by force in a cut. A later promotion reported an empty, final `loss_window`, although that member's writes were lost. Only `unanswered_sites` named it.
- **Cause.** The window spanned only known epochs.
- **Fix.** While a silent member has no window of its own, `source_fenced` is false, and `start` is at most the last time that this member has confirmed. That ends when it returns, is admitted with new disks, or is removed.
- **What remains.** If the former source is silent too, no site knows that time, and only `source_fenced` shows the doubt. The only true start would be that of the deployment, which would make the window of every forced promotion useless.
  A removed, unfenced site stays in `unfenced_removed_sites` alone. The promotion that replaced it has reported its open window, and counting it again would keep every later window open for ever.
- **Tests.** `LossWindowTest.windowStaysOpenFromTheLastContactOfASilentMemberUntilItIsRemoved` failed before. `LossWithinReportedWindow` now rejects a final window that lacks an intact member's epoch.
- **Cost.** A promotion beside an unreachable sink reports an open window, even if it is `lossless`.
