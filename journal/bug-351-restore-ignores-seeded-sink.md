# Bug 351: a restore adopted nothing from a seeded sink

- **Found by** two independent models that tested restores.
- **Symptom.** The writes that only a seeded sink had received were overwritten by the restored source, unlisted.
- **Cause.** The fix of [bug 210](bug-210-restore-ignores-refilling-sink.md) covered a first fullsync, but not the one after a seed.
- **Fix.** A seeded sink offers to a restored source like any sink with a gap. It stages its repairs, so its transactions are whole.
- **Test.** `RestoreBesideGapTest.adoptsWhatASeededSinkHasReceived` failed with `expected: 5L but was: 1L`.
- **Cost.** A seed that is newer than the restored backup is adopted too.
- **Regressions.** An independent model found two in the first version. A seed changed a restored source that already served clients, and a seed's lost writes were adopted. A seeded sink now offers only during the restore, and only if its seed is part of the history that it was joining. `seedChangesNoSourceThatServesClients` failed with `["undone"]`, and `adoptsNoLostWriteOfASeed` with `["lost"]`.
- **Limit.** A seeded sink that was paused during the restore, or whose seed has lost writes, still offers nothing. Both are expected failures in `adoptsWhatAPausedOrDivergentSeededSinkHasReceived`: 4 of its 5 keys are neither kept nor listed.
