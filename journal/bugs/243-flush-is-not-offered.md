# Bug 243: a promoted site kept keys that a `FLUSHALL` had covered

- **Found by** simulation seed 200000328.
- **Symptom.** A site with keys of an older epoch was promoted, and brought them to a sink that had shown the flush.
- **Cause.** That sink offered only the deletes of the keys that it had held.
- **Fix.** A sink with a later flush than the source's offers its epoch and a key list. The source deletes its unlisted keys of lower epochs, and records the flush.
- **Test.** `FlushAdoptionTest.promotedSiteAdoptsAFlushThatOnlyASinkHas`
- **Cost.** Eight bytes for each key of such a sink.
