# Bug 666: the scrub ignored its minimum rate, and one large value forced a copy of all files

Both were **found by** an independent model that tested storage against the manual.

## The scrub

- **Symptom.** Beside slow reads, `tree rebuild` ran at 1.2 to 1.6 MiB/s although `background_min_bytes_per_second` was 1 GiB.
- **Cause.** While reads were very slow or any other background task read a byte, one task of the scrub started per 200 ms, whatever the minimum.
- **Fix.** In those conditions it also starts whenever all background work together has fallen below the minimum rate.
- **Rejected.** A period derived from the minimum alone: the scrub would take half of a catch-up that runs at the minimum.
- **Test.** `ThrottledBackgroundExecutorTest.deferrableTasksKeepTheMinimumRateWhileReadsAreSlow`.
  `spacesDeferrableTasksWhileReadsAreSlow` required 200 ms between tasks of one byte, which is this bug. Its replacement requires the same time for tasks that use up the minimum.
- **Cost.** Beside slow reads, a scrub reads 20 MiB/s by default instead of at most 2.5.

## The large value

- **Symptom.** A node that had missed under 3% of 300 MB wrote 445 to 465 MB, because one changed value had 3 MB.
- **Cause.** Differences were abandoned for any value or queue row above 2 MiB, to bound the memory of four transfers with four chunks each.
- **Fix.** Such a value gets a chunk of its own, and a node has one such chunk in flight per receiver, as it has for large log entries. Release 0.4.0 reads these chunks.
- **Rejected.** Splitting the value needs a new format, and the receiver must assemble it anyway.
- **Tests.** `DifferenceTransferTest.sendsEachLargeValueAndRowInAnAnnouncedChunk` and `sendsALargeValueOfTheFirstKey`, which replace `copiesFilesIfARowExceedsAChunk`; `SnapshotAdmissionTest.senderHoldsOneLargeChunkPerReceiver`.
- **Cost.** A large row of a table is read twice.
