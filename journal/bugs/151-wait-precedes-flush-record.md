# Bug 151: `WAIT` counted a sink that had not recorded a `FLUSHALL`

- **Found by** an independent model that tested takeover.
- **Symptom.** `WAIT 1` returned in 17 ms over a round trip of 80 ms. After the counted sink was promoted, it adopted all 200 flushed keys from the third site.
- **Cause.** A flush of an empty partition advances no position, and its epoch travels only in the periodic mark.
- **Fix.** The sink's acknowledgement says whether it has recorded the flush, and the source counts it only then.
- **Test.** `UnchangedWriteTest.waitCountsNoSinkThatLacksAFlushOfAnEmptyPartition`
- **Cost.** Four bytes in each acknowledgement of an epoch with a flush. `WAIT` after the first flush also waits for a mark.
