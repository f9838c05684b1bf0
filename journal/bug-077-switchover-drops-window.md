# Bug 77: after a failover and a switchover, a lost write was in no window

- **Found by** an independent model that tested takeover.
- **Symptom.** The first window stayed provisional and ended before the write. The second was final and started after it.
- **Cause.** The new source inherited the unfenced site, but only for the end of its window.
- **Fix.** If an inherited unfenced site returns with writes that the source lacks, the window starts when all sites last followed one source.
- **Test.** `LossWindowTest.switchoverInheritsAProvisionalWindow`
- **Cost.** The window spans both changes of source.
