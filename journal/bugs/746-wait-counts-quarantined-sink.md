# Bug 746: `WAIT` counted a sink that refused the written key

- **Found by** an independent model that tested the fixes of `WAIT`.
- **Symptom.** After a forced promotion, `WAIT 2` returned 2 although one sink answered `DIVERGED` for the key and refused `promote`. Nothing was lost.
- **Cause.** The count ignored the sink's quarantined keys.
- **Fix.** A sink with quarantined keys in a partition is not counted. Synchronous keys still accept it, because they promise only survival.
- **Test.** `SiteWaitFreshnessTest.sinkWithQuarantinedKeysIsNotCounted`
- **Cost.** `WAIT` counts one sink less until the quarantine is resolved.
