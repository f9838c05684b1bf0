# Bug 83: a sketch reply halted the sink

- **Found by** an independent model that tested replication.
- **Symptom.** After a cut that purged the tombstones of keys with over 128 MiB of names, the sink halted, again after each restart.
- **Cause.** The reply named all the sink's extra keys of a part in one packet, and parts were sized by the source's key count alone.
- **Fix.** A sketch states the size that its reply may have. The sink declines a part that exceeds it or its own index bound, and the source splits the part by leaf, key hash and record hash.
- **Test.** `FullsyncProgressTest.deletesManyKeysOfOneSlotWhoseTombstonesWerePurged`
- **Cost.** One more round trip per split. `Sketch`, `SketchReply` and `Hello` have new fields.
