# Bug 615: a backup of a source without a lease claimed writes that it lacked

- **Found by** an independent model that tested the operator's tools.
- **Symptom.** The backup lacked a write that the successor had acknowledged 13 s before its `complete_through`.
- **Cause.** A source's backup always had the current time.
- **Why the simulation missed it.** No checker read that time, and seeds with automatic failover took no backup.
- **Fix.** Without a lease, it has the last time that a majority of the members has confirmed, or else the start of the source's epoch. The lease's own end is lost in a restart. The backup is not refused, because that site may have the last copy.
- **Tests.** `AutomaticFailoverTest.backupOfAReplacedSourceIsCompleteOnlyThroughItsLastContact`. `RemovedRuleTest` runs it without the rule, and `Backups` then fails it.
- **Cost.** None.
