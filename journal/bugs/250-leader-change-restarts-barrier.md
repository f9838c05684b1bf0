# Bug 250: a leader change restarted a promoted site's wait for a silent sink

- **Found by** `AvailableSource` in seed 96, after a longer mark had changed its timing.
- **Symptom.** A node was replaced 3 s after a promotion, while a sink was down. The partition still refused writes 8 s after the promotion.
- **Cause.** Each leader counted the 6 s of silence from 0, so repeated leader changes could extend the wait without limit.
- **Fix.** The silence is part of the sink's stored record. A new leader continues from the last checkpoint.
- **Test.** `AdoptionBarrierTest.leaderChangeDoesNotRestartTheTimeout`
- **The same mistake elsewhere.** In seed 200000336, the rejection of a rival raised the epoch, which also restarted the count. A raise now keeps it.
  `raisedEpochDoesNotRestartTheTimeout` found no writes accepted 7 s after the promotion.
  In seed 400000276, a raise started a new count for a sink that had already offered. Such a sink now continues the longest count
  (`AdoptionEvidenceTest.raisedEpochDoesNotExtendTheWaitToASinkThatHasOffered`).
- **Cost.** At most two bytes per sink in the replication state of a promotion that has ended its wait.
