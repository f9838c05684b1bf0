# Bug 606: `lost-writes apply` repeated half of a transaction

- **Found by** an independent model that tested failover.
- **Symptom.** After a plain failover and failback of two sites, `apply` credited the payee of a lost transfer and kept the payer as a conflict. The payer had been deleted after the transfer.
- **Cause.** The raise of the epoch rolls back the unpublished repair of the rejoining site. The rollback stored an upper bound as the key's `lastTransaction`, because log entries once carried only one bit of it.
  The listing looked that bound up as an exact value, did not find it, and gave the key a group of its own.
- **Fix.** The rollback restores the exact metadata, which log entries have carried since format 4. Independently, a marked key whose transaction is not found makes all marked keys of a slot one group.
  That also covers a rollback that release 0.4.0 has made.
- **Test.** `LostTransactionTest.keepsATransactionInOneGroupAfterARollbackOfItsRepair` listed the two keys of one transaction as two groups.
- **Cost.** None.
