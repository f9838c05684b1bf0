# Bug 13: a clock step hid lag, and `pending_writes` omitted a partition

- **Found by** a review of the manual; an independent model reproduced both on processes.
- **Symptom.** A sink restarted with its clock set back reported 0.6 s of lag after 9 s, and a window that started after a lost write. A source without a leader reported 0 of 1,000 pending writes.
- **Cause.** A stored time in the future had the age 0. A missing report added 0 to the sum, and a deposed leader reported its own position.
- **Fix.** A leader that finds a stored time in the future makes all such times unknown, durably. `pending_writes` is absent unless a majority has confirmed the leader of every partition during the request. A step that is smaller than the downtime of a restart equals a shorter downtime, and stays undetected.
- **Test.** `UnknownProgressTest.storedTimeInTheFutureIsUnknownEvenAfterItHasPassed` and `leaderWithoutAMajorityReportsNoPendingWrites`, `StatusAggregatorTest`
- **Cost.** A status of the source takes one Raft round trip more, at most 250 ms. Its readers must expect `pending_writes` to be absent.
- **Review.** An independent model confirmed the argument for a reboot only. Within one boot, a stored boot identifier and monotonic time would reveal the step;
  that needs a record on each node, and was not attempted. Expected failure: `UndetectedFaultTest.clockStepDuringARebootHidesNoLag`.
