# Bug 254: `lost-writes apply` repeats a write without the lost delete that preceded it

- **Found by** `AtomicTransactions`, in the simulation.
- **Symptom.** A cut-off source deleted several keys at once, purged their tombstones at the bound, and created one key again. `apply` replaced that key's old value and left the others, a state that no site had shown.
- **Cause,** from the trace. The purged deletes are in no list ([bug 8](bug-008-restarted-source-takes-writes.md)), so nothing links the new record to their keys.
- **Open;** no fix was tried. A key that was created after a purged lost delete could require `--overwrite`.
- **Test.** `PurgedDeleteTest.applyRepeatsNoPartOfAPurgedDeleteOfSeveralKeys`, an expected failure.
