# Bug 603: a chunk of a large list made the import's origin evict all keys

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** With 150 MiB free, a list of 4,100 short and then 1,500 long elements made the origin evict all 2,001 keys. A third or more were lost at both ends.
- **Cause.** Each `LRANGE` was sized by the mean of the earlier elements, so one reply had 300 MB. The scans of hashes and sets were sized in the same way.
  Sizes and free memory were also measured only once per page of 2,000 keys.
- **Fix.** No reply is requested without an upper bound. A script reads each chunk in steps of at most 32 entries, and stops at 1 MiB or an eighth of the free memory.
  An element that does not fit skips its key as `low memory`. Without `EVAL`, an origin that can evict must have room for the whole collection. Each batch and chunk is measured directly before it is read.
- **Rejected, by reasoning.** `LINDEX` for each element seeks through the list each time. One `LRANGE` inside a script holds the same 300 MB, only for a shorter time.
- **Test.** `ChunkedImportTest.listOfShortAndThenLongElementsKeepsTheOriginWithinItsMemory` and `eachBatchIsLimitedByTheCurrentFreeMemory`
- **Cost.** One `INFO` per chunk, up to 64 seeks per chunk of a list, and a second measurement of each page's later batches.
  An evicting origin that forbids `EVAL` has more collections skipped and named. A step holds up to 32 elements inside the script, during which the server evicts nothing.
