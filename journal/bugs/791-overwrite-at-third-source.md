# Bug 791: `lost-writes apply --overwrite` repeated a write that an earlier source had repeated

- **Found by** an independent model that tested the fix of [bug 608](608-apply-drops-equal-increment.md).
- **Symptom.** Two sites list a write. One applies it, a client changes the key, and the source moves to a fourth site. `--overwrite` at the other one took the client's change back.
- **Cause.** Only the source that repeats a write and the site that ran `apply` keep its row in `RepeatedWrites`.

| Option | Verdict, by reading the code |
|---|---|
| Replicate the rows as hidden records | Rejected. They would need rules for `FLUSHALL`, lost writes, quarantine and deletion, on the data path. |
| Refuse `--overwrite` of a changed key after any change of source | Rejected. That is the command's only use. |
| Copy the rows to the source when `--overwrite` needs them | Chosen. |

- **Fix.** The command first copies all sites' rows to the current source (`RepeatedWriteTransfer`), whose check is unchanged.
  A source writes each row atomically with its write, so the earlier sources must answer; the command fails otherwise. If such a site is removed or emptied, the row of the site that ran `apply` stands in for it.
  So it does if only the first source after the incident is silent, which never held those writes. Requiring that site too refused the command after an ordinary second failover, as `QuarantineTest` showed.
- **Tests.** `LostWriteOrderTest.repeatsWritesThatTwoSitesListOnceAtASourceThatHasNotAppliedThem` and `overwriteAwaitsTheEarlierSourceOrTheSiteThatHasAppliedTheWrite` failed before. So did the same case on real processes.
  A group whose reply was lost before a switchover ([bug 71](071-group-applied-twice.md)) now counts as applied; its test expects the refusal only once the earlier source is removed.
- **Gaps in the first fix,** found by an independent model that tested it on real processes, each with a test in `LostWriteOrderTest` that failed before:
  - A sink lists all transactions of a slot as one group, and the source skipped a group only if all its writes had rows. It now refuses a group of which some have. Writing the rest could tear a transaction.
  - The rows were copied only after a change of source, but a source deletes them while the listing site is removed. They are now always copied.
  - The first source could stay silent although the site that ran `apply` was removed. It must now answer if any former source is removed.
  - The same held if that site was emptied. Each former source is now asked whether it has lost the disks of one of its epochs.
- **Cost.** An unreachable site delays `--overwrite` by 10 s. Two new calls between sites, from cluster version 2, and two round trips per 512 rows of a partition. `--overwrite` can fail while an earlier source is unreachable.
- **Limit.** No row is found if that source is gone or silent and the site that ran `apply` never got its reply, or if that site is removed, has never been a source, and the source of that time is silent or has deleted the row.

## Without any row (open)

No check can find the repetition then. Take two runs in which sites A and C list `coins=100`, and B is the next source. In the first, A applies it and a client writes 30. In the second, A discards it, and clients write 100 and 30.
After a switchover to D, A and B are destroyed. C and D have the same records and versions in both runs, and the overwrite is a repetition only in the first.
Only rows in the stream could tell them apart, which is the first option above, and not for a write that 0.4.0 has applied. A refusal would end `--overwrite` after every second lost site.

So the preview states the risk before the command acts (`may_repeat_writes`), unless the deployment has two sites, or one source with its disks has had this site as a sink since the incident. It already names each key whose newer value would be replaced.
`LostWriteOrderTest.overwriteRepeatsNoWriteIfBothSitesWithItsRowAreRemoved` checks the warning, and is the expected failure.
