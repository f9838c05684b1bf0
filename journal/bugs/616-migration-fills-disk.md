# Bug 616: the store migration filled a disk that had the documented space

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** The migration stopped with `No space left on device`. The new release then refused to start for lack of space, and the old one refused the directory.
- **Cause.** The check reserved space for the partitions that are rewritten at once, but not for the growth of all. Format 3 compresses each medium-sized record by itself, and so loses what similar neighbors had in common.
- **Fix.** Before any change, `GrowthEstimator` compresses a sample of each partition both ways, in memory, and the check adds the difference. Once the old release is excluded, the check no longer refuses: the migration continues one partition at a time, and may use the reserve.
- **Rejected.** A fixed factor has no bound, because the earlier blocks could compress equal values arbitrarily well. A trial conversion needs the disk space that is in question.
- **Accuracy,** in one run with 200,000 JSON profiles: the store grew from 81 to 139 MB, and the estimate was about 76 MiB. It errs upward by design.
- **The first version was incomplete,** as an independent model that tested it found. It ignored records that do not compress by themselves, which grow too because blocks are smaller now. And it opened 4,096 ranges per partition, which took 19 CPU-seconds for 64 small ones. It now models both block sizes, and reads at most 64 ranges.
- **Tests.** `Format2MigrationTest.needsFreeSpaceForTheGrowthOfAllPartitions` and `interruptedMigrationMayUseTheReserve`, both seen failing.
- **Cost.** It reads 20,000 to 40,000 keys per partition, and at least 1/64 of a large one.
