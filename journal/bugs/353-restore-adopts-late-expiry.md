# Bug 353: a returning source's expiry deleted keys that the restored site had renewed

- **Found by** an independent model that tested restores.
- **Symptom.** The former source was paused during a restore, and expired keys behind a cut. After `sink resume`, they were deleted despite an acknowledged `PERSIST`, unlisted.
- **Cause.** A restored source adopts the unreplicated changes of a former one, and a `PERSIST` that is repeated on a delete has no effect.
- **Fix.** Once the restored site has given a key a new version, a tombstone from the backup's source is listed instead of adopted.
- **Test.** `RestoreOfferTest.expiryAtAPausedFormerSourceDeletesNoRenewedKey` failed with `expected: "1" but was: "$-1"`.
- **Cost.** A tombstone does not show whether its key expired, so a client's `DEL` at that site is superseded too, unless all its sinks had confirmed it or another sink offers it.
- **Regression.** An independent model found that the first version also dropped the deletes that the site had received later as a sink. `adoptsADeleteThatTheSourceOfTheBackupHasShownAsASink` failed with `expected: ":0" but was: ":1"`.
- **Remainder.** The delete still won if its tombstone was purged, or if the paused site had become the source after the backup. The rule now covers any former source, and its absences if it has purged an unconfirmed delete. Both cases of `purgedExpiryOrExpiryAtALaterSourceDeletesNoRenewedKey` failed with `["(absent)"]`.
- **Cost of that.** An absence does not show when its key was deleted. Beyond the tombstone bound, a renewal therefore also supersedes a confirmed delete that only that site offers. The delete is listed.
