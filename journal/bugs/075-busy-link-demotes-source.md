# Bug 75: an isolated promotion demoted a source that streamed over a busy link

- **Found by** an independent model that tested takeover.
- **Symptom.** The source lost its role while two large values were on their way to the third site.
- **Cause.** A stream counted as live only with a whole packet every second. A partition that did not answer in 800 ms counted as having no stream.
- **Fix.** A stream stays live while its connection transfers a backlog. The arbiter waits for an election before it omits a partition.
- **Test.** `ApparentSilenceTest.isolatedPromotionDoesNotDemoteASourceThatSendsALargeFrame`
- **Cost.** A site with a leaderless partition accepts a promotion up to 5 s later.
