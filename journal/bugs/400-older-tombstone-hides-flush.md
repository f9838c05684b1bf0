# Bug 400: an older tombstone exempted its key from an adopted flush

- **Found by** `MonotonicSinkReads` in seed 200000385 at 6bc5d19.
- **Symptom.** A promoted site adopted a sink's `FLUSHALL`, but kept a key that it had written before the flush. That also split the key's transaction.
- **Cause.** Only keys that the offer did not list were compared with the flush. The sink offered an older tombstone of this key, which lost against the record.
- **Fix.** An offered tombstone also stands for the offer's flush, and is adopted together with its slot.
- **Test.** `FlushAdoptionTest.olderTombstoneOfASinkDoesNotExemptItsKeyFromAFlush` failed with `["2", "(absent)"]`.
- **Cost.** Tombstones from before an offered flush wait in the offer table.
