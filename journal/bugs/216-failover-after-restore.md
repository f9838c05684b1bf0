# Bug 216: a failover during the fullsync after a restore refused the other sink

- **Found by** an independent model that tested the runbooks.
- **Symptom.** A promoted stale sink lacked up to 2,850 of 4,000 keys that the connected sink had, and refused that sink.
- **Cause.** The restored source's history forked at the backup, although it had adopted everything from the newest sink. Its stream moved that sink's complete position back to the backup, and gave the stale sink a tombstone horizon from after it. No site was then known to have applied the purged deletes.
- **Fix.** The source adopts from the sink with the highest complete position first, and then takes that sink's history (`RestoredHistory`). No other site has stored the old history, because no stream has started. All sinks then offer against the new one, usually nothing. The result no longer depends on which sink answers first, and a really undecidable key refuses the stale sink.
- **Second cause.** A horizon in a later epoch was always assumed to hide deletes of an abandoned one. It cannot if the promoted site had followed only the offering sink's history.
- **Test.** `RestoredHistoryTest.failoverDuringTheFullsyncAfterARestoreRefusesNoSink`, `undecidableKeyRefusesTheStaleSinkInEitherOrder`
- **Cost.** Adoption starts only when every sink has answered, or is paused or removed; the site answered `LOADING` until then already. Each sink repeats its handshake once.
- **Rejected by reasoning.** With concurrent offers and a change of history at the end, a delete that a stale sink has purged can leave neither a tombstone nor a horizon above the newest sink's position.
- **Regression (bug 272).** A restore without `--above-epoch` starts in a low epoch and raises it. The first version kept that epoch after the sink's higher ones, so a promoted stale sink claimed the whole history and adopted nothing. A random sequence of runbooks found it; the test's case with `aboveEpoch` 0 shows it.
- **Third cause.** The history is fixed once the site serves clients, so a sink that was paused until then is adopted from as after a promotion. The stream moved its complete position back and replaced its history, and a failover then refused it as above.
- **Fix of that.** A sink stores the history and complete position that a stream takes from it, and sends them with its offer. A horizon inside that prefix hides no delete from it. This also applies after a promotion. `failoverDuringTheFullsyncAfterARestoreRefusesNoResumedSink` failed with `expected: 200L but was: 24L`. `Offer` and the replication state have a new field.
- **Limit.** The prefix counts only for a horizon in the last epoch that it shares with the source, because a later horizon may cover the deletes of an abandoned epoch. A sink keeps only its last prefix. Otherwise it is refused and its keys are listed, as in bug 10. That happens if the source changed between the backup and a purged delete; the test's case `switchesSource` is the expected failure. Accepting any horizon of the prefix was rejected by reasoning: the inherited horizon is one maximum, so it does not show whether the backup had lost deletes, whose keys the sink would revive.
