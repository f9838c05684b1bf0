# Bug 187: a transient read error at the start discarded intact logs

- **Found by** an independent model that tested the fix of [bug 172](bug-172-unreadable-log-segment.md).
- **Symptom.** All three nodes got `EIO` from their newest segment for 10 s. The site then answered `LOADING`, also after `override-recovery`.
- **Cause.** That fix counted the segment as corrupt, assuming a readable copy at another node. The next checkpoint superseded its entries.
- **Fix.** Undone: the start fails and changes nothing. A node may give up a segment only once each group has a leader without it,
  but it opens the log before it has peers.
- **Test.** `WriteAheadLogTest.transientDeviceErrorAtTheStartLosesNothing`
- **Cost.** A node with a bad sector in its log must be emptied by an operator.
