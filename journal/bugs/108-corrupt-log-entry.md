# Bug 108: one corrupt log entry halted the leader

- **Found by** an independent model that tested one site.
- **Symptom.** The leader exited when a returning follower needed the entry.
- **Cause.** `GroupLog.finishRead` threw on any failed read, also after `EIO` or `EMFILE`.
- **Fix.** An applied entry ends the retained range, so the follower gets a snapshot. For an unapplied entry, a leader hands over and a follower asks for a snapshot; without a leader the read is repeated. The log is not truncated, because a transient error on two nodes would then lose committed entries.
- **Test.** `UnreadableEntryTest`. `WriteAheadLogTest.readOfACorruptEntryReturnsNothingAndIsReported` replaces the test that expected the halt.
- **Cost.** One snapshot, also after a transient error.
