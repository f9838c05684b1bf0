# Bug 371: a repeated `apply` took the replies of a cancelled one

- **Found by** an independent model that tested the cancellation of `apply` (`4e41a2b`), of which it is a regression.
- **Symptom.** After the node that ran `apply` was killed or paused, the next `apply` deleted 348 of 2,000 lost writes that the source had refused. A `discard` instead counted writes that then took effect, and left a negative count.
- **Cause.** A reply does not name its page, and the session passed it to the latest restore.
- **Fix.** While a page is unanswered, the session starts no other restore, and a new command is refused. A cancelled restore sends nothing and ignores its reply; the source applies a repeated page once.
- **Test.** `CancelledApplyTest`; both tests were seen failing.
- **Cost.** One round trip before the next command. During a cut, `discard` is permitted although the unanswered page may have been applied.
- **Open.** That `discard` counts a write that is at the source (`discardDuringACutCountsNoAppliedWrite`, an expected failure). Refusing it would keep the list until the source returns.
- **Closed.** `discard` now counts the groups in `SENT_GROUPS` as `unknown_outcome_count`, and that test passes.
