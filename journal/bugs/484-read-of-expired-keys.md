# Bug 484: a read of very many expired keys delayed its partition

- **Found by** an independent model that tested the fix of [bug 365](365-batches-of-many-keys.md).
- **Symptom.** On a busy host, `EXISTS` of 300,000 expired keys delayed a write of another slot by 4 s. Before that fix, the read was refused.
- **Cause.** `WritePipeline.repeatAfterExpiry` put all deletes at the head of the partition's queue. At the tail, they would still delay later writes.
- **Fix.** The read is suspended and blocks only its slot. `KeyExpirer` submits 256 deletes at a time, each batch after the previous one has committed.
- **Cost.** The read takes one commit per 256 expired keys.
- **Test.** `KeyCountBoundTest.deletesOfExpiredKeysThatAReadHasFoundDoNotDelayOtherSlots`, which was an expected failure.
