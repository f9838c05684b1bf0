# Bug 792: the next switchover forgets a removed silent member (open)

- **Found by** an independent model that tested the fix of [bug 790](790-final-window-beside-removed-source.md) on real processes, in 2 of 2 runs.
- **Symptom.** A site is cut off, is promoted by force, and acknowledges writes. Another site's promotion reports an open window, also after `sink remove` of the silent one.
  After a switchover, the new source reports `source_fenced: true` and names no site, although the removed site still takes writes. Only the earlier source's report keeps the open window.
- **Cause.** `PromotionQuorum.listUnansweredSites` takes only members, and `unfenced_removed_sites` needs a known epoch.
- **Fix to try.** Carry a removed entry of `unanswered_sites` into `unfenced_removed_sites`. There was no attempt yet.
- **Test.** `LossWindowTest.switchoverInheritsTheOpenWindowOfARemovedSilentMember` is the expected failure.
