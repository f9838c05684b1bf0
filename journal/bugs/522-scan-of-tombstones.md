# Bug 522: `SCAN` paged through tombstones

- **Symptom.** After 100,000 deletes in a cut, five keys took 1,813 calls.
- **Cause.** Tombstones counted toward the keys of a step.
- **Fix.** They have their own limit of 4,096, and a step that reaches it ends the page.
- **Test.** `KeyspaceIsolationTest.scanSkipsManyTombstonesInOnePage`: 5,000 tombstones took 91 pages, and now take 2.
