# Bug 88: a delayed `sink pause` overrode a later `sink resume`

- **Found by** an independent model that tested takeover.
- **Symptom.** The sink was paused after `sink resume` had succeeded.
- **Cause.** `resume` found nothing to change, so the delayed compare-and-set of the failed `pause` still matched the revision.
- **Fix.** Metadata proposals need a lease, as in [bug 50](050-delayed-flush.md). That covers `sink reset`, `sink remove` and the node commands too.
- **Test.** `LateRequestTest.delayedPauseDoesNotOverrideALaterResume`
- **Cost.** One more round trip inside the site for each metadata change.
