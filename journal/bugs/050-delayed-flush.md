# Bug 50: a delayed `FLUSHALL` request deleted later writes

- **Found by** an independent model that tested commands.
- **Symptom.** A request that a cut inside the site had delayed deleted keys after `FLUSHALL` had returned.
- **Cause.** A request between nodes had no expiry.
- **Fix.** A procedure that changes state starts only with a token that its node issued within 2 s (`RequestLeases`), and the caller does not finish before the lease of any node that it gave up on has expired. The deletion checks the lease again when it is evaluated. A deadline in the request was rejected, because it needs synchronized clocks. The same covers metadata changes, `lost-writes apply` and `discard`, `override-recovery`, site creation and the start of a restore.
- **Test.** `LateRequestTest.delayedFlushKeepsALaterWrite`
- **Cost.** One more round trip inside the site for each such call, so for each page of `FLUSHALL`; not measured. A call whose node stops answering ends up to 2 s later. Control messages have version 3.
