# Bug 66: a sink showed part of a transaction whose other command changed nothing

- **Found by** independent models that tested fullsync and takeover.
- **Symptom.** During a fullsync, one read returned `done` with a lock that the transaction had deleted. A promotion kept that.
- **Cause.** A write was marked as a transaction only if it changed several keys.
- **Fix.** It is marked if it accesses several keys, by reading too.
- **Test.** `UnchangedWriteTest.repairShowsNoTransactionBeforeAChangeThatItDependsOn`
- **Cost.** More staging in a fullsync, and larger groups of lost writes.
