# Bug 228: a restore forgets a removed, unfenced former source (open)

- **Found by** an independent model that tested restores.
- **Symptom.** A cut-off source keeps acknowledging writes. Its successor removes it, is backed up, loses its disks and is restored. The loss windows of the restore and of later promotions omit those writes and report `source_fenced`.
- **Cause.** `TakeoverState.unfencedSinceMillis` is in neither `BackupDescriptor` nor `SinkMessage.Hello`, so the restored source learns it from neither the backup nor a sink.
- **Required fix.** Add it to both, since the removal can follow the backup. That changes the backup format and the link protocol, and was not attempted.
- **Test.** `RestoredLossWindowTest.windowOfARestoreCoversARemovedUnfencedSource` is the expected failure.
