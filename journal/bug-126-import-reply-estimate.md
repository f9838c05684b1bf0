# Bug 126: `import` still made its origin evict keys

- **Found by** an independent model that tested import.
- **Symptom.** Four lists of integers made the origin evict 1,252 of 12,000 keys. The import warned afterwards.
- **Cause.** `MEMORY USAGE` was taken as the reply's size, which was three times larger.
- **Fix.** The estimate adds 40 bytes per entry. By reading, a list under `list-compress-depth` is still underestimated; only the warning covers it.
- **Test.** `ImportTest.listWhoseReplyExceedsTheOriginsFreeMemoryIsSkipped`
- **Cost.** More collections are skipped at a nearly full origin.
