# Bug 483: queued calls retained evicted scripts

- **Found by** an independent model that tested clients.
- **Symptom.** 624 queued `EVALSHA` calls of different scripts of 1 MB ended a node with `OutOfMemoryError`.
- **Cause.** A call was charged for its digest, but kept the script after the cache had evicted it.
- **Fix.** A transaction is charged once for each script that it calls.
- **Test.** `ScriptTest.queuedCallsAreChargedOnceForEachScriptThatTheyRetain`
- **Regression.** An independent model found that the first version retained a refused call, uncharged (`transactionRetainsNoCallThatItHasRefused`).
- **Cost.** Those scripts count toward the 64 MiB of a transaction.
