# Bug 126: `import` still made its origin evict keys

- **Found by** an independent model that tested import.
- **Symptom.** Four lists of integers made the origin evict 1,252 of 12,000 keys. The import warned afterwards.
- **Cause.** `MEMORY USAGE` was taken as the reply's size, which was three times larger.
- **Fix.** The estimate adds 40 bytes per entry. A list under `list-compress-depth` can expand 88 times more, which a batch now allows for.
  If one list does not fit with that factor, it is measured with `DUMP`. That reply holds the nodes still compressed, each with its full length.
  Where `DUMP` is refused, the factor applies. Where `MEMORY USAGE` is refused, nothing bounds a collection, so it is skipped if the origin can evict.
- **Failed attempt.** Measuring with growing pages of `LRANGE` still took the origin beyond `maxmemory` where large elements followed small ones. Even one element can be too large.
- **Failed attempt (bug 184).** Measuring with a script skipped the lists of a user without `EVAL`.
- **Test.** `ImportTest.listWhoseReplyExceedsTheOriginsFreeMemoryIsSkipped` and `compressedListIsSkippedOnlyIfItsReplyExceedsTheOriginsFreeMemory`, and `listOfSmallAndThenLargeCompressedElementsEvictsNoKey`
- **Cost.** More collections are skipped at a nearly full origin.
