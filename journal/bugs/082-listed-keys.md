# Bug 82: the start of a fullsync exhausted the source's heap

- **Found by** an independent model that tested replication.
- **Symptom.** With two sinks and 1.4 million changed keys in 256 partitions, the source ended within 25 s.
- **Cause.** Listed keys, sketch indexes and version requests were bounded only per session.
- **Fix.** Each read of a page or sketch first reserves its result in a budget of the node, which is released after the last repair. Version requests and the bits of withheld changes stay within the partition's share. A session that has waited 1 s for the pool reads a small page within its share, so stalled sessions cannot stop it.
- **Test.** `ReplicationMemoryTest.sourceBoundsTheListedKeysOfAllPartitions`
- **Cost.** Fewer partitions list keys at once, and a small heap has fewer requests in flight.

The same audit changed more places:

- The entries that publish staged records reserve their heap (`ReplicationMemoryTest.publicationOfStagedRecordsWaitsForMemory`).
- That made `DefaultSizeOutageTest` hang. A session kept a grant that it no longer needed while its partition published, and all publications waited for the pool. It now returns such a grant.
- A rejoining former source staged up to 1 MiB of tombstone keys per partition at once, and ended with `OutOfMemoryError` after 2 million lost deletes. A page now stays within the partition's share, and can end within one version (`ReplicationMemoryTest.formerSourceStagesItsLostDeletesInEntriesWithinItsShare`).
- Each version request opened a snapshot, and so kept a write buffer, while it waited for the rate limit. The node's read admission now precedes it (`ReplicationMemoryTest.sinkBoundsTheSnapshotsOfThrottledReads`).
- A link drops and logs a packet above the frame limit instead of halting the node (`LinkHubTest.dropsAPacketAboveTheFrameLimitAndDeliversTheNext`).
