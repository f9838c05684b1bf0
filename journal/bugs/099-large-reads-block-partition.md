# Bug 99: large reads blocked a partition thread

- **Found by** an independent model that tested one site.
- **Symptom.** A small `SET` took 4 to 19 s beside large `ZINTERCARD`s.
- **Cause.** Partition threads waited for the same permit as slow reads.
- **Fix.** Requests and the node's own tasks have separate permits. Preempting the read instead would starve it under steady large writes.
- **Test.** `LargeAllocationsTest.partitionTaskDoesNotWaitForRequests`
- **Cost.** One large request and one large task of the node can hold memory at once.
