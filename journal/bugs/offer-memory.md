# Offers and applied lost writes exhausted the heap

- **Found by** an independent model that read the takeover code.
- **Symptom.** With 256 partitions and one value of 3 MB in each that only the other sink had, the promoted node ended with `OutOfMemoryError`.
- **Cause.** Every partition read and sent a page of its offer, or of its lost writes, at once and without a reservation.
- **Fix.** `ReplyMemory` reserves each page from a budget of the node, and keeps it charged until the source has answered.
- **Test.** `ReplyMemoryTest`
- **Cost.** At most a twentieth of the heap is in flight in each round trip.

The same run showed a former source that ended during its rejoin: a small repair exports a large lost write, and only the repair was reserved.
`InboundSession` and `StagedChangePublisher` now reserve for the replaced records too.

Two more amounts had no bound:

| Amount | Fix | Test |
|---|---|---|
| Every partition's adoption listed large replaced records at once. | `OfferPublisher` reserves each entry. | `ReplyMemoryTest` |
| The source sizes a version request by its own records, so a sink with larger ones answered up to 2.5 MB. | An answer ends its signatures after 32 KiB and its records after 256 KiB. The other keys are repaired without a base. | `SinkVersionReaderTest` |

Records that grow between their listing and their repair are still charged only after they are read.
