# Bug 820: one missing old key forced a copy of all files

- **Found by** an independent model that [tested store format 3](../measurements/independent-test-of-store-format-3.md).
- **Symptom.** A replica that was down during the rollback of a repair needed all files in five of six transfers. It also logged that rows did not match their checksums, although nothing was damaged.
- **Cause.** Differences send only a fingerprint of each key below its leaf's version. The receiver gave up at the first fingerprint that it lacked, and the chunks still in flight then failed their checksums, which cover the chunk's number.
- **Fix.** It continues, and locates each missing key between the leaves of the neighboring fingerprints. The attempt fails at its last chunk, and the next token gives those leaves the version zero, so they are sent whole.
  If that attempt lacks a key too, or over a quarter of the bytes would be sent, the files are copied. The format is unchanged.
- **Test.** `DifferenceTransferTest.receivesWholeLeavesAfterFindingThatItLacksOldKeys`. The fallback of `copiesFilesAfterFindingThatItLacksAnOldKey` is now tested by `copiesFilesAfterFindingTwiceThatItLacksAnOldKey`.
- **Cost.** Such a replica scans its metadata twice, and receives the queue and the other tables twice.
