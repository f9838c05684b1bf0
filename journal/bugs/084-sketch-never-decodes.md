# Bug 84: fullsync never deleted many keys that only the sink had

- **Found by** an independent model that tested replication.
- **Symptom.** With 700,000 such keys in one slot the session restarted forever; with 900,000 the largest sketch was repeated forever.
- **Cause.** The reply exceeded the source's receive budget, which dropped the next packet. The cell count had a maximum, and a part was never split.
- **Fix.** That of bug 83; a part that needs more than 8,192 cells is split too.
- **Test.** `FullsyncProgressTest.deletesManyKeysOfOneSlotWhoseTombstonesWerePurged`, with 20,000 keys. It fails if a part at the maximum cell count is not split. The former maximum needed 810,000 keys, which only the reproduction scripts reach.
- **Cost.** As for bug 83.
