# Bug 802: a synchronous write that changed no byte was acknowledged without any sink

- **Found by** an independent model that read the fix of [bug 745](745-wait-for-unchanged-write.md); the simulation reproduced it.
- **Symptom.** Just after a cut, the source acknowledged such a write of a synchronous key, although no sink had heard from it since.
  If acknowledgements arrive late enough for a promotion to finish meanwhile, a `DEL` of a key that the successor has created succeeds and has no effect. Only the missing confirmation was reproduced.
- **Cause.** The write does not advance the position, so the sinks' last acknowledgements already covered it.
- **Fix.** It counts a sink only once that has acknowledged a later change, or a packet that was sent after the write. `WAIT` uses the same check.
- **Test.** `SynchronousKeysTest.unchangedWriteNeedsALaterAcknowledgement`; both cases failed before.
- **Cost.** Such a write takes the documented round trip.
