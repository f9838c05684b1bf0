# Bug 358: a costly `EXEC` across slots was never answered

- **Found by** an independent model that tested the request path.
- **Symptom.** The transaction's memory leaked, and after six of 20 MB every client's writes got `TRYAGAIN`.
- **Cause.** Its queries had moved to the script thread, so `CROSSSLOT` was thrown in the callback of a future that nobody read.
- **Fix.** The continuation answers the error itself. Any other exception in a continuation closes the connection and releases its memory.
- **Test.** `RequestCostTest.costlyTransactionAcrossSlotsIsRefused`, seen failing with a read timeout.
- **Cost.** None.
