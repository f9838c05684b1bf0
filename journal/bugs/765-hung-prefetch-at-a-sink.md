# Bug 765: a hung read stopped a sink's partition without a handover

- **Found by** a model that read the prefetching code. It was not reproduced on real processes.
- **Symptom.** The partition stops replicating, while its leader reports no failure.
- **Cause.** The fix of [bug 134](134-hung-prefetch.md) covered clients' writes only. `InboundPipeline` waited for its prefetch without a timeout, and `StallMonitor` probes no read thread.
- **Fix.** After 1 s the partition's scheduler reads by itself. A read that still hangs then stalls it, which causes a handover.
- **Test.** `HungPrefetchTest`
- **Cost.** One timer per prefetch that needs the disk.
