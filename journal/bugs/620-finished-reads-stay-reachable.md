# Bug 620: simultaneous reads of a large hash exhausted the heap

- **Found by** an independent model that tested overload.
- **Symptom.** 4,000 clients each sent one `HGETALL` of a 630 KB hash. The leader exited with an `OutOfMemoryError`, and then its successor.
- **Cause.** One task of the read pool iterated over a list of a partition's reads. The list kept each reply reachable after it was sent and its charge was released.
  `UnconfirmedReads` and a batch's link to its predecessor did the same.
- **Fix.** The task removes each read before it runs it, and `UnconfirmedReads` empties its list. Independently of any queue, a request drops a large reply when its charge ends.
- **Test.** `AbandonedOperationTest.finishedReadIsUnreachableWhileALaterOneOfItsSubmissionRuns` follows a weak reference.
- **Cost.** One small queue per submission with uncached reads.
