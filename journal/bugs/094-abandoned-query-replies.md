# Bug 94: unread replies of commands without keys exhausted direct memory

- **Found by** an independent model that tested limits.
- **Symptom.** 80 connections did not read a `PUBSUB CHANNELS` reply of 20 MB.
- **Cause.** Such replies were charged without a check.
- **Fix.** Queries and scans charge their reply like a read, or answer `TRYAGAIN`.
- **Test.** `RequestCostTest.queryReplyBeyondTheClientMemoryIsRefused`
- **Cost.** Not measured separately.
