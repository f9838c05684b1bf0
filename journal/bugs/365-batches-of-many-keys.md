# Bugs 365 and 366: pipelines of commands with many keys

- **Found by** an independent model that tested the request path.
- **Symptoms.** After a mass expiry, a small `SET` in a pipeline of `MGET`s was refused for exceeding 20,000 keys (365). 200 pipelined `MSET`s of 1,000 keys took 31 to 164 s instead of 3 s, and delayed other partitions (366).
- **Cause.** A batch had up to 256 commands, whatever their keys. Reads delete expired keys, which counted toward the batch's limit. A run executed only 1,024 keys, but loaded all.
  Each log entry also loaded the keys of 64 waiting operations, of which it took three.
- **Fix.** `SlotQueue` bounds the keys of a batch. That alone left the pipeline at 17 s. An entry now ends once it has read 2,048 keys, and loads no others: 3.0 s in one run.
  One command can still read more than 20,000 expired keys. Separate operations then delete them, and the command runs again. An `MGET` of 200,000 expired keys took 8.6 s.
- **Test.** `RequestCostTest.pipelineOfMultiKeyCommandsIsSubmittedInBatchesThatRunWhole`, seen failing.
  Without the second part, `KeyCountBoundTest.pipelinedWritesReadNoMoreThanSequentialOnes` counted 165,000 reads instead of 30,000, and `readOfMoreExpiredKeysThanOneWriteMayDeleteSucceedsBeforeLaterWrites` got `TOO_LARGE`.
- **Cost.** Such pipelines take more batches.
