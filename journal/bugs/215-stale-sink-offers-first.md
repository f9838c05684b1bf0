# Bug 215: a stale sink's offer made the source refuse the current sink

- **Found by** an independent model that tested the runbooks.
- **Symptom.** A restore beside a current sink and a formerly removed one stayed at `LOADING`. The advised `sink reset` revived 200 of 200 deleted keys.
- **Cause.** The keys had been adopted once before, so their origin was outside both sinks' histories, and only their version showed that the current sink had had them. Adoption from the stale sink replaced that version, after which the current sink's purged deletes were undecidable.
- **Fix.** The row of an adopted key also stores its version at the sink, and `AdoptionRule` looks for all three in a history.
- **Test.** `AdoptionHorizonTest.staleSinkRevivesNoAdoptedKeyThatTheCurrentSinkHasDeleted`
- **Cost.** One more version in each such row, and one read of it when a second sink disagrees.
