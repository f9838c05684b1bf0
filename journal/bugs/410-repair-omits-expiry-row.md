# Bug 410: a repair carried a changed expiry without its row

- **Found by** `NoReplacedValueReturns`, seed 200001353 at 6bc5d19.
- **Symptom.** A former source was promoted during its rejoin and served its own lost write. It then adopted the older value, whose expiry the intermediate source had changed. The key was listed as a conflict.
- **Cause.** After the last offer, the source sent no row of a gap ([bug 240](240-evidence-ends-before-repair.md)). A sink that got the record by a repair later offered it as a write of the value.
- **First attempt.** Sending the rows for as long as the source records them kept the value. It was dropped because every rejoin would then wait for a row of each key that had such a write during the outage.
- **Fix.** The rows of a gap are sent while an offer is awaited, or while another sink is unrepaired. Only such a sink can take over with a newer value. A sink that rejoins alone waits for no row.
- **Test.** `AdoptionEvidenceTest.repairedExpiryDoesNotReplaceTheValueOfASiteThatIsPromotedDuringItsRejoin` failed: `STRLEN` returned 1, and then 524288.
- **Cost.** While two sinks are unrepaired after a takeover, the fullsync of each first waits for the rows of its gap, as it already did while an offer was awaited. That delay was not measured.
