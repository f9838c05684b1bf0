# Bug 71: `apply --overwrite` took effect twice across a switchover

- **Found by** an independent model that tested takeover.
- **Symptom.** After a lost reply, a client spent 70 of 100 coins; the repeated command restored 100.
- **Cause.** Only the source that had applied the group knew it.
- **Fix.** The former source commits each group to `SentGroups` before it sends it. Another source applies such a group only if its keys still have the records from the rejoin; otherwise it counts as refused and stays listed.
- **Test.** `LostWriteOrderTest.doesNotRepeatAGroupThatAnEarlierSourceMayHaveApplied`
- **Cost.** One more log entry for each page. Up to one page for each partition may need a correction by hand.
