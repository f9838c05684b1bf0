# Bug 440: a cancelled `lost-writes apply --overwrite` replaces a later write (open)

- **Found by** a review of the fix of bug 371, and confirmed in the simulator only.
- **Symptom.** The link stalls with a page on it, and the command is cancelled. A client writes the key at the source, and the link recovers before its connection times out. The page then replaces that write.
- **Cause.** The cancellation stops only the sender. Without `--overwrite` the source's own check keeps the write, and a connection that has timed out delivers nothing.
- **Not fixed.** A command whose node has crashed cannot wait for its page. A lease in the page would only bound the delay, and would fail large pages on a slow link.
  Overwriting only the versions that the sender has seen would never apply a write to a busy key.
- **Test.** `CancelledApplyTest.cancelledApplyKeepsALaterWrite`: one expected failure, and two cases that pass.
