# Bug 77: after a failover and a switchover, a lost write was in no window

- **Found by** an independent model that tested takeover.
- **Symptom.** The first window stayed provisional and ended before the write. The second was final and started after it.
- **Cause.** The new source inherited the unfenced site, but only for the end of its window.
- **Fix.** With an inherited unfenced site, the window starts when all sites last followed one source. Widening it only if that site returns with other writes was not enough: it can first rejoin the replaced source. The simulation's checker now covers every unfenced source.
- **Test.** `LossWindowTest.switchoverInheritsAProvisionalWindow` and `windowCoversAnUnfencedSourceThatRejoinsTheReplacedOne`
- **Cost.** The window spans both changes of source.
