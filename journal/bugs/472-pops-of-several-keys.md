# Bug 472: pops of several keys bypassed the limit of 32 MiB

- **Found by** an independent model that tested the fix of [bug 213](213-waiting-pops-hold-memory.md).
- **Symptom.** A sink forwarded any number of attempts on one large list if the pops also named other keys.
- **Causes.** A pop started with an attempt unless all its keys had waiters. A pop that its first key's size refused was admitted for its next key, but rewrote the first.
- **Fix.** One key with a waiter makes a pop start with the read. A later key admits a pop only if every element of the earlier ones has an attempt.
- **Test.** `ForwardingTest.recordSizeLimitsTheAttemptsOfAPopWithSeveralKeys`; all three cases failed before.
- **Cost.** Such a pop sees an element of its other keys only once it has reached the sink, or at its timeout.
- **Not changed.** A pop that times out while the sink has none of its keys still asks the source, one at a time per set of keys.
