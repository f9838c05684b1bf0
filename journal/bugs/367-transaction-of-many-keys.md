# Bug 367: a transaction that read many keys stalled other partitions

- **Found by** an independent model that tested the request path.
- **Symptom.** While one transaction read 500,000 keys and wrote one, a `SET` of another partition took 2.2 s.
- **Cause.** The partition's thread read every key to prefetch it, to select a lane, and to validate the result of the read pool.
- **Fix.** An operation with more keys than a write may change goes to the slow lane without those reads. The leader reports each change to the running operations, so validation reads only the changed keys. The `SET` took at most 0.36 s in one run.
- **Test.** Without the fix, `KeyCountBoundTest.operationAboveTheKeyLimitReadsItsKeysOnlyOnTheReadPool` counted 25,000 reads on the partition's thread, and `PrefetcherTest.startsNoReadsForAnOperationOfTheSlowLane` failed.
  `LargeOperationTest.runsAgainIfItsKeyExpiresMeanwhile` fails if the leader reports no change.
- **Cost.** Such an operation waits for the node's other slow writes, and reads its keys one at a time.
