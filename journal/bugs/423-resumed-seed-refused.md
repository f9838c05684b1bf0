# Bug 423: a seeded sink that was paused during a restore was refused

- **Found by** an independent model that tested the fix of [bug 351](351-restore-ignores-seeded-sink.md), of which it is a regression.
- **Symptom.** With default settings, the resumed sink was refused until `sink reset`, which discards its seed.
- **Cause.** It sent a key list to a source that served clients. Each record of the backup in its gap was then an undecidable absence below the horizon that it had inherited.
- **Fix.** After the restore, a seeded sink offers like one in its first fullsync: records and tombstones, but no absences.
- **Test.** `RestoreBesideGapTest.refusesNoResumedSeededSinkForTheKeysOfItsGap`, seen failing.
- **Cost.** Deletes that left no tombstone at that sink are not adopted, and its transactions are also listed as conflicts. No client has read it.
