# Bug 700: a source on disks from during a reset never refilled its sink

- **Found by** seed 560502112 of the simulation, before release 0.4.0.
- **Symptom.** The source stopped and resumed serving seven times a second, and the sink stayed a learner.
- **Cause.** The source took the reset for pending, and so discarded the sink's lead. The sink had begun that reset, and so ignored it and reported the same lead in the next session.
- **Fix.** The reset is no longer pending once the sink has begun it. Its lead then stops the source, as after any rollback, until a promotion or a new `sink reset`.
  Repeating the reset by itself was tried, and never ended: a reset needs an epoch above all records of the sink, and the source had reused its epoch.
- **Test.** `InterruptedResetTest.sourceStopsUntilAnUnfinishedResetIsRepeated` failed before. It replaces the expected failure, whose seed no longer reached the case.
- **Cost.** None.
