# Listing and quarantine of diverged keys

**Problem.** Only a former source listed lost writes, by its own epochs. A sink that was ahead was merged or refused. Without merging,
any site can hold writes that the new history lacks, and a sink must not take back what it has served.

## One rule

Each slot group has a last position that it shares with the new history. A replaced key is lost if its version is later.
It is quarantined if the site has served a later position as a sink, and the replacement differs.

| Question | Options | Choice and reason |
|---|---|---|
| Test a version | Containment in the history, or order against the shared position | Order. Earlier releases left records whose versions are in no lineage, and containment would list them at every divergence. |
| Equal records | Skip, list, or list and quarantine | List only. Both epochs may have incremented 5 to 6, which loses a write, but no reader can see a regression. |
| An absent key, if the horizon is after the shared position | Always uncertain | If the new history's record is from before the fork, a lost write has certainly deleted it. That delete is listed like any other; it used to be missing from the list. |
| Release after `apply` | Delete the row at the reply, and store a release position with the quarantine | Wait for the position, then delete both in one entry. With a stored position, losing the source before the repeated write is replicated leaves a quarantined key without a row, and loses the write. |
| A key that diverges twice | A count per key, or one owning row | The first row owns the quarantine, so discarding the second releases nothing. |
| A rejoin that cannot finish | Refuse `discard` until it ends | That site could never be promoted, because promotion refuses quarantined keys. `--partial` accepts the list so far. |
| A re-added sink whose stream the source does not know | Refuse it until a reset, or let it diverge | The source names the last position that it knows, and the sink moves its later changes to a marker of its own. Sending that position with `Start` would not survive an interrupted repair, because the next session accepts the sink. A sink that 0.1.0 or 0.2.0 removed takes this path too, and quarantines every key that has changed since; `sink reset` avoids that. |
| `sink reset` | List nothing, as designed | Except at a source that was created again: only it has its acknowledged writes, and the runbook promises their list. |

## Faults that the tests found

- **An equal group did not count as a change.** The former source applied a write whose value the source already had, which wrote nothing.
  A sink's older entry for that key then passed the conflict check. An equal group now leaves rows in `MISSED_REMOVALS` (`LostWriteOrderTest`).
- **Versions do not identify rows.** All deletes without a tombstone have their group's position, and `APPLIED_GROUPS` was keyed by version,
  so the second would have counted as applied. The row key now includes the user key (`QuarantineTest`). This was found by reading.
- **A rival's writes passed the check after a switchover.** The new source had recorded all unchanged writes since its own takeover, but its predecessor had run beside the rival.
  A lost write now counts as changed unless its epoch is in the source's lineage. This was found by reading too. It costs an `--overwrite` after the loss of a promoted site that had replicated nothing.

## Cost

One run on real processes (three sites of one node, 4 partitions, round trips of 80 ms, a busy host) lost 60,000 writes, and killed the sink while it listed them.
It quarantined exactly those keys, and `apply` took 14.9 s. That is about one page of 256 keys per partition in three round trips.

A `DEL` of an absent key leaves no tombstone, so it is not listed at a source that was created again.
