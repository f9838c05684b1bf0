# Bug 204: `promote` advised erasing the only copy

- **Found by** an independent model that tested seeding.
- **Symptom.** The source was lost while one partition of a seeded sink was in its fullsync. `promote` advised emptying that sink, which took back 699 served values.
- **Cause.** The message of [bug 124](124-promoted-seeded-sink.md) assumed that the site holds only the backup.
- **Fix.** It advises a restore at another site, which adopts the sink's newer records.
- **Test.** `SeededSinkTest.promotionIsRefusedUntilTheFirstFullsync`. With the former message, it fails to find "another, empty site".
- **Cost.** None.
