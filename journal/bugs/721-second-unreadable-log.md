# Bug 721: a node with an unreadable log did not start on a full disk, or after a second error

- **Found by** the simulation, which then stopped injecting both cases.
- **Symptom.** The start failed if the file `suspended` could not be written, or if the log that replaced the [suspended segments](172-unreadable-log-segment.md) was unreadable too.
- **Cause.** The start wrote that file itself, and the file held only one boundary and one high-water mark.
- **Fix.** The log's writer stores the file before the first new segment, and repeats that like any write. The file lists several suspensions.
  They are restored in order, and only if all are readable, because a later log may hold later votes and entries.
- **Test.** `UnreadableLogTest`: `startsWithAnUnreadableLogOnAFullDisk`, `transientErrorOfTheReplacingLogTooLosesNothing`, and 100 seeds of `repeatedSuspensionsLoseNothing`. The simulation injects both cases again.
- **Cost.** A file with several suspensions has version 2, which 0.4.0 refuses. It is not gated by `cluster_version`: the log opens before the metadata, and 0.4.0 could not start there either.
- **What remains.** If two followers start with unreadable logs while their leader runs, both can receive some entries before it loses its majority. They then keep their new logs,
  and the group waits for `node override-recovery`, although the leader has every entry.
  The expected failure is `UnreadableLogTest.transientErrorOnBothFollowersOfARunningLeaderNeedsNoOverride`.

## An attempt at the rest

In 100 seeds, both followers restarted with unreadable logs within 256 ms, and could read them 30 s later.

| Change | Seeds without a leader |
|---|--:|
| None | 81 |
| The leader sends a recovering follower nothing until its recovery entry is committed | 81 |
| The finding of a lost majority is not stored | 46 |
| Both | 0 |

So there is a second cause. The leader's uncommitted recovery entries make the restored logs unproven, the election must then be unanimous, and the stored finding forbids that.
The finding [prevents a loss](../decisions/disk-rollback.md#a-lost-majority-and-a-second-disk-fault), so neither change was kept.
A fix is left to try: the first change, and a former leader that withdraws the recovery positions which it appended but never committed.
