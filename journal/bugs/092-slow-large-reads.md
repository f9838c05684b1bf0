# Bug 92: slow large reads ended a node

- **Found by** an independent model that tested one site.
- **Symptom.** Eight long `ZINTERCARD`s exhausted the heap.
- **Cause.** A permit expired after 5 s, although its holder kept the memory.
- **Fix.** The permits of requests do not expire. Those of the node's own tasks still do, so that a thread blocked by a full disk blocks no other.
- **Test.** `LargeAllocationsTest.requestWaitsForAPermitWithoutATimeout`
- **Cost.** Requests above 4 MiB wait for each other without a limit.
