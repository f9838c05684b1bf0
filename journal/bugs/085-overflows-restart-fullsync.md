# Bug 85: recurring overflows kept a fullsync from ending

- **Found by** an independent model that tested replication.
- **Symptom.** With a burst above the queue's size every 2 s, a new sink stopped at 40,964 of a slot's 120,000 keys.
- **Cause.** Each skip of the stream abandoned the active ranges, and the next listing began at the slot group's first key.
- **Fix.** A skip only interrupts a range. Its listing or sketches run to their end, and the next pass lists the changes since the first skip. Only a range that was not interrupted is compared. The test then showed a second stall: each key that only the sink had was charged the mean size of the source's records in its leaves, here 2 MiB.
- **Test.** `FullsyncProgressTest.endsDespiteRecurringOverflows`
- **Cost.** None measured. A gap still closes only if the changes of one overflow can be repaired before the next. A new session requests the versions of an unfinished group's keys again, but sends no record twice.
- **Expected failure.** `FullsyncProgressTest.endsAlthoughOverflowsRecurBeforeTheirChangesAreRepaired`. No protocol closes a gap while keys change faster than they can be repaired.

## Passes that cost more than their overflow

- **Symptom.** With 200 of a slot's 24,000 keys changed in each overflow, every 2 s, the fullsync had not ended after 80 overflows.
- **Cause.** The change index named each key once, so a further pass read all of it, or scanned every changed leaf. A first fullsync kept no index.
  A range also took the method of its first slot group, so an empty group made a large one scan.
- **Fix.** Each skip starts a generation of the index, and a pass reads only those since its last one. An overflow keeps the index in a first fullsync too. Each group chooses its method.
- **Test.** `FullsyncProgressTest.repeatsOnlyTheChangesOfEachOverflow`
- **Cost.** A key is indexed once per generation, so the index reaches its bound sooner. Generations are not stored; a new leader reads the whole index once.

## The remaining limit

In the expected failure, each overflow changes 8 MiB of records, which the source reads in 4 s. The sink did not stream with overflows every 1, 2, 3 or 4 s, and did
with 5, 6, 7, 8 or 10 s (`endsIfTheSourceCanReadEachOverflowBeforeTheNext`). So the protocol adds less than 1 s there, and was left unchanged.
