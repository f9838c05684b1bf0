# Bug 351: a restore adopted nothing from a seeded sink

- **Found by** two independent models that tested restores.
- **Symptom.** The writes that only a seeded sink had received were overwritten by the restored source, unlisted.
- **Cause.** The fix of [bug 210](210-restore-ignores-refilling-sink.md) covered a first fullsync, but not the one after a seed.
- **Fix.** A seeded sink offers to a restored source like any sink with a gap. It stages its repairs, so its transactions are whole.
- **Test.** `RestoreBesideGapTest.adoptsWhatASeededSinkHasReceived` failed with `expected: 5L but was: 1L`.
- **Cost.** A seed that is newer than the restored backup is adopted too.
- **Regressions.** An independent model found two in the first version. A seed changed a restored source that already served clients, and a seed's lost writes were adopted. A seeded sink now offers only during the restore, and only if its seed is part of the history that it was joining. `seedChangesNoSourceThatServesClients` failed with `["undone"]`, and `adoptsNoLostWriteOfASeed` with `["lost"]`.
- **Remainder.** Those two conditions excluded too much: a seeded sink that was paused during the restore, or whose seed had lost writes, offered nothing. A seeded sink now offers after the restore too, if a source has streamed to it. With lost writes in its seed, it offers like a sink in its first fullsync: only changes of the history that it was joining, and no absences. Both cases of `adoptsWhatAPausedOrDivergentSeededSinkHasReceived` failed with 1 of 5 keys, and `adoptsTheReplicatedWritesOfASeedThatIsNewerThanTheBackup` failed too.
- **Cost of that.** `Offer` has a new field. The transactions of such a seed are also listed as conflicts, and a delete that left no tombstone there is not adopted, because an absence may be a lost delete. No client has read that sink.
