# Bug 609: expiry was listed as a lost write, and `--overwrite` did not say what it replaces

- **Found by** an independent model that followed the manual as a user.
- **Symptom.** Sessions expired at a cut-off source while clients extended them at its successor. They were listed as lost deletes, and the advised `--overwrite` deleted the live sessions.
  On a leaderboard, `--overwrite` for one lost score erased every score since the failover, without a word.
- **Cause.** The tombstone of an expiry equalled that of a `DEL`.
- **Fix.** Such a tombstone stores the version of the expired record. It is listed only if that version is lost too, which means that a client has written the key or its expiry time.
  `apply --overwrite` first prints the changed keys that it would replace, collections first and with their sizes. Without `--yes` it stops there.

| Where to tell an expiry from a delete | Verdict, by reasoning |
|---|---|
| Compare with the new source's record | Impossible once that record has been extended, which is the harmful case. |
| A flag in the queue | The queue is read only up to 65,536 keys, and overflows in a long cut. |
| One bit in the tombstone | It cannot tell whether the expired record was itself a lost write. |
| The expired version in the tombstone | Chosen. It uses the field of the former origin, which release 0.4.0 skips. |

- **Tests.** `LostExpiryTest` failed in all six cases. `LostWritesTest.overwriteStatesWhatItReplacesBeforeItIsConfirmed` covers the statement.
  Four tests of restores had asserted that an expiry is listed; three now assert the opposite, and one adds a client's `EXPIRE`. `NoSilentLoss` no longer demands that row.
- **Cost.** About 12 bytes per tombstone of an expiry, and one more field in `KeyMetadata`. It is written from `cluster_version` 2.
- **What remains.** A sink that has shown an expiry which a forced promotion lacks still quarantines the key, because serving it again would go back. One lost member of a collection must still be found in `list --json`.

## The statement omitted keys

- **Found by** an independent model that tested this fix. The preview reported 0 keys, and the overwrite revived a key that the source had deleted while it was absent.
- **Cause.** The site's copy has no trace of such a write, or of a tombstone that it has purged.
- **Fix.** The preview accounts for every selected key. After a plain `apply`, all that remain are named as conflicts. Before it, those without a visible change are counted separately. Asking the source would send every value twice.
- **Test.** `LostTransactionTest.previewCountsAKeyWhoseChangeOnlyTheSourceKnows`, which does not compile without the new field.
