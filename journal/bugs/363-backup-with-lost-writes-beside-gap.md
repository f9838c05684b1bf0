# Bug 363: a backup's lost writes replace the data of a sink with a gap

- **Found by** an independent model that tested restores.
- **Symptom.** If the later epoch's sink has not finished its fullsync after the failover, a restore keeps all lost writes of the backup, unlisted.
- **Not fixed.** Reverting a key needs its state at the failover, which no site has: the backup has overwritten it, and the sink's is older. Taking the sink's value would also undo replicated writes, and split their transactions. Keeping all lost writes leaves whole transactions, and takes no key back.
- **Rejected by reasoning.** The slots that the sink has completed could be reverted alone. The source's history would still contain the lost writes, so another sink that has shown them would not offer them, and would go back.
- **Test.** `RestoreBesideGapTest.lostWritesInABackupReplaceNothingAtASinkWithAGap` is the expected failure.
