# Bug 766: a forwarded write's wait for the partition's thread was not counted

- **Found by** `ForwardedWritesTest.sourceRunsNoWriteThatHasWaitedForHalfOfTheTimeout`, after a change of scheduling.
- **Symptom.** The source ran a forwarded write that had waited there for more than half of `forward_timeout`, which the fix of bug 213 was to prevent.
  Such a write can end in `unknown outcome` instead of `TRYAGAIN`.
- **Cause.** The time of receipt was read on the partition's thread, so it excluded the wait in that thread's queue.
  The test passed only if that thread admitted both writes before it ran the first.
- **Fix.** `NodeForwarder` reads the time when it receives the packet.
- **Test.** `ForwardedWritesTest.waitForThePartitionsThreadCountsTowardHalfOfTheTimeout` sends a write while the thread is blocked.
  Without the fix: `expected: "OVERLOADED" but was: "$1 2"`.
- **Cost.** A forwarded write that waits 2.5 to 5 s for the partition's thread now gets `TRYAGAIN`.
