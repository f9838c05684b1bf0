# Bug 422: a restore refused a former source beside a sink that had purged tombstones in its gap

- **Found by** an independent model that tested the fix of [bug 305](305-restore-revives-delete-in-gap.md), of which it is a regression.
- **Symptom.** `restore` exited with 1 and the site stayed `LOADING`, for a key that no client had deleted.
- **Cause.** The sink's horizon made the former source's replicated records undecidable, which refuses their site. Once such a record had replaced one of the backup, the sink's repeated offer was refused instead.
- **Fix.** A replaced source is not refused; its undecidable changes are listed and become lost writes. During the restore, its adopted writes in a sink's gap stay, like the backup's records.
- **Test.** `RestoreBesideGapTest.refusesNoSiteIfTheSinkHasPurgedTombstonesInItsGap`, seen failing.
- **Cost.** Those changes appear in two lists.

## Bug 424: the sink is refused beside a former source without lost writes

The same model showed this older case. Such a site offers like an ordinary sink, and its records are adopted first. The sink in the fullsync lacks them below its horizon, and is refused while the restore waits.
No site can tell whether that sink has never received a key, or has received and purged its delete. Keeping the record would turn the refusal into an unlisted revival, as in bug 350.
The expected failure is `refusesNoSinkWithAGapBesideALosslessFormerSource`.

Fixed in 0.4.0, where [a restore is a promotion](../decisions/restore-as-promotion.md). The test is now `RestoreBesideGapTest.combinesAFormerSourceWithASinkThatHasPurgedTombstonesInItsGap`.
