# Bug 206: one `dbsize` of GLIDE was too low when a node returned

- **Found by** an independent model that tested the fix of [bug 133](133-glide-dbsize.md).
- **Symptom.** After a graceful restart of one node of three, one call returned 668 to 846 of 1,000, in four of four runs.
- **Cause.** `DBSIZE` looked for a returned node only before it counted. It then waited for the partitions without a leader, and omitted those that the returned node had won.
- **Fix.** It looks after the count. Six restarts then gave only 1,000 or `TRYAGAIN`.
- **Test.** `RoutingTest.refusesDbsizeToGlideIfAReturnedNodeWinsAnElectionDuringTheCount` got `:0` without the fix.
- **Cost.** A refused `DBSIZE` has already read its partitions.
