# Bug 67: adoption replaced the winner's write and listed nothing

- **Found by** an independent model that tested takeover.
- **Symptom.** After a forced promotion, the winner had its rival's earlier value, and no site listed the winner's.
- **Cause.** Only concurrent transactions were reported.
- **Fix.** `AdoptionConflicts` lists the loser of every concurrent pair: the source's record that adoption replaces, and a sink's change that the source drops without having had it. No site knows which write was later, so the higher origin still wins.
- **Test.** `AdoptionHorizonTest.listsTheWinnersWriteThatAdoptionReplaces`
- **Cost.** More conflicts to discard after a failover.
