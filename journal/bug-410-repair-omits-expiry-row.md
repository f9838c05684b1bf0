# Bug 410: a repair carries a changed expiry without its row (open)

- **Found by** `NoReplacedValueReturns`, seed 200001353 at 6bc5d19.
- **Symptom.** A former source is promoted during its rejoin and serves its own lost write. It then adopts the older value, whose expiry the intermediate source had changed. The key is listed as a conflict.
- **Cause.** After the last offer, the source sends no row of a gap ([bug 240](bug-240-evidence-ends-before-repair.md)). A sink that gets the record by a repair later offers it as a write of the value.
- **Test.** `AdoptionEvidenceTest.repairedExpiryDoesNotReplaceTheValueOfASiteThatIsPromotedDuringItsRejoin`, an expected failure: `STRLEN` returns 1, and then 524288.
- **Attempt.** In `EvidenceSender.sendPage` and `hasSentSkippedRows`, `bounds.isRecording()` replaced `needsRows()`. The script then kept the value, and the other 92 tests of `AdoptionEvidenceTest` and `AdoptionHorizonTest` passed.
- **Why it was not kept.** By the code, after every failover the former source's fullsync, and so its reads, would wait for a row of each key that had such a write during the outage. That delay was not measured, and no seeds ran on the change.
- **Next attempt.** Send those rows only while another sink is still rejoining. The sink that rejoins alone then waits for none.
