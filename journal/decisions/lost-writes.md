# Whole transactions in lost writes and adoption

## Problem

`lost-writes apply` and adoption decided per key. A lost `SMOVE` whose source set had changed was applied to its
destination alone, which duplicated the item with exit code 0. Adoption did the same without an operator. `apply` also
revived a key that a client had deleted while it was absent, and applied writes that were declined in an earlier incident.

The options below were compared by reasoning and scripted counterexamples; none was timed.

## Which lost keys belong together

| Option | Result |
|---|---|
| All lost keys of a slot | Safe, but one changed key blocks every plain `SET` of its slot. Kept for rows of 0.1.0 and after purges. |
| The keys of a slot whose transaction marker is after the fork | Needs no queue. One conflict blocks the slot's other transactions. The fallback after an overflow. |
| Infer transactions from consecutive markers | Unsound: an overwritten marker leaves a hole, and any key of the slot can have filled it. |
| Union-find over the former source's queue | Exact, except that adjacent transactions of one slot in one entry merge. Chosen up to 16 MiB, so that it fits one task and needs no progress record. |

In `LostTransactionTest`, one conflict among six lost keys of one hash tag leaves three applied with the queue, and one without it.
A row's key is ordered so that each rule is a prefix. A later source with an earlier fork can therefore coarsen the rule without
rewriting rows, and `discard` is one range delete, which a crash cannot split.

Three cases were missing from the first plan:

- **An equal value is a conflict.** If both epochs spend the same balance, the payer has 0 in both. Only a wholly equal group counts as applied.
- **A lost delete of a key that the source lacks** is never overwritten, so it was never exported. A sink that returned later
  brought the key back beside its renamed copy. Such tombstones are now [replaced and exported too](consecutive-takeovers.md), and applied as tombstones.
- **A lost reply** made an applied group look like a conflict, and `--overwrite` repeated it. The source now keeps a row per applied group.

A group above the limit of one write is refused. Splitting it would not be atomic, and an operator's command should not make a partition unavailable.

## Removals that find nothing

The first design wrote a tombstone, or rewrote the unchanged record, for an `HDEL` that found nothing. That write would beat
adoption, and return a sink to exactly the older value. The source now notes 22 bits of the key's hash in a table that only `apply`
reads. It costs no link bytes, aborts no `WATCH`, and has at most 4 million rows.

## Adoption

Marked changes wait in a table until their slot group has arrived. Each slot is then decided and written in one task, so no client
write falls between the decision and its effect. Buffering in memory would have no bound: a slot has none.

For a slot above one log entry, refusing the sink would make a long outage unrepairable. A read overlay, as at sinks, would also need
to cover writes and the queue. Instead the partition stops serving while it writes that slot, and drops its queue, so the sinks use atomic repair.

The simulation's conserved sum found three more ways to split a transaction:

- A former source offered a purged delete, or a change from another site, while the rest of the transaction was among its
  lost writes. Reporting a conflict was wrong, because no new write was involved. The slot's lost writes are now adopted with it.
- Such a lost write was skipped where the source had purged tombstones. That now needs a reset, like any undecidable key.
- A sink in its first fullsync offered its partial data. It has shown nothing, so it offers nothing.

## What each part contributes

Failures among the 20 cases of `LostTransactionTest` and `AtomicAdoptionTest` with one part disabled:

| Disabled | Failures |
|---|---|
| Groups in `apply` | 6 |
| Markers in offers | 8 |
| The table of removals | 1 |
| The default selection of the last incident | 1 |
