# Bug 710: a purged lost delete of a key that the new source had changed was not listed

- **Found by** a review of the manual's stated limits.
- **Symptom.** A cut-off source deletes a session, and purges the tombstone at `replication.tombstone_max_bytes`. Its successor extends the session. The key lives on, and no list names it.
- **Cause.** Without a tombstone, an absent key was listed only if the new source's record preceded the fork, or if a sink had shown the absence.
- **Fix.** If a slot group may have purged a lost delete, every key that the site lacks and the new source has is listed. It is `uncertain` unless the record precedes the fork, and so is never applied.
  A bounded filter of purged keys would list fewer, but costs a row per purge exactly when space is short.
- **Test.** `LostWriteListTest.listsAPurgedDeleteOfAKeyThatTheSourceHasChangedAsUncertain` found an empty list. `NoSilentLoss` has lost its exemption for deletes without a tombstone.
  `QuarantineTest.purgedTombstonesMakeCreatedKeysUncertain` had asserted the omission.
- **Cost.** After such a purge, the keys that the new source has created are listed too, and `apply` exits with 1 until they are discarded.
