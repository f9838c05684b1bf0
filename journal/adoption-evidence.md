# Adoption evidence at a later source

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
| Index the rows by the number of their last change | Chosen. A sink's progress is one stored number, and the index is as large as the tables. |

A row that follows its change leaves a moment in which a failover keeps a stale value under a new origin. So rows go first,
and a row is valid for every version between its first and last write. A sink merges the source's purges with its own. A repair raises
its horizon only as far as the source's own list is incomplete.

## Cost

While an offer is awaited, each row change writes three rows instead of one, and crosses the link. A new session sends
the missing rows before its stream. Not measured.

## Limits

A backup holds no evidence. A source that is restored from one that was taken while an offer was awaited treats an expiry as a
write of the value, and does not know the writes that changed nothing.
