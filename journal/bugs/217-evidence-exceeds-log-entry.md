# Bug 217: a transaction of `EXPIRE`s halted a promoted source

- **Found by** an independent model that tested the fix of bug 190.
- **Symptom.** While an offer was awaited, `EXPIRE` on 20,000 keys of 1,000 bytes made a log entry of 85 MB, and the leader's node exited. So did short keys whose rows held 4 KiB.
- **Cause.** The limits and the heap reservation ignored the evidence. The entry held each key four times, and each whole row.
- **Fix.** A row is stored under a digest of a long key, which leaves three copies, and the largest transaction fits. The evidence is estimated and reserved before the write.
- **Test.** `AdoptionEvidenceTest.largestTransactionOfExpiriesFitsALogEntry`, `refusesATransactionWhoseRowsExceedALogEntry`
- **Cost.** A transaction whose entry would still exceed 74 MiB, because of the commands that its rows already hold, is refused. One of more than 16 such keys reads each row twice.
- **Open.** The second test is the expected failure for that refusal. A row is stored whole, so avoiding it needs another layout of the table, which was not tried.
