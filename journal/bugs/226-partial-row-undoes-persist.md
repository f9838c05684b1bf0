# Bug 226: a site that was promoted with a gap undid a `PERSIST`

- **Found by** an independent model that tested the fix of bug 220.
- **Symptom.** Keys got their earlier expiry time back and expired, unlisted.
- **Cause.** A streamed write extended the sink's span over the writes of its gap. After its promotion, that site took another sink's complete row for a known one.
- **Fix.** A streamed write names its row's previous change. A sink that lacks it starts a separate span.
- **Test.** `ReplayableRowTest.streamedWriteDoesNotCoverTheWritesOfAGap` fails without the fix: `Expecting value to be false but was true`.
- **Cost.** One varint for each streamed write.
