# Bug 9: a successful `promote` was undone later

- **Found by** the simulation.
- **Symptom.** An isolated sink was promoted while the source streamed to the third site. At the heal it was demoted, and its writes became lost writes.
- **Cause.** Two sites had acknowledged writes, so one had to lose, and the report did not say that this one could.
- **Fix.** The report and `status` have the field `revocable`, which is true until another site has accepted the promotion.
- **Not fixable.** An isolated site cannot tell a cut from the loss of both other sites, and must be promotable in the second case.
- **Test.** `SourceDrainTest.promotionIsRevocableUntilASiteAcceptsIt`
- **Cost.** None.
- **Review.** An independent model confirmed the argument. Letting the promotion win would take back the source's acknowledged writes instead, and the third site has shown those.
  Expected failure: `UndetectedFaultTest.isolatedPromotedSiteKeepsItsAcknowledgedWrite`.
