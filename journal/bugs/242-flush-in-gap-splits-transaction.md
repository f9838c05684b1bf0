# Bug 242: a flush that a promoted site never received split a transaction

- **Found by** simulation seed 200000116.
- **Symptom.** A site was promoted with a gap. Of an offered transaction, it adopted the keys that it held and dropped the others.
- **Cause.** A mark had given it the epoch of a `FLUSHALL` whose deletes were in its gap. That epoch supersedes only records of absent keys.
- **Fix.** A sink records the flush epoch once it has no gap.
- **Test.** `FlushAdoptionTest.flushInTheGapOfAPromotedSiteSplitsNoTransaction`
- **Cost.** None.
