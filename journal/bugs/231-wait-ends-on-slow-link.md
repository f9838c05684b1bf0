# Bug 231: on a slow link, a promoted site stopped waiting for a reachable sink

- **Found by** an independent model that tested the fix of [bug 251](251-refill-before-adoption.md).
- **Symptom.** A promoted site adopted from a reachable sink at 1 Mbit/s while two of its nodes restarted in turn. A partition then accepted writes with 819 of 819 keys stale, and refilled an emptied third site with them.
- **Cause.** Only the gateway that receives a site's frames knew that they were delayed. The sink had moved to a fallback gateway, so the restarted leader saw an idle link and gave up after 6 s. Sites with different node counts needed no restart.
- **Second cause.** Behind a full link the wait ended after 60 s without a page, although a page can be queued behind one of every other partition. Pages of evidence were no progress at all.
- **Fix.** A gateway tells the other leaders of such a backlog, by a forwarded message without packets. Behind a backlog, any page that advances an offer of that sink at the node restarts the timeout.
- **Test.** `AdoptionBarrierTest.waitsForOffersThatASlowLinkDelays`. Both cases failed with `[the updated record of key=...] Expecting actual not to be null`.
- **Cost.** A backlogged gateway sends four small messages a second to each leader. If one partition of a sink is down while its others offer over a full link, that partition refuses writes until up to 60 s after their last page.
