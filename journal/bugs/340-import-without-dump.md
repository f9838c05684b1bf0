# Bug 340: `import` skipped lists if its origin forbade `DUMP`

- **Found by** an independent model that tested the fix of [bug 126](126-import-reply-estimate.md).
- **Symptom.** Five uncompressed lists of 500 KB were skipped as `low memory`, with 50 MiB free.
- **Cause.** A list that could not be measured was assumed to be compressed 88 times.
- **Fix.** If `DUMP` is refused, a script adds up the elements' lengths. It holds one element at a time, and reads 500 per call.
- **Rejected.** `list-compress-depth` says nothing about lists that were created under an earlier setting.
- **Regression.** A second model showed that Redis 6.2 leaves the nodes decompressed after `LINDEX`, so the script made it evict 1,699 of 3,025 keys. It now runs only from Redis 7 (`measuresNoListByScriptAtAnOriginBeforeRedis7`, seen failing).
- **Remains.** Without both `DUMP` and that script, such lists are still skipped and named, because even one element could make the origin evict keys.
  The import then exits with 1, and copies them once the origin has `noeviction` (`namesAListThatItCannotMeasureAndExitsWith1`).
- **Test.** `ImportTest.compressedListIsSkippedOnlyIfItsReplyExceedsTheOriginsFreeMemory` failed with `expected: 3000L but was: 0L`.
- **Cost.** One round trip per 500 elements, and one entry in the origin's script cache.
