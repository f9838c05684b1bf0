# Bug 454: an incomplete offer split another sink's transaction

- **Found by** `AtomicTransactions`, seed 300001018 at af9f6dc.
- **Symptom.** Two sinks were ahead of a promoted site, and the newer one was cut in the middle of a slot group. The source adopted a transaction from the other one without one of its keys, and listed nothing.
- **Cause.** The newer sink had deleted that key and purged the tombstone. Its first page showed the absence, so the record counted as deleted at once, while the rest of the deleting transaction waited for the end of the slot group.
- **Fix.** Until that slot group is complete, the record is adopted, and the absence joins the newer sink's waiting changes. A new session repeats the group and finds the key itself.
- **Test.** `InterruptedOfferTest`; both cases failed with a sum other than 0.
- **Cost.** One row for each such key. No format changes.
- **Not covered, by the code.** The absence counts from the arrival of the group's last page, at least one log entry before the group is written. If the session ends in between, the transaction is split until that sink returns.
- **Open.** An independent model showed that remainder with four sites and purged tombstones: a cut while a page was being published left 3,022 of 4,000 transactions split, unlisted. `coversSlotGroup` counts received groups, not published ones.
