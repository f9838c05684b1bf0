# Bug 380: a new voter restarted as a replica that had lost its log

- **Found by** the simulation: seed 9659 at `32d7739`.
- **Symptom.** A node joined, its disk filled, and the site lost power. One other log was damaged. A partition then elected no leader until an override, although only one of its three logs had a fault.
- **Cause.** A learner reported the end of its recovery before that record was synced, and became a voter. It restarted as `RECREATED`, which counted as a second lost log.
- **Fix.** Until that record is durable, the learner reports no applied entry, so the leader does not promote it.
- **Test.** `RaftGroupTest.learnerBecomesNoVoterBeforeTheEndOfItsRecoveryIsDurable`. Without the fix: `expected: <[0, 1, 2]> but was: <[0, 1, 3]>`. The seed passes with the fix, but its schedule differs.
- **Cost.** A move of a replica waits for one more sync and at most one heartbeat.
