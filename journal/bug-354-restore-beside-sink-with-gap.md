# Bug 354: a restore adopted lost writes if the sink of the later epoch had a gap

- **Found by** an independent model that tested restores.
- **Symptom.** That of [bug 224](bug-224-restore-adopts-lost-writes.md), with no sink paused.
- **Cause.** The source took a sink's epoch from its complete position, which stays in the earlier epoch until its fullsync ends.
- **Fix.** It takes the epoch of the sink's stream position, which is stored with the offer. A sink without an offer counts too (`laterEpochWithoutWritesKeepsLostWritesLost`).
- **Test.** `RestoreBesideGapTest.laterEpochOfASinkWithAGapKeepsLostWritesLost` failed with `expected: ":-1" but was: ":-2"`.
- **Cost.** The former source's writes in that sink's gap become lost writes too, which need `lost-writes apply`.
- **Limit.** A new leader forgets a sink that had no offer, and adopts the lost writes of a former source that was paused. This is an expected failure in `RestoreOfferTest.laterEpochKeepsLostWritesOfAPausedSiteLost`, with `["lost"]`.
- **Not reproduced.** A raised epoch clears the stored offers, but the lost writes stayed lost after `promote --above-epoch`: beside a sink without an offer, and beside one with a gap, there also after a restart. Both tests keep these cases. A raise by `sink reset` is untested.
