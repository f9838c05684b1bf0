# Bug 154: a source restore beside two sinks never ended

- **Found by** an independent model that tested takeover.
- **Symptom.** With 30 newer values of 8 MB at both sinks, 18 of 24 partitions answered `LOADING` without end.
- **Cause.** A sink kept the last page of an offer [charged](offer-memory.md) until `Start`. A restored source sends that only after it has adopted from the other sink, so each sink's budget filled with pages that waited for the other's.
- **Fix.** The source confirms each page on arrival, with a `Pull` that asks for nothing.
- **Test.** `ReplyMemoryTest.offersOfARejoiningSiteDoNotWaitForTheOtherSink` adopts 32 of 64 records without the fix.
  The original `offersOfOneSinkDoNotWaitForTheOtherSink` now passes without it: since [bug 216](216-failover-after-restore.md), the source takes an ordinary sink's history, which ends the session and frees its page.
- **Cost.** One more message per page, and one more byte in `Pull`.
