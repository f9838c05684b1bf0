# Bug 359: a handover waited for every queued slow write

- **Found by** an independent model that tested the request path.
- **Symptom.** While 50 clients repeated a large `ZUNIONSTORE`, a node restart made the partition's other slots answer `CLUSTERDOWN` for 9 to 17 s.
- **Cause.** A leader that hands over refuses new writes, and ran the deferred ones first, one at a time.
- **Fix.** If a large operation is pending, the handover fails all writes that are not yet proposed, as the end of a leadership does. They have had no effect, and are redirected. The script's longest gap is now 0.19 s.
- **Test.** `LargeOperationTest.handoverDoesNotWaitForSlowWrites`, seen failing. `writeThatAHandoverHasFailedDoesNotRunWithAnEarlierPermit` fails without the guard in `LargeOperations.startExecution`.
- **Cost.** The next leader repeats the one slow write per lane that had started.
