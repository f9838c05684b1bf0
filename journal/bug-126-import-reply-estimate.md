# Bug 126: `import` still made its origin evict keys

- **Found by** an independent model that tested import.
- **Symptom.** Four lists of integers made the origin evict 1,252 of 12,000 keys. The import warned afterwards.
- **Cause.** `MEMORY USAGE` was taken as the reply's size, which was three times larger.
- **Fix.** The estimate adds 40 bytes per entry. A list under `list-compress-depth` can expand 88 times more, which a batch now allows for.
  If one list does not fit with that factor, it is measured with `LRANGE`, in growing pages sized for elements of 64 KiB or the largest so far.
  By reasoning, a page can still be too large where many far larger elements follow small ones.
- **Failed attempt (bug 184).** Measuring with a script skipped the lists of a user without `EVAL`.
- **Test.** `ImportTest.listWhoseReplyExceedsTheOriginsFreeMemoryIsSkipped` and `compressedListIsSkippedOnlyIfItsReplyExceedsTheOriginsFreeMemory`
- **Cost.** More collections are skipped at a nearly full origin.
