# Bug 35: a source restored beside two sinks refused both

- **Found by** an independent model that tested backup and restore.
- **Symptom.** 2,514 of 8,000 keys were rolled back, and `status` advised erasing the only copies.
- **Cause.** The tombstone horizon of one sink's offer applied to every key of the other's, even to keys that the first had not offered yet. One undecidable key then ended the adoption of its partition.
- **Fix.** The source stores how far it has compared each offer (`ReceivedOffer`). Another sink's horizon counts only for keys that were compared, and only if the offering sink is not complete through it. A record that the other sink once had and no longer offers was deleted. An undecidable key holds back only its slot, whose changes are saved as conflicts before any reset is advised. An unforced `sink reset` is refused while another partition still adopts. A horizon that 0.2.0 stored has no `ReceivedOffer`, so it no longer blocks.
- **Test.** `AdoptionHorizonTest.restoredSourceAdoptsFromTwoSinks`, `laggingSinkRevivesNoKeyThatTheOtherSinkHasDeleted`, `undecidableKeyIsListedAndBlocksNoOtherSlot`
- **Cost.** One more log entry for each part of an offer with a key list. A refused sink repeats its whole offer.
