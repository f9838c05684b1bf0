# Bugs 365 and 366: pipelines of commands with many keys

- **Found by** an independent model that tested the request path.
- **Symptoms.** After a mass expiry, a small `SET` in a pipeline of `MGET`s was refused for exceeding 20,000 keys (365). 200 pipelined `MSET`s of 1,000 keys took 31 to 164 s instead of 3 s, and delayed other partitions (366).
- **Cause.** A batch had up to 256 commands, whatever their keys. Reads delete expired keys, which counted toward the batch's limit. A run executed only 1,024 keys, but loaded all.
- **Fix.** `SlotQueue` bounds the keys of a batch.
- **Test.** `RequestCostTest.pipelineOfMultiKeyCommandsIsSubmittedInBatchesThatRunWhole`, seen failing.
- **Cost.** Such pipelines take more batches.
