# Bug 630: planned leader moves failed queued writes

- **Found by** an independent model that saturated a site with more data than cache.
- **Symptom.** Writes got `CLUSTERDOWN` while leaders returned to a restarted node.
- **Cause.** `clients.hold_timeout` counted from a command's arrival. One that had queued for 2 s and then met a handover failed at once. A handover between busy nodes can itself take longer than that.
- **Fix.** The timeout counts only time without a Raft leader, from the first refusal. While a leader is elected but drains or applies its log, the command is held for up to `clients.stall_timeout` more.
  A node without a replica of the partition does not know its Raft state, and holds for `clients.hold_timeout`.
  The wait for the memory of a reply had the same mistake, and also starts at the first refusal now.
- **Tests.** `LimitsTest.timeInAQueueDoesNotCountAsAWaitForMemory`; `OverloadTest.writeThatMeetsAHandoverAfterALongQueueIsRepeated` and `writeIsHeldWhileAnElectedLeaderIsNotServingYet`.
- **Cost.** At a leader that loses its majority, a queued write gets its `CLUSTERDOWN` up to 2 s later.
