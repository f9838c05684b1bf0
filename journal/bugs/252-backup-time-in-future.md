# Bug 252: the loss window of a restore started in the future

- **Found by** the simulation, once it restored one site's backup at another.
- **Symptom.** The window started 12 minutes after the restore, and so covered no lost write.
- **Cause.** The backup's times are from the clock of the site that took it, and were used unchecked.
- **Fix.** A time that is in the future at the restore is unknown.
- **Test.** `ClockStepTest.backupFromTheFutureHasAnUnknownTime`
- **Limit.** A lead below the backup's age equals a newer backup, as in [bug 13](013-clock-step-and-missing-partition.md).
