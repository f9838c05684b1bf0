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

## A new leader with a slower clock

- **Symptom.** After 35 s of lag, a leader whose clock was 20.4 s behind its predecessor's reported 15.44 s. A time in the new leader's future made the lag unknown.
- **Fix.** Each node's heartbeat carries its boot identifier and monotonic time. `PeerClocks` keeps the offset to each boot, from the fastest of the last 32 heartbeats.
  A new leader converts the stored setting to its own boot, so the difference of the wall clocks becomes an ordinary backward step.
- **Rejected.** Treating every inherited time as unknown would start the window in 1970 after any leader change during a cut. A round trip would bound the offset from the
  safe side, but would then find a step at every leader change among equal clocks. The one-way estimate is too low by one transit time within the site.
- **Tests.** `ClockStepTest.leaderWithASlowerClockHidesNoLag` ("15.44 to be between [35.0, 37.0]"), `sourceLeaderWithAFasterClockLeavesTheLagKnown` ("1.800001318499E9") and `PeerClocksTest`.
- **Cost.** 16 bytes in each heartbeat, within control format 3. A forward difference is not compensated, so each return of leadership to a faster clock during a cut overstates the lag by it.
- **Open** if the new leader's process has not heard from the boot that stored the times, as after a power loss of the site or in a restore on other machines. Offsets are not stored, and a reboot can step either clock.
  For a restore no fix exists except a window from 1970: a backup from a clock that is 10 s ahead equals one that was taken 10 s later.
  Seeds 400002330 and 400002901 at 6bc5d19 fail for that reason, with leads of 2.3 and 12.3 s, and 400000050 just before ff7a4ba with 0.7 s. Expected failure: `restoreWithASlowerClockCoversTheWritesAfterItsBackup`.
