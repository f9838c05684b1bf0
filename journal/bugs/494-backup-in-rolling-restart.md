# Bug 494: a backup failed in a rolling restart

- **Found by** an independent model that tested the fix of bug 492.
- **Symptom.** `backup` exited with 1 once each node had been down in turn.
- **Cause.** `SiteConnection` tried each entry address once per backup.
- **Fix.** It tries each once per request.
- **Test.** `SiteConnectionTest.failoverReturnsToANodeThatHasRestarted`
