# Bug 800: a former source answered outdated reads after a pause of 2 to 5 s

- **Found by** reasoning in [bug 8](008-restarted-source-takes-writes.md).
- **Symptom.** The source's nodes are paused while a sink is promoted. Once resumed, they answer reads as the source until they reach a sink, also with writes that the promotion has lost.
- **Cause.** Writes waited for the sinks after every pause that `PauseDetector` noticed, but the read gate closed only after 5 s without an applied entry.
- **Fix.** The gate treats the end of a pause like the start of the process: it opens once the replica has applied the state of a leader that ran, and did not wait, afterwards. A timer from before the pause no longer opens it.
  The first thread that notices a pause fixes its end, so the leader's next checkpoint follows it, and the detector needs no lock on the read path.
- **Tests.** `SourceRestartTest.formerSourceAnswersNoReadAfterAPauseOfTwoSeconds`; all four cases failed before. `resumedSourceAnswersReadsAfterOneHandshake` bounds the cost.
- **On real processes.** After SIGSTOP for 2.6 to 2.9 s and a promotion, the first `GET` returned the lost write in two of two runs before, and the new value in two of two after.
- **A wrong test.** The expected failure that this replaces paused for 0.84 s, not 3 s: with its links reset, a source is replaced after 0.5 s. That is a cut, which no source can tell from one without a promotion.
  Its source also had no lost write, so it may serve the old value as a lagging sink once it is fenced. `drainedFormerSourceAnswersNoReadAsTheSourceAfterAPause` pauses for 2.8 s, and checks that no read precedes the fence.
- **Cost.** After a pause of 1.5 s, reads at a source with sinks wait as its writes do: one handshake, or 1.5 to 3 s if a sink is unreachable. A follower that was paused alone waits up to 1 s for its leader's next checkpoint.
