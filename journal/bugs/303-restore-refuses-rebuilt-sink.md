# Bug 303: a restore refused a sink that had been rebuilt since the backup

- **Found by** an independent model that tested restores.
- **Symptom.** The restored site stayed at `LOADING`, and advised a reset of the newest sink.
- **Cause.** The backup recorded that the evidence for that removed sink had been discarded, and adoption compared only the sink's name.
- **Fix.** The restored source drops that record if the sink is complete through the backup's position.
- **Test.** `RestoreOfferTest.adoptsFromASinkThatWasRebuiltAfterItsEvidenceWasDiscarded` failed with `[]` instead of `["new"]`.
- **Limit.** A rebuilt sink that is still in its first fullsync is refused as before.
