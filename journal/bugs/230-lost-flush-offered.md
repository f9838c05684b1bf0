# Bug 230: the `FLUSHALL` of a losing rival deleted the source's keys

- **Found by** an independent model that tested the offering of flushes, which caused it.
- **Symptom.** A rival flushed, lost, was promoted again during its rejoin, and lost again. The source deleted 2,717 of 3,000 keys, and listed them.
- **Cause.** The second promotion removed the first epoch from the site's own epochs, so its flush counted as another site's.
- **Fix.** A site offers a flush only if that epoch is in its history, and was never its own.
- **Test.** `FlushAdoptionTest.rivalThatLosesTwiceOffersNoFlush`
- **Cost.** A sink with a gap does not offer a flush from an abandoned epoch ([bug 302](302-flush-of-abandoned-epoch.md)).
