# Bug 146: an open transaction delayed `PUBLISH`

- **Found by** an independent model that tested the fix of bug 130.
- **Symptom.** Beside an open transaction of 45 MB, a message of 64 KiB to 2,000 subscribers took 6 to 7 s instead of 0.1 s.
- **Cause.** `FanOutPacer` waited for the memory of all clients to fall.
- **Fix.** It waits only for unsent messages, and only once for those that stall. That message takes 0.1 s.
- **Test.** `FanOutPacerTest`
- **Cost.** One more shared counter per queued message.
