# Bug 842: a suspended write waited for its prefetch after the leadership had ended

- **Found by** a model that read the prefetching code.
- **Symptom.** A node that hands over because its disk is slow redirected those writes only after their reads, or one per second if the reads hung. A follower also read the keys of a write before it refused it.
- **Cause.** `Prefetcher` belongs to the replica, and leadership was checked only after it.
- **Fix.** The end of a leadership fails the suspended writes, and a follower refuses writes before the prefetch.
- **Tests.** `UncachedWriteTest.suspendedWriteFailsWhenTheLeadershipEnds` and `followerRefusesAWriteWithoutReadingItsKeys`
- **Cost.** None
