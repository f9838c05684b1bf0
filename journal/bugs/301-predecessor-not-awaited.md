# Bug 301: a promoted site did not wait for a predecessor with older records

- **Found by** `MonotonicSinkReads` in seed 400000247 at bf52d61.
- **Symptom.** A site was promoted before it had caught up with the previous promotion. It accepted writes, and refilled an emptied site, without records that its reachable predecessor had shown as a sink.
- **Cause.** The replaced source was awaited only once it had answered, so the wait could end before its `Hello`.
- **Fix.** That exception applies only if the promoted site was complete in the directly preceding epoch.
- **Test.** `PredecessorOfferTest` failed with `expected: ":131073" but was: ":1"`.
- **Same mistake.** `sink remove` kept no evidence for such a predecessor, so an `EXPIRE` took it back after `sink add`. An independent model found that; `keepsTheEvidenceForARemovedPredecessor` shows it.
- **Cost.** If such a predecessor has just failed, writes start up to 6 s later. That also applies to a promotion whose `--above-epoch` skips a number.
- **Limit.** Epoch numbers do not distinguish a predecessor from its rival with the same number.
