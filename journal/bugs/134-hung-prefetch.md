# Bug 134: a hung read stopped a partition's writes without a handover

- **Found by** an independent model that tested disk faults.
- **Symptom.** Every write of the partition got `TRYAGAIN` for 40 s, while the node reported no failure.
- **Cause.** Writes waited for their prefetch without a timeout, and `StallMonitor` probes no read thread.
- **Fix.** After 1 to 2 s a write runs without its prefetch. A read that still hangs then stalls the partition's thread, which causes a handover.
- **Test.** `PrefetcherTest.hungReadsDelayOperationsOnlyUntilTheirTimeouts`
- **Cost.** One timer per second and partition while reads wait for the device.
