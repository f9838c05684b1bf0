# Bug 103: `WAIT` hung after a leader change

- **Found by** an independent model that tested clients.
- **Symptom.** A sink with every acknowledged write was never counted, and a later switchover reported a loss.
- **Cause.** A write took its position from the leader's state at its completion. That included later, uncommitted writes, which the next leader dropped; or it was zero, if the leadership had just ended.
- **Fix.** The write pipeline gives each operation the position of its own changes, which commits with them.
- **Test.** `ForwardedWritesTest.positionOfAWriteExcludesTheLaterWritesInFlight`
