# Bug 173: `WAIT 1 0` returned 0 on SIGTERM

- **Found by** an independent model that tested clients.
- **Symptom.** A `WAIT` without a timeout returned before a sink held the write.
- **Cause.** A closing connection ended the wait as a timeout does, as in [bug 117](117-pop-at-shutdown.md).
- **Fix.** It ends with an `ERR`. After `TRYAGAIN`, a library would repeat it on a connection without writes, where it succeeds.
- **Test.** `ForwardingTest.waitFailsIfTheNodeStopsBeforeItsTimeout`
- **Cost.** None.
