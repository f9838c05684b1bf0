# Bug 425: a restore took back transactions that a former source had shown as a sink

- **Found by** an independent model that tested the fix of [bug 421](421-restore-adopts-lost-flush.md), of which it is a regression.
- **Symptom.** After two changes of source and a restore beside a sink in a fullsync, 50 of 50 slots returned to the backup's values. They were listed only as conflicts. With purged tombstones, the site lost 600 keys instead of being refused.
- **Cause.** A slot with a lost transactional write was listed instead of adopted, also if it had changes of an earlier source, which do not become lost writes.
- **Fix.** The rules of bugs 305, 421 and 422 no longer apply to a site that holds another site's change which the restored source lacks. It offers as it did before them.
- **Test.** `RestoreBesideGapTest.adoptsATransactionThatAFormerSourceHasShownAsASink` failed with `["1", "1"]`.
- **Cost.** For such a site, bug 305 remains: its own replicated writes count as lost writes.
