# Bug 627: a full disk refused writes that shrink a paged collection

- **Found by** an independent model that tested collections.
- **Symptom.** `LTRIM`, `ZREMRANGEBYRANK` and `SPOP` from 10,000 members to 10 got `ERR disk full`, and `LPOP` stopped at 170 elements.
- **Cause.** The new record was compared with the header of 51 bytes. Released pages are deleted later, so the write's own rows do not show what it frees.
- **Fix.** The sizes in the previous and the new header count too.
- **Test.** `LowDiskSpaceTest.acceptsWritesThatShrinkAPagedCollection`
- **Cost.** None unless the disk is full.
