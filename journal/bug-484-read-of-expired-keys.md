# Bug 484: a read of very many expired keys delays its partition (open)

- **Found by** an independent model that tested the fix of [bug 365](bug-365-batches-of-many-keys.md).
- **Symptom.** On a busy host, `EXISTS` of 300,000 expired keys delayed a write of another slot by 4 s. Before that fix, the read was refused.
- **Cause.** `WritePipeline.repeatAfterExpiry` puts all deletes at the head of the partition's queue.
- **Not fixed.** At the tail they would still delay later writes. They need to be submitted one at a time while the read blocks its slot, which was not tried.
- **Test.** `KeyCountBoundTest.deletesOfExpiredKeysThatAReadHasFoundDoNotDelayOtherSlots` is the expected failure.
