# Bug 713: expiry fell behind pipelined writes without a bound

- **Found by** an independent model that checked recorded requests against the promises.
- **Symptom.** With 24 connections that pipelined `SET ... PX 1000`, the source held 519,000 keys for 19,000 live ones after 40 s. A sink with a lag of 0.5 s returned keys 20 s after their expiry.
- **Cause.** A partition had one batch of 64 keys in flight, behind all waiting writes. The allowance only skipped the node's permit, so the claim of [background writes](../decisions/background-writes.md) that expiry keeps up with any write rate was wrong.
- **Fix.** Batches enter the write queue first. During a backlog, every 32 expiring records that clients write are followed by a further batch of 64. A position in the expiry index lets several batches be in flight.
- **Tests.** In `DeletionBacklogTest`, `boundsTheExpiredKeysOfPipelinedWriters` had a peak of 38,700 keys against a bound of 8,000. `deletesExpiredKeysAheadOfWaitingWrites` left 1,744 of 2,000 keys behind writes without an expiry time.
- **Cost.** A saturated partition now spends the deletes that it used to postpone, so its peak rate of expiring writes is lower.
