# Bug 100: a large write was repeated on the partition thread

- **Found by** an independent model that tested one site.
- **Symptom.** The purge of an input's tombstone stalled other keys for 3 to 12 s.
- **Cause.** Any change of an input's metadata outdated the result, and the repetition ran on the partition thread.
- **Fix.** A purge is no change. An outdated write is deferred again, and expiries in its slot wait for the repetition.
- **Test.** `LargeOperationTest.outdatedWriteIsRepeatedOffThePartitionThreadAndOnlyOnce`
- **Cost.** A batch of expiries can wait for one large write.
