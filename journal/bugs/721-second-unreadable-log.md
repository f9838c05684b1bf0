# Bug 721: a node with an unreadable log did not start on a full disk, or after a second error

- **Found by** the simulation, which then stopped injecting both cases.
- **Symptom.** The start failed if the file `suspended` could not be written, or if the log that replaced the [suspended segments](172-unreadable-log-segment.md) was unreadable too.
- **Cause.** The start wrote that file itself, and the file held only one boundary and one high-water mark.
- **Fix.** The log's writer stores the file before the first new segment, and repeats that like any write. The file lists several suspensions.
  They are restored in order, and only if all are readable, because a later log may hold later votes and entries.
- **Test.** `UnreadableLogTest`: `startsWithAnUnreadableLogOnAFullDisk`, `transientErrorOfTheReplacingLogTooLosesNothing`, and 100 seeds of `repeatedSuspensionsLoseNothing`. The simulation injects both cases again.
- **Cost.** A file with several suspensions has version 2, which 0.4.0 refuses. It is not gated by `cluster_version`: the log opens before the metadata, and 0.4.0 could not start there either.

## Two followers beside a running leader

If most followers started with unreadable logs while their leader ran, the group then waited for `node override-recovery`, although no entry was lost. There were two causes.

1. The leader sent them entries before it noticed that it had no majority. A group that has received an entry does not get its suspended log back.
2. It appended a [recovery entry](006-former-path.md#a-former-host) for each, which made both restored logs unproven. The election then had to be unanimous, and the stored finding of a lost majority forbids that.

In 100 seeds, both followers restarted with unreadable logs within 256 ms, and could read them 30 s later.

| Change | Seeds without a leader |
|---|--:|
| None | 81 |
| The leader sends a recovering follower nothing until its recovery entry is committed | 81 |
| The finding of a lost majority is not stored | 46 |
| Both | 0 |

The finding [prevents a loss](../decisions/disk-rollback.md#a-lost-majority-and-a-second-disk-fault), so it stays.
A former leader could withdraw the positions that it never committed, but it forgets that in a restart, and with five replicas a healthy follower has them too. That was not built.

- **Fix.** The first change, which covers snapshots too. Also, a leader appends a recovery entry only while the voters that count could commit it.
  It thus outdates the logs of at most a minority, and the others win by a majority, which the finding does not forbid. Neither rule relaxes a condition for counting a replica.
- **Test.** `UnreadableLogTest.transientErrorOnMostFollowersOfARunningLeaderNeedsNoOverride`, with three and five replicas and a write in flight. All its 100 seeds fail without the fix.
- **Cost.** A recovering follower's catch-up starts one commit later.
- **What remains.** If those followers have also rebooted, their restored logs have no high-water mark, and look like the older copies against which the finding is stored. The override loses nothing then.
  Telling them apart needs two more states in the vote and in the log, and would still accept an image that was taken during a suspension.
  The expected failure is `UnreadableLogTest.transientErrorAfterARebootOfBothFollowersNeedsNoOverride`.
