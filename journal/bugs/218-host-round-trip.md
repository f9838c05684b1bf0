# Bug 218: an outdated mark accepted a log that another host had extended

- **Found by** an independent model that tested the fix of [bug 6](006-former-path.md).
- **Symptom.** A node moved to a second host and back, and later started from the directory left on the second host. 20 of 20 writes were lost.
- **Cause.** The first host's mark was still within the log, so the return needed no recovery, and the group recorded none.
- **Fix.** A mark proves nothing if a later segment shows a completed sync.
- **Test.** `WriteAheadLogTest.markProvesNothingAfterARunOnAnotherHost`
- **Cost.** Such a return counts as a reboot.
