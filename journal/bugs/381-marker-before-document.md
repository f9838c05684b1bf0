# Bug 381: a new site did not restart after a crash during its first `node add`

- **Found by** the simulation: seed 7482 at `32d7739`.
- **Symptom.** All nodes of a site lost power just after its first election, when a waiting `node add` had committed. No node started the metadata group again.
- **Cause.** Each node created its site marker when it saw the added member, before it had stored any document. A node without a document starts the group only by a bootstrap, which the marker forbids.
- **Fix.** A node creates the marker only once it has stored a document. It hosts no partition before that.
- **Test.** `MembershipTest.newSiteRestartsAfterCrashDuringItsFirstNodeAddition`. Without the fix, the node had only its configured document: `Expecting actual: ["a-1"] to contain exactly ["a-1", "a-2"]`. The seed passes with the fix, but its schedule differs.
- **Cost.** An empty node that rejoins a grown site creates a missing marker up to one tick after its first flush.
