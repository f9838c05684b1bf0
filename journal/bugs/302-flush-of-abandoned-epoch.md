# Bug 302: a sink did not offer a flush from an abandoned epoch

- **Found by** `MonotonicSinkReads` in seed 400000793 at 32d7739.
- **Symptom.** A source lost its `FLUSHALL`, and was promoted again during its rejoin, so a sink showed that flush. After a further promotion, flushed keys returned there.
- **Cause.** Since [bug 230](230-lost-flush-offered.md), a site offered only a flush whose epoch was in its history.
- **Fix.** A sink without a gap has its source's flush, and offers it whatever its epoch.
- **Test.** `FlushAdoptionTest.sinkOffersAFlushFromAnAbandonedEpochOfItsSource` failed with `["1"]` instead of `["(absent)"]`.
- **Cost.** One key list.
