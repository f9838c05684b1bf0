# Bug 135: a corrupt file of the stored metadata blocked every move

- **Found by** an independent model that tested disk faults.
- **Symptom.** 10 of the node's 12 moves remained after 90 s, until it was restarted.
- **Cause.** A damaged engine completes no flush until it is replaced, and only partitions replaced theirs.
- **Fix.** Both metadata stores hold only a header, which is in memory. A damaged one is rewritten into a new generation, so a crash leaves the old or the new files.
- **Test.** `RocksEngineTest.damagedHeaderStoreIsRewrittenAndCompletesItsFlushes`
- **Cost.** None.
