# Bug 155: the lost write of a removed former source was in no window

- **Found by** an independent model that tested takeover.
- **Symptom.** After a failover, `sink remove` of the former source, a switchover and `sink add`, the report still said `lossless`.
- **Cause.** A change of epoch dropped removed sites from the unfenced sources.
- **Fix.** Each partition keeps the time from which a former source may have written alone, also after its removal. If the site returns with writes that the history lacks, the window grows to cover them.
- **Test.** `SinkMembershipTest.windowCoversARemovedSourceThatReturnsAfterASwitchover`

## Before the site returns

- **Symptom.** Until `sink add`, a final window omitted those writes. So did one at a source that had joined after the removal.
  The extended simulation also found a sink that was promoted while it was removed, and whose writes no window covered after its return.
- **Cause.** The stored time was used only at the return, and only sites that had seen the takeover had it.
- **Fix.** A window starts at that time and is provisional until the site has answered. Marks name such sites, so later sources inherit them.
  An added site with a position outside the source's history widens the window, back to 1970 if no time is known.
- **Tests.** `windowCoversARemovedSourceUntilItHasRejoined` and `windowCoversASiteThatWasPromotedWhileItWasRemoved`; all three cases failed before.
- **Cost.** After a source is lost for good, every later window is provisional and starts before that loss; `complete_through` and `lossless` are unaffected.
  The first fix avoided that cost, but no site can tell a lost source from one that still writes. One more byte in each mark.
- **Changed**, because of that cost: [later reports](228-restore-forgets-removed-source.md) state a separate window for such a site. The first of these tests was replaced.

## What remains

A cut-off sink is promoted, and its source removes it without hearing of that. Later windows omit its writes until `sink add`.
The other sites' states equal those after the removal of a lost sink, so a fix would make every window provisional after any such removal,
including that of a lossless switchover.
`SinkMembershipTest.windowCoversARemovedSinkWhosePromotionNoSiteHasSeen` is the expected failure.
