# Bug 210: a restore overwrote the newer records of a sink in its first fullsync

- **Found by** an independent model that tested backup and restore.
- **Symptom.** 28,000 values that only the sink had were replaced by the backup's, and nothing was listed.
- **Cause.** A sink offered only data that its readers can have seen.
- **Fix.** It offers its records to a restored source, but no absences. Its transactions may be incomplete, so they are listed as conflicts.
- **Test.** `RestoreOfferTest.adoptsFromASinkInItsFirstFullsyncAndListsItsTransactions`
- **Cost.** Those records cross the link twice.
