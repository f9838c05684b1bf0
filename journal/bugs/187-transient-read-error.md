# Bug 187: a transient read error at the start discarded intact logs

- **Found by** an independent model that tested the fix of [bug 172](172-unreadable-log-segment.md).
- **Symptom.** All three nodes got `EIO` from their newest segment for 10 s. The site then answered `LOADING`, also after `override-recovery`.
- **Cause.** That fix counted the segment as corrupt, assuming a readable copy at another node. The next checkpoint superseded its entries.
- **Fix.** A node may give up a segment only once each group has a leader without it. At first the start failed and changed nothing;
  now the node [suspends its segments](172-unreadable-log-segment.md#an-unreadable-segment-at-the-start).
- **Test.** `WriteAheadLogTest.transientDeviceErrorAtTheStartLosesNothing`
