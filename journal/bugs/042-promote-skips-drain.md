# Bug 42: `promote` skipped the drain of a healthy source

- **Found by** an independent model that tested takeover.
- **Symptom.** On a busy link, or after its own node had paused, `promote` reported `unreachable` or `interrupted` and lost writes.
- **Cause.** `SourceDrain` took elapsed time without a whole packet for silence of the source.
- **Fix.** Silence is summed per completed poll, and restarts after a local pause or a partition that did not answer. Data that is arriving on any link counts as contact. Link heartbeats do not, or one surviving node of the source would block a failover.
- **Test.** `ApparentSilenceTest.promotionIsRefusedWhileALargeFrameArrives` and `promotionIsRefusedAfterAPauseOfItsNode`
- **Cost.** One status query more per failover. After a local pause or election, 4 s of silence are needed.
