# Bug 712: a drill's backup replaced the real sinks' data without `--force`

- **Found by** a review of the manual's stated limits.
- **Symptom.** A site is promoted in a drill and backed up. Restoring that backup as the source made the sinks quarantine every write since the drill.
- **Cause.** The highest epoch wins a slot group, because its promotion has decided against the lower ones. A restore trusted an epoch that only the backup knew.
- **Fix.** `RestoreQuorum` refuses if no other answering site has followed the chosen state's epoch, and one of them has served what that state lacks. `--force` accepts it.
- **Test.** `RestoreOfRivalBackupTest.needsForceToReplaceWhatASinkHasServed` got no refusal.
- **Cost.** A restore after a forced promotion needs `--force` too, if no sink had rejoined yet.
