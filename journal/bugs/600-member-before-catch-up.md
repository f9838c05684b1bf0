# Bug 600: a re-added sink became a member before it had caught up

- **Found by** an independent model that tested changes of the members.
- **Symptom.** The sink that had confirmed 300 synchronous writes was removed. A sink that had been removed earlier was added again, and promoted without force at 15% of its fullsync. All 300 writes were absent.
- **Cause.** The source made a site a member once its report said "exact in this epoch". That holds for any position, also for the one at which the site was removed.
- **Why the simulation missed it.** Exemption 2a took every removed site without a later write for a separate deployment, even one that had stored its new membership.
- **Fix.** `CatchUpBarrier`, which both ways into the membership pass. See [the decision](../decisions/counting-sites.md).
- **Tests.** `MemberCatchUpTest.readdedSinkIsNoMemberBeforeItHasTheConfirmedWrites`. `RemovedRuleTest` runs it without the barrier, and `SynchronousWritesSurvive` then fails it.
- **Cost.** An addition or admission waits for one more mark and its acknowledgement: up to 250 ms and a round trip. Requests are unaffected.
