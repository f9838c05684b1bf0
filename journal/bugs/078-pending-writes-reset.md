# Bug 78: `pending_writes` dropped to 0 after a change of source

- **Found by** an independent model that tested takeover.
- **Symptom.** A cut-off sink lacked 1,000 writes, and the new source reported 0.
- **Cause.** A sink that had not answered counted as complete through the start of the epoch.
- **Fix.** Each mark tells the sinks how many changes the slowest one may lack. They store that, and a new source counts from there. `LagNeverUnderstated` checks `pending_writes` in every simulated status.
- **Test.** `UnknownProgressTest.pendingWritesOfAnUnreachableSinkSurviveSwitchovers`
- **Cost.** Until a sink answers a new source, it has the count of the slowest sink. A mark is about one byte longer.
