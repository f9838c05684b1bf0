# Bug 254: `lost-writes apply` repeats a write without the lost delete that preceded it

- **Found by** `AtomicTransactions`, in the simulation.
- **Symptom.** A cut-off source deleted several keys at once, purged their tombstones at the bound, and created one key again. `apply` replaced that key's old value and left the others, a state that no site had shown.
- **Cause,** from the trace. The purged deletes are in no list ([bug 8](008-restarted-source-takes-writes.md)), so nothing links the new record to their keys.
- **Fix.** Once a partition has purged a lost delete, any of its lost writes may follow one. They are all conflicts, and need `--overwrite`. Its transactions were refused already.
  Listing each key that the former source lacks as a delete was rejected: a site that was promoted with a gap lacks keys that nobody deleted.
- **Test.** `PurgedDeleteTest.applyRepeatsNoPartOfAPurgedDeleteOfSeveralKeys` failed with "after lost-writes apply, partition=0 of site-b has sum=-123446753068".
- **Cost.** In such a partition, and after a promotion during a rejoin, plain `apply` changes no key.
