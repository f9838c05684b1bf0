# Bug 90: concurrent `MGET`s ended a node

- **Found by** an independent model that tested commands.
- **Symptom.** 32 clients that each read 1,000 values of 50 KB exhausted the heap.
- **Cause.** Arrays below 128 KiB were not announced, so each read thread could hold a reply of 64 MiB.
- **Fix.** A reply announces the sum of its small values. A read above 1 MiB is abandoned and repeated among at most four large reads.
- **Test.** `RequestCostTest.replyOfManyMediumValuesIsALargeRequest`, `LargeOperationTest.largeReadsOccupyFewThreads`
- **Cost.** A node runs at most four reads above 1 MiB at once, and repeats up to 1 MiB of each.
