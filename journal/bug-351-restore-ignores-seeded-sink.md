# Bug 351: a restore adopted nothing from a seeded sink

- **Found by** two independent models that tested restores.
- **Symptom.** The writes that only a seeded sink had received were overwritten by the restored source, unlisted.
- **Cause.** The fix of [bug 210](bug-210-restore-ignores-refilling-sink.md) covered a first fullsync, but not the one after a seed.
- **Fix.** A seeded sink offers to a restored source like any sink with a gap. It stages its repairs, so its transactions are whole.
- **Test.** `RestoreBesideGapTest.adoptsWhatASeededSinkHasReceived` failed with `expected: 5L but was: 1L`.
- **Cost.** A seed that is newer than the restored backup is adopted too, with any lost writes that it still holds.
