# Bug 350: a restore deleted the keys that a sink had not received yet

- **Found by** an independent model that tested restores.
- **Symptom.** The source was lost during a fullsync, and restored from a backup that was ahead of the sink. Backed-up keys that nobody had deleted were missing at all sites, unlisted.
- **Cause.** The sink had inherited its source's tombstone horizon with the first repair. Below that horizon, every absence at the sink counted as a purged delete, even where the sink had a gap.
- **Fix.** A backed-up record that is in the sink's history, but beyond its complete position, is kept.
- **Test.** `RestoreBesideGapTest.keepsTheKeysThatTheSinkHasNotReceived` failed with `[missing keys] expected: 0L but was: 200L`.
- **Limit.** If the sink has applied the delete of such a key, and has purged its tombstone beyond the bound, the key returns. The sink then has the same state as one that never had the key. A refusal would end in `sink reset`, with the same result. `revivesNoKeyWhoseDeleteTheSinkHasPurgedInItsGap` is the expected failure.
