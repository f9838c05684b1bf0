# Bug 123: a forwarding sink refused `SUNIONSTORE` of 20,000 keys into one

- **Found by** an independent model that tested clients.
- **Symptom.** `ERR write exceeds the limit` at a sink, and success at the source.
- **Cause.** `NodeForwarder.forwardBatch` counted keys that are only read toward the limit of written keys.
- **Fix.** Only the source applies that limit, to the keys that a command changes.
- **Test.** `ForwardedWritesTest.keyLimitCountsOnlyWrittenKeys`
- **Cost.** A write of too many keys crosses the link before it is refused.
