# Bug 760: listing the lost writes of one large slot was quadratic

- **Found by** reading the other user of `ChangedKeyPage`, after [bug 651](651-large-slot-quadratic.md).
- **Symptom.** In a simulated rejoin with 20,000 lost keys in one slot, the former source read its index 17 times. It was not timed on real processes.
- **Cause.** Each reply to a `DivergenceRequest`, of about 1,200 keys, read the slot group's whole index.
- **Fix.** By the rule of bug 651, the later pages of that group come from a scan.
- **Test.** `LargeSlotFullsyncTest`
- **Cost.** None measured.
