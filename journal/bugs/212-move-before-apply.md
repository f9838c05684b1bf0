# Bug 212: a move after a restore deleted the only replica

- **Found by** an independent model that tested membership and disks.
- **Symptom.** With `replication_factor = 1` and one slow sync at the new node, `node replace` after `restore` left a partition without any copy.
- **Cause.** A learner became a voter once it had stored the log. It found only later that it lacked the files of the restore's entry.
- **Fix.** Followers report their applied index, and a learner is current only once it has applied the entries.
- **Test.** `RaftGroupTest.learnerReplacesNoVoterBeforeItHasAppliedTheLog`
- **Cost.** One varint in each response. A move ends only when the new replica applies entries within a second of their commit.
