# Bug 142: `sink add` after a restore adopted nothing

- **Found by** an independent model that tested the fixes of takeover and restore.
- **Symptom.** The sink was refused with the advice to reset it, although no client had deleted a key.
- **Cause.** The fix of bug 70 made every addition a tombstone horizon.
- **Fix.** It is one only if a write of this source has left no version, which the first such write of an epoch records.
- **Test.** `SinkMembershipTest.addedSinkIsAdoptedFromIfNoDeleteWentUnrecorded`
- **Cost.** One more write of the replication state per partition and epoch.
