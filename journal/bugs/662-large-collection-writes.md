# Bug 662: a large collection could not be trimmed, copied or combined

- **Found by** two independent models, which tested collections and tried the product as a new user.
- **Symptom.** On a sorted set of 900,000 members, `COPY`, `ZUNIONSTORE` and the removal of a tenth were refused. So were two `LTRIM`s within the documented limits.
  The errors spoke of 20,000 keys for one key, and gave a size just above the limit for any write.
- **Cause.** All changed pages had to fit one log entry, and a set operation's result had to fit the heap. The choice between editing and rewriting a collection used the mean size of its members.
  The size in the error was that at which the command had stopped.
- **Fix.** [Such pages are logged before their write](../decisions/spilled-writes.md), so these commands have no limit. The choice uses the exact size of the remainder.
  A write that is still too large is said to have "at least" its size, and the error counts its pages apart.
- **Test.** `LargeCollectionTest`, whose first two cases were expected failures; `SpilledWriteTest`, with restarts, a promotion, an expiry and a full disk; `CollectionStoreTest`;
  `ValkeyDifferentialTest.repliesToWritesThatExceedOneLogEntryAsValkeyDoes`
- **Cost.** See the decision. Below `cluster_version` 2, such a removal rewrites the collection, and such an addition is still refused.
