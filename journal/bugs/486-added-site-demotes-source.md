# Bug 486: `sink add` of a promoted site demotes the source

- **Found by** an independent model that tested takeover.
- **Symptom.** With two sites, the sink was removed, promoted and flushed as a drill. After `sink add`, it became the source, and the former one kept 0 of 110 keys.
- **Cause.** The two sources meet, and the higher epoch wins. `sink add` does not contact the site, so it cannot refuse.
- **Not fixed.** The arbiter cannot simply reject the added site: if that site has really taken over, the same commands bring the former source back, and the new source would lose.
  `sink add` would have to ask the site for its epoch over the link and require a confirmation. That needs a new message, and was not tried.
- **Test.** `known-issues/takeover/sink_add_demotes_live_source.py`
- **Fixed** in 0.4.0 by [promises and members](../decisions/promises-and-members.md): `sink add` asks the site, and refuses it without `--force`. The test is now `MembershipRuleTest.addingASiteThatWasPromotedInADrillDeposesNoSource`.
