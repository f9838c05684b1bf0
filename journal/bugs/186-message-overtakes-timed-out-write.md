# Bug 186: a message overtook a write that had timed out

- **Found by** an independent model that tested the fix of bug 24.
- **Symptom.** A subscriber got a `PUBLISH` before the earlier write of its connection took effect.
- **Cause.** The timeout removed the write from the requests that later ones wait for.
- **Fix.** Messages and `FLUSHALL` also wait for timed-out requests.
- **Test.** `OverloadTest.messageDoesNotOvertakeAWriteThatHasTimedOut`
- **Cost.** They can time out too. Letting every command that runs alone wait caused [bug 198](198-wait-behind-timed-out-write.md).
