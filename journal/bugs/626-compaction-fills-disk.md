# Bug 626: a compaction that did not fit failed in a loop

- **Found by** an independent model that reviewed the design.
- **Symptom.** With 57 MB free and a due merge of 110 MB, the database failed 12 times in 30 s, and the node refused writes for 58% of that time.
- **Cause.** Jobs started without a check of the free space, and the reopened database chose the same job.
- **Fix.** `CompactionSpace` reserves each job's output against three quarters of the free space; smaller jobs pass one that waits. The estimate is the input size or,
  for a requested compaction, the partition's live bytes if that is less, so that a mass deletion frees its space on a full disk. A job that still runs out, as with a quota, delays jobs of its size by 30 s.
- **Test.** `CompactionTest.jobWaitsUntilTheDiskHasSpaceForItsOutput`
- **Cost.** While a job waits, its runs accumulate, and the partition's writes are throttled.
