# Bug 97: reads of a small value blocked an event loop

- **Found by** an independent model that tested limits.
- **Symptom.** `SRANDMEMBER key -60000000`, or a `ZINTERCARD` that repeats one key, blocked a node for up to 38 s.
- **Cause.** The record's size alone decided whether a read ran on the event loop.
- **Fix.** Commands charge their work to a `WorkMeter`. A read beyond the event loop's limit is repeated on the read pool, and beyond that pool's limit among the large reads.
- **Test.** `LargeOperationTest.costlyReadOfACachedKeyLeavesTheEventLoop`, `RequestCostTest`
- **Cost.** A thread-local access per record, member and reply element.
