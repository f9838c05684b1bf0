# Bug 354: a restore adopted lost writes if the sink of the later epoch had a gap

- **Found by** an independent model that tested restores.
- **Symptom.** That of [bug 224](224-restore-adopts-lost-writes.md), with no sink paused.
- **Cause.** The source took a sink's epoch from its complete position, which stays in the earlier epoch until its fullsync ends.
- **Fix.** It takes the epoch of the sink's stream position, which is stored with the offer. A sink without an offer counts too (`laterEpochWithoutWritesKeepsLostWritesLost`).
- **Test.** `RestoreBesideGapTest.laterEpochOfASinkWithAGapKeepsLostWritesLost` failed with `expected: ":-1" but was: ":-2"`.
- **Regression.** The former source's writes in that sink's gap became lost writes too, which is bug 305.
- **Second cause.** A new leader forgot a sink that had no offer, and adopted the lost writes of a former source that was paused. The replication state now keeps the highest epoch that a sink has reported, with its history ([bug 305](305-restore-revives-delete-in-gap.md)). `RestoreOfferTest.laterEpochKeepsLostWritesOfAPausedSiteLost` failed with `["lost"]`.
- **Not reproduced.** A raised epoch clears the stored offers, but the lost writes stayed lost after `promote --above-epoch`: beside a sink without an offer, and beside one with a gap, there also after a restart. Both tests keep these cases. A raise by `sink reset` is untested.
