# Adoption evidence at a later source

Adoption was removed in 0.4.0; see [copy, then fork](copy-then-fork.md).

## Problem

Adoption needs three things that are neither records nor tombstones: the writes that changed no value, the keys of purged
tombstones, and the fact that deletes left no tombstone while a sink was removed. Only the source that produced them had them.
If the source changed again before the sink returned, bugs 10, 40, 64 and 70 were back. 34 of the first 40 cases of
`AdoptionEvidenceTest` failed, those of bugs 149 to 153 included.

## Options

These were compared by reasoning.

| Option | Result |
|---|---|
| Keep the old origin on a write that changes no value | It is no longer exported as a lost write, and its command is still unknown. |
| Refuse a switchover while an offer is awaited | Does nothing for a failover. |
| Let the new source pull the tables from its predecessor | The same. |
| Send changed rows from a set in memory | The set overflows under load, and each new session scans everything. |
| Index the rows by the number of their last change, and send them ahead of the stream | Built first, and replaced. It had no position, no backup and no offer, and sent whole rows: bugs 190 to 194, and the rest of bug 40. |
| Scan the tables for each gap, without an index | A short gap would cost a scan of all rows. |
| Give each write a position, carry it in its queue row, and send rows only for a gap | Chosen. |

With a position, `WAIT`, the lag, the drain of a switchover and the queue's bound need no special case. Rows are indexed by the position of their last change,
which every site can compare with its own, so the same index finds the rows of a gap and those of an offer.

The rows of a gap precede its repairs, but not the stream: a streamed write carries its row's versions, so it is valid alone. A row that changes
during that transfer keeps its earlier index entry. Otherwise the sender would either miss it or follow it for ever.

A sink merges the source's purges with its own. A repair raises its horizon only as far as the source's own list is incomplete.

## Cost

While an offer is awaited, each row change writes three rows instead of one, at every site.

## Limits

- During a gap, a purge resends its row of up to 16 purges, and the stream waits for it at the next repair. Not measured.
- A write that changed nothing and reached no sink is not repeated, but [listed](../bugs/330-unlisted-unchanged-write.md).
