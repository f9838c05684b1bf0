# Bug 668: two value formats missed their link cost

- **Found by** an independent model that tested replication.
- **Symptom.** An edit of a gzip value of level 7 or 8 cost 3,969 bytes. A new order of 300 members such as `"item123456":7` cost 979, for 255 bytes of information.
- **Cause.** Levels 7 and 8 have the header of level 6, and were not tried; Java's `GZIPOutputStream` writes that header at every level. Such members move by additions to their numbers, which `MoveDetector` ignored.
- **Fix.** All levels are tried for that header. An addition counts as a replacement if its number follows a letter or ends a JSON name.
  Wrong guess: every addition could count. The benchmark's inventories were then parsed in 94 to 100% of the repairs, which took two to fifteen times as long.
- **Test.** `InflatedDeltasTest.reproducesGzipValuesOfEveryLevel` and `ReorderingTest.reordersMembersWhoseNamesDifferOnlyInANumber`. The scripts now cost 23 and 273 bytes.
- **Cost.** A gzip value from a compressor other than zlib is compressed nine times instead of five in a failed attempt.
