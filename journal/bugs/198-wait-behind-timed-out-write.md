# Bug 198: `WAIT` ignored its timeout behind a timed-out write

- **Found by** an independent model that tested the fix of bug 186.
- **Symptom.** After a write had timed out, `WAIT 1 100`, `BLPOP key 0.1`, `SUBSCRIBE` and `DBSIZE` took 17 s, the rest of the stall.
- **Cause.** Every command that runs alone waited for the connection's timed-out requests.
- **Fix.** Only `PUBLISH` and `FLUSHALL` do, with a timeout ([bug 24](024-unlimited-waits.md)). `WAIT` covers acknowledged writes, which a timed-out one is not.
  `WAIT` also relied on each leader's timer, which a stalled thread does not run. It now stops waiting for a leader 1 s after its own timeout.
- **Rejected.** Ending a pop with a null at its own timeout while its partition is stalled: the list may have elements. It gets the error of any other request.
- **Test.** `OverloadTest.independentCommandsDoNotWaitForATimedOutWrite` and `waitEndsAtItsTimeoutIfALeaderDoesNotAnswer`
- **Cost.** One timer per partition that a `WAIT` asks.
