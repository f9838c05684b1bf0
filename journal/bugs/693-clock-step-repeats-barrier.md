# Bug 693: after a backward clock step, each leader change waited for the sinks

- **Found by** an independent model that recorded clients under faults.
- **Symptom.** With a sink cut off, a leader change stalled writes for 1.7 s instead of 0.1 s, for as long as the step.
- **Cause.** The replica's start was stored as a wall time, so after the step every checkpoint seemed to precede it.
- **Fix.** The start is kept on the monotonic clock, and converted when it is compared.
- **Test.** `SourceRestartTest.leaderChangeAfterABackwardClockStepDoesNotWaitForAnUnreachableSink`, seen failing.
- **Cost.** A step between a start and the first election that equals the outage within 5 s hides that outage, as such a step before the start always did.
