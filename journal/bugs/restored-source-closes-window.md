# A restored site closed the window of its former disks as empty

- **Found by** `LossWithinReportedWindow` in a restore seed.
- **Symptom.** A source loses its disks with unreplicated writes, is restored from a backup that precedes its epoch, and is promoted by force while cut off. Once it rejoins its successor, that site reports the earlier promotion as lossless.
- **Cause.** A partition with data that lacks the branch of one of its site's epochs concludes that it has never forked it, and closes the period without writes. That holds only on the disks that had the candidacy.
- **Fix.** A site marks an epoch of its own as `orphaned` if it first hears of it from another site. Its partitions close such a period with an unknown last write, so the window stays.
- **Rejected.** Distrusting only restored partitions misses an emptied site that was refilled in a lower epoch. Distrusting all would report windows for candidacies that were superseded during their fork.
- **Test.** `RestoredSourceWindowTest`, which failed before the fix.
