# Bug 101: one large write made other slots answer `TRYAGAIN`

- **Found by** an independent model that tested one site.
- **Symptom.** After 2 s of a large `ZUNIONSTORE`, its partition refused writes.
- **Cause.** The stall detector counted a write that ran on another thread.
- **Fix.** Deferring a write counts as the partition's progress.
- **Test.** `RequestCostTest.deferredWriteIsNoStall`
- **Cost.** None.
