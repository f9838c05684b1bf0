# Bug 69: keys returned after `FLUSHALL` at a promoted site

- **Found by** an independent model that tested takeover.
- **Symptom.** Adoption revived 20 of 20 keys, and `apply` without `--overwrite` another 20.
- **Cause.** The flush deleted only the keys that the source held.
- **Fix.** Each partition records the epoch of the flush before it scans, and its marks carry that to the sinks. Writes of lower epochs are then conflicts in adoption and in `apply`.
- **Test.** `UnchangedWriteTest.adoptionRevivesNoFlushedKey`, `applyRevivesNoFlushedKey`
- **Cost.** One more log entry for each partition, and up to 9 bytes in each mark.
