# Bug 452: a clock step during an epoch change hid lag

- **Found by** `LagNeverUnderstated`, seed 300000722 at 8b5ba36.
- **Symptom.** A sink with a full disk could not commit a new epoch. After its clock was set back by 20.4 s, it reported a lag of 16.9 s instead of 37 s.
- **Cause.** A role keeps its times on the monotonic clock. Without one, `status` read the stored wall-clock time, which only a commit corrects ([bug 13](013-clock-step-and-missing-partition.md)).
- **Fix.** Every report corrects its copy of the stored state for a step, also a source's loss window and the forecast of `promote --dry-run`.
- **Test.** `ClockStepTest.stepDuringAStalledEpochChangeHidesNoLag`
- **Cost.** Three clock readings for each partition's status.
