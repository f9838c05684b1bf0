# Bug 224: a restore adopted writes that a failover had lost

- **Found by** an independent model that tested the fix of [bug 200](200-restore-ignores-former-source.md), which caused it.
- **Symptom.** Keys expired at a cut-off former source, while its successor had made them permanent. After the successor's restore, all 200 were deleted everywhere.
- **Cause.** The former source offered all its writes, although the other sink's history showed which were lost.
- **Fix.** The source asks for them only once every awaited sink has answered, and only if neither those nor its history have a later epoch.
- **Test.** `RestoreOfferTest.writesThatALaterEpochHasLostStayLostWrites`
- **Cost.** One more handshake with each sink.
- **Limit.** If the operator pauses every sink of the later epoch, the source cannot know of that epoch, and adopts those writes.
