# Bug 27: commands failed on healthy sites, or acted late

- **Found by** the simulation, whose tests had been relaxed to wait or retry.
- **Symptoms and causes.**
  1. `lost-writes apply` belonged to one session, and failed when a change of gateway ended it. During a cut it had no timeout, because a sink never ends a silent session.
  2. A `sink reset` raises the source's epoch after its command has returned, which cancelled the drain of a `switchover` or `promote`.
  3. The new test found that this raise was unconditional. A partition that had not yet seen a committed handover made its site the source again, if its identifier was the higher one.
- **Fixes.**
  1. The next session of the same epoch repeats the unanswered page. The command fails after 10 s without a stream, or five sessions without a reply.
  2. A drain starts again if its site has raised the epoch and is still the source.
  3. The raise goes through `EpochArbiter`, which makes it only while the metadata names the site as the source.
- **Tests.** `InterruptedCommandTest`; 8 of its 12 cases failed before. The retry in `LosslessHandover` and the wait in `RivalEpochTest` are gone.
- **Cost.** `apply` at a sink without a session is refused after 10 s, not at once.
- **What no fix can remove.** A `promote` whose node crashes gets no reply, and the source cannot learn of the crash at once. Its
  [lease](087-refused-promote-acts-later.md) limits the handover to the next 5 s.
  Asking the node again before the commit only shortens that time, because it can crash while its reply is in transit. Leaving the commit
  to the node has the same gap between its proposal and the commit. The handover is lossless, and repeating the command reports it.
  `LateRequestTest.sourceDoesNotHandOverAfterThePromotingNodeHasCrashed` is the expected failure.
