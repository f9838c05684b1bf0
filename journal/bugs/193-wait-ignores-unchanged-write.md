# Bug 193: `WAIT` counted a sink that lacked a write that changed nothing

- **Found by** an independent model that tested [the replication of adoption evidence](../decisions/adoption-evidence.md) on real processes.
- **Symptom.** After an `SREM` that found nothing, `WAIT 1` counted a disconnected sink. Its promotion and an adoption undid the `SREM`.
- **Cause.** The write took no position.
- **Fix.** A write that changes the evidence or its bounds takes a position, although its key keeps its version.
- **Test.** `UnchangedWriteTest.waitCountsNoSinkThatLacksAnUnchangedWrite`
- **Cost.** While an offer is awaited, such writes count in `pending_writes` and in the lag.
