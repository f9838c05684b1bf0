# Bug 494: a backup fails in a rolling restart (open)

- **Found by** an independent model that tested the fix of bug 492.
- **Symptom.** `backup` exits with 1 once each node has been down in turn. Nothing is lost, and repeating the command resumes it.
- **Cause.** `SiteConnection` tries each entry address once per backup, not once per request.
- **Not fixed,** and it has no test.
