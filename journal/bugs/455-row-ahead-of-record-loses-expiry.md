# Bug 455: a row that is ahead of its record loses an expiry time

- **Found by** `MonotonicSinkReads`, seed 400002209 just before 683b893.
- **Symptom.** A source changes a key's expiry time, which one sink shows. The next source repeats that change on a newer value. The sink receives the [row](../decisions/adoption-evidence.md) of that repetition, but not yet the record.
  The first source, which has the newer value without the expiry time, is promoted again. The sink then gets that value with its former expiry time.
- **Cause, from the code.** The offered row names the value that the source has, so `EvidenceAdoption.adoptRow` expects the sink's record to include the writes. That record still has the older value, and is not adopted.
- **Not tried.** The script also fails at 8b5ba36.
- **Test.** `RepromotedSourceExpiryTest`, an expected failure.
- **Closed** in 0.4.0, where [copy, then fork](../decisions/copy-then-fork.md) replaced adoption.
