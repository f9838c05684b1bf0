# Bug 330: a lost write that changed no byte was in no list

- **Found by** a review of the [adoption evidence](../decisions/adoption-evidence.md).
- **Symptom.** A promoted site acknowledged `SADD` of a member that an unreachable sink had already removed, and was lost too. After its rejoin, the member was missing and nothing was listed.
- **Cause.** Lost writes are found by the versions of records, which such a write keeps.
- **Fix.** Before a change replaces the record, the former source replays its unreplicated row on the new value. If that changes the value, or the command cannot be repeated, it lists its record as a conflict (`OverwrittenWrites`).
  As a lost write, `apply --overwrite` would replace the sink's newer value by the older one.
- **Test.** `LostWriteListTest.listsAnUnreplicatedUnchangedWriteIfANewerValueUndoesIt`; its five cases that expect a key failed.
- **Cost.** One row read for each change during a rejoin. Beyond 4 MiB in one log entry, keys are listed without their values.

## A recreated source

- **Found by** an independent model that tested restores.
- **Symptom.** A source that was created again during a cut acknowledged `DEL` of a key that only its former sinks had. After its reset, the key existed and was not listed.
- **Cause.** In a first epoch, the delete of an absent key left no tombstone.
- **Fix.** It leaves one until a stream has begun to each sink that was configured at the creation.
- **Test.** `LostWriteListTest.listsARecreatedSourcesDeleteOfAKeyThatOnlyItsSinksHave` failed with `could not find the following elements: ["key"]`.
- **Cost.** Until then, such deletes and a `SET` of the present value are replicated like other writes.

## The newer value arrives after the rejoin

- **Found by** an independent model that tested the fix.
- **Symptom.** The write was undone and not listed if the key got an expiry time, or the former source took over again, before the sink with the newer value returned.
- **Cause.** The check ran only at a sink, only for its last period as the source, and only while it held the record on which the write was made. A merge with the source's row dropped the commands.
- **Fix.** The write stays in its row while an offer can undo it, and each repair and adoption is checked against it, at a source too. If another row replaces that one without the same commands, the write is listed at once.
- **Test.** Eight cases of `LostWriteListTest` failed with `undone and not listed`: after an `EXPIRE`, another unchanged write, a failback, a failback and a switchover, a repair, and a replicated `EXPIRE` before the lost write.
- **Cost.** A lost write that is listed at once may never be undone. So may one that a client's write replaces during a gap. Listing only undone writes would need a second table for them.
  At a site that has made such a write, each repair and adoption reads one row while the evidence is kept.
