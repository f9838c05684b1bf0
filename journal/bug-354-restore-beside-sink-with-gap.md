# Bug 354: a restore adopted lost writes if the sink of the later epoch had a gap

- **Found by** an independent model that tested restores.
- **Symptom.** That of [bug 224](bug-224-restore-adopts-lost-writes.md), with no sink paused.
- **Cause.** The source took a sink's epoch from its complete position, which stays in the earlier epoch until its fullsync ends.
- **Fix.** It takes the epoch of the sink's stream position, which is stored with the offer. A sink without an offer counts too (`laterEpochWithoutWritesKeepsLostWritesLost`).
- **Test.** `RestoreBesideGapTest.laterEpochOfASinkWithAGapKeepsLostWritesLost` failed with `expected: ":-1" but was: ":-2"`.
- **Cost.** The former source's writes in that sink's gap become lost writes too, which need `lost-writes apply`.
- **Limit.** A source that raises its epoch while the former source is still paused forgets the stored offers, and a new leader forgets a sink that had no offer.
