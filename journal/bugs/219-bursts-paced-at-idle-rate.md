# Bug 219: a burst was paced at the rate of an idle link

- **Found by** an independent model that tested the fix of [bug 32](032-live-writes-in-fullsync.md).
- **Symptom.** One second after a pause of the sink, 8 MB lagged 3.0 s on an idle link of 1 Gbit/s. At 50 Mbit/s, recurring bursts lagged 2.1 s without any fault.
- **Cause.** For 4 s after any congested sample, the rate was at most twice the average delivery rate, even if the sender had been idle.
- **Fix.** That average counts as the capacity only if the connection filled its window behind a queue for half of the averaging time. The capacity does not decay while the sender is idle.
- **Test.** `LinkPacingTest.deliversEachBurstWithinTwoSeconds`. After the first burst, the longest took 3.15 s before the fix, 1.5 s with it, and 1.5 s without any limit.
- **Failed attempt.** The window's own estimate of the queue stays high during a drain, and still caused a burst of 4 s. Each chunk's delay is used instead.
