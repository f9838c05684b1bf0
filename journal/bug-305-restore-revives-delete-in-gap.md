# Bug 305: a restore revives keys whose purged deletes only the former source knows

- **Found by** an independent model that tested the fix of [bug 354](bug-354-restore-beside-sink-with-gap.md), which causes it.
- **Symptom.** After a failover, the new source is restored from an older backup while its sink is in a fullsync. Keys that the former source had deleted in that sink's gap return. They are not listed if their tombstones are purged.
- **Cause.** The former source offers either all its own writes or none, and the sink's later epoch now selects none.
- **Not fixed.** To offer only the writes from before the failover, it needs the sink's history, which `Open` does not carry. That was not tried. Offering all writes is bug 354, which deletes permanent keys.
- **Test.** `RestoreBesideGapTest.revivesNoKeyWhoseReplicatedDeleteOnlyTheFormerSourceKnows` is the expected failure.
