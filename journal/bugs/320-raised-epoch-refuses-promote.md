# Bug 320: a raise of the source's epoch refused a `promote`, which then acted

- **Found by** `EndedCommandNeverActs` in seed 745, and by an independent model whose `promote` failed at a sink that had missed another sink's reset.
- **Symptom.** `promote` failed with "superseded: site-a is the source in the higher epoch", although site-a was the unreachable source. When the link returned within the lease, site-a handed over.
- **Cause.** The command built its claim before the drain. Unless the source had been drained, it took any higher epoch for a rival's, even a raise of the same epoch.
- **Fix.** The claim is built at the commit, from the source's latest epoch. A command that is superseded has therefore left the drained epoch, and its site accepts no late handover.
- **Test.** `LateRequestTest.raisedEpochOfTheUnreachableSourceDoesNotRefuseAPromotion`, which failed with that message.
- **Cost.** None.
- **The checker was wrong in seed 1088.** A resumed source handed over to a site whose own promotion had succeeded meanwhile.
  That names no new source, because the target rejects it. Such a handover is now checked when its target accepts it.

## Open: a sink that missed a reset needs `--force`

`sink reset` raises the epoch. If a cut-off sink misses that and is promoted, the reset sink refuses it as a promotion that has missed a followed epoch, and `status` names `promote --force --above-epoch`.
Ignoring raises in `EpochClaim.hasLaterBase` was rejected by reasoning: a source also raises its epoch to defeat a rival, whose base then has the same identifier.
`LateRequestTest.sinkThatMissedAResetIsPromotedWithoutForce` is the expected failure.
