# Bug 501: `lost-writes apply` passed the commit of a switchover

- **Symptom.** Between 2 and 14 applied writes left the former source's list, and the new source lacked them (5 of 5 runs).
- **Cause.** The apply had its own admission check, which read the drain but not the directive's epoch. It passed from the commit until the partition's next tick. [Bug 495](495-write-at-switchover-commit.md) had fixed only the clients' check.
- **Fix.** The second check is deleted. Client writes, forwarded writes, expiries and applied lost writes all call `Leader.getWriteFailure` in the task that evaluates them.
- **Test.** `SwitchoverCommitTest.lostWriteIsNotAppliedBetweenTheCommitAndTheNextTick`
