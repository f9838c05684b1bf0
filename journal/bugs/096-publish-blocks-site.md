# Bug 96: one `PUBLISH` stopped every node

- **Found by** an independent model that tested limits.
- **Symptom.** Matching 5,000 long patterns blocked each node's event loop for 20 to 42 s.
- **Cause.** The limits bounded one match, not their number.
- **Fix.** Matching is metered (`WorkMeter`). A costly message, and those behind it, move to the broker's thread; a costly query or `EXEC` moves to the script thread.
- **Test.** `RequestCostTest.costlyMatchingLeavesTheEventLoop`, `messagesKeepTheirOrderBehindACostlyOne`
- **Cost.** Messages wait behind a costly one.
