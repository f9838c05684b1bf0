# Bug 178: a paused sink did not stop a rolled-back source

- **Found by** an independent model that tested backups.
- **Symptom.** A source restarted from a snapshot in which its sink was paused, and served old values beside that sink's newer ones.
- **Cause.** Only a session's `Hello` was checked for writes that the source has lost, and a paused sink has no session.
- **Fix.** A `ProbeReply` carries the sink's position and run identifier, and gets the same check.
- **Test.** `PausedSinkDataTest.pausedSinkStopsARolledBackSourceUntilItsReset`
- **Cost.** Two more fields in each reply.
