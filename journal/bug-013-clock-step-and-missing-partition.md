# Bug 13: a clock step hid lag, and `pending_writes` omitted a partition

- **Found by** a review of the manual; an independent model reproduced both on processes.
- **Symptom.** A sink restarted with its clock set back reported 0.6 s of lag after 9 s, and a window that started after a lost write. A source without a leader reported 0 of 1,000 pending writes.
- **Cause.** A stored time in the future had the age 0. A missing report added 0 to the sum, and a deposed leader reported its own position.
- **Fix.** A leader that finds a stored time in the future makes all such times unknown, durably. `pending_writes` is absent unless a majority has confirmed the leader of every partition during the request. A step that is smaller than the downtime of a restart equals a shorter downtime, and stays undetected.
- **Test.** `UnknownProgressTest.storedTimeInTheFutureIsUnknownEvenAfterItHasPassed` and `leaderWithoutAMajorityReportsNoPendingWrites`, `StatusAggregatorTest`
- **Cost.** A status of the source takes one Raft round trip more, at most 250 ms. Its readers must expect `pending_writes` to be absent.

## Steps that leave no time in the future

An independent model confirmed the argument about downtime for a reboot only. A step of 20 s after 30 s of lag also hid 20 s after a restart of the process,
after a leader change, and at the successor of a source whose clock had stepped.

- **Fix.** The state stores the boot's identifier and the difference between its wall and monotonic clocks. When that difference falls, the leader
  moves all stored times back and commits them. A provisional loss window grows to span the readings from before and after the step.
- **Test.** `ClockStepTest`. The checkers now tolerate 3 ms for a site that has had one node and one boot.
- **Cost.** 17 bytes of state, and one log entry after a step or after a leader change between machines.
- **No fix** for a step during a reboot: the disk and both clocks equal those after a shorter downtime. Expected failure: `UndetectedFaultTest.clockStepDuringARebootHidesNoLag`.
- **Open** for a new leader whose clock is behind the former leader's: the two share no monotonic clock. Nodes could measure their offsets while both run, which was not
  attempted. Treating every inherited time as unknown was rejected, because any leader change during a cut would start the loss window in 1970.
  Expected failure: `ClockStepTest.leaderWithASlowerClockHidesNoLag`.
