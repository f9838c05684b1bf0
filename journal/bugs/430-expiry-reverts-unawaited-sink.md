# Bug 430: `EXPIRE` took back a sink that was no member at the promotion

- **Found by** an independent model that tested takeover on real processes.
- **Symptom.** A sink was ahead of the promoted site, but had been removed, or had been added without that site learning of it. After `sink add`, it returned an older value and a deleted key whose expiry the new source had changed. An `SREM` was undone unlisted.
- **Cause.** The source drops its rows once every known sink is repaired, and nothing recorded that. The `EXPIRE` then counted as a write of the value.
- **Fix.** `EvidenceBounds.discardedWriteEpoch` names the last epoch in which such a write lost its row or got none. For a sink whose history lacks that epoch, a change that a local record of that epoch or an earlier one supersedes is undecidable.
  The sink is then refused and keeps its data, and its changes are listed. Its other changes are adopted, and the source's state of each is listed.
- **Rejected, by reasoning.** Keeping the rows after every takeover, for a site that nobody knows, would make their cost permanent. They would still end at their bound, and need this rule then.
- **Test.** `UnawaitedSinkOfferTest`; the four cases of `discardedExpiryTakesNoSinkBack` failed with `old`.
- **Limit.** Bug 453 is the reverse case, in which the sink has discarded the rows.
- **Cost.** Such a sink is also refused if the superseding write was one of the value, because a record does not show that. It needs `sink reset`, or a delete of each named key. The bounds have another field, in the replication state, the session and a backup.
- **Open.** A restore that meets such a sink still takes it back, because the rule exempts adoption over a backup. An independent model found that; no fix was tried.
  The expected failure is `known-issues/takeover/restored_expiry_reverts_removed_sink.py`.
- **Open, caused by the fix.** One `EXPIRE` of an unrelated key suffices for the needless refusal; before, that sink converged. The fix stays, because a refused sink keeps its data, and the bug returned wrong values.
  The expected failure is `known-issues/takeover/unrelated_expire_refuses_added_sink.py`.
