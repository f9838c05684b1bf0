# Bug 440: a cancelled `lost-writes apply --overwrite` replaces a later write (fixed later, as [bug 711](711-late-overwrite.md))

- **Found by** a review of the fix of bug 371, and confirmed in the simulator only.
- **Symptom.** The link stalls with a page on it, and the command is cancelled. A client writes the key at the source, and the link recovers before its connection times out. The page then replaces that write.
- **Cause.** The cancellation stops only the sender. Without `--overwrite` the source's own check keeps the write, and a connection that has timed out delivers nothing.
- **Not fixed.** A command whose node has crashed cannot wait for its page. A lease in the page would only bound the delay, and would fail large pages on a slow link.
- **Attempt.** The source refused to overwrite a version after the sender's last acknowledged position, which precedes the page on the same connection. That needs no new field, and the expected failure passed.
  But a key that clients write more often than once per round trip was refused: `overwriteAppliesALostWriteToABusyKey` applied 0 of 1 writes. Those are the keys that need `--overwrite`, so it was not kept.
- **Why.** The source cannot tell a write before the cancellation from one after it. A complete fix would block the page's keys at the source, have the sender confirm the page, and refuse it after a timeout. That needs new messages, and stalls clients.
  Until then a cancelled page has the unknown outcome of any write whose connection has closed.
- **Test.** `CancelledApplyTest.cancelledApplyKeepsALaterWrite`: one expected failure, and two cases that pass.
- **Now a stated limit** in `docs/reference/limits.md`: the source receives the same messages as from a command that still runs over a slow link. The test asserts that bound.
