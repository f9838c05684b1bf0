# Whole transactions across consecutive takeovers

Adoption was removed in 0.4.0; see [copy, then fork](copy-then-fork.md).

## Problem

At `4277b2c`, 7 of 30,000 simulation seeds showed part of a transaction after an adoption or `lost-writes apply`, or replaced
a newer write. Each needed a promotion while some site was still repairing or rejoining, or lacked an earlier epoch's changes.

## Finding the faults

| Fault mix, on the faulty code | Failures of this kind | CPU-seconds per failure |
|---|---|---|
| Ordinary seeds | 7 of 30,000 | 1,600 |
| Single-node sites; only link faults and promotions | 1 of 4,000 | 790 |
| 16 partitions whose sessions stall independently | 1 of 1,000 | 560 |
| The same, but after the first fullsync, three times as long, promoting only sinks | 54 of 1,000 | 38 |

More promotions alone did little, because a repair of a few keys ends within two round trips. Dropping one message type per
session keeps a site in mid-repair. In the third mix most promotions were refused, since some partition had not finished its first
fullsync. The last mix is now that of the seeds from 100,000,000.

## The rule

A change has a higher origin than every change that it was based on. So taking the higher origin of each key keeps transactions
whole, or reveals a conflict, if each site's slot includes all changes that its keys are based on and the offer describes that slot
completely. Each fault broke one of these conditions. `ConsecutiveTakeoverTest` has a case for each row that fails without its fix.

| Cause | Fix |
|---|---|
| Tombstones are not hashed, so a lost delete outlasted the rollback of its transaction if the source lacked the key too. | A staged placeholder makes the hashes differ until the source has sent its state. |
| "The sink's history lacks this change" was read as "its lost write ignored this change". A history omits adopted changes, and is replaced when a rejoin starts. | The offer states an upper bound on what the lost writes are based on. The history is only a lower bound, up to each leaf's complete position. |
| A rejoining site offered changes that no reader had seen, without the lost writes that they were based on. | It offers nothing unless it has shown another site's change that the source lacks; then it offers all lost writes. |
| A streamed creation has no base version, so a sink with a gap showed it without the transaction that had deleted the key. | The source marks it as part of a transaction. Creations of other keys stay unstaged. |
| An old tombstone hid a later, purged delete from a key list. | It counts as an absence. |
| A source inherited a sink's tombstone horizon only after the whole offer. | The first adopted change records it, for all purposes but the rest of that offer. |
| An adopted tombstone replaced the only evidence of a conflict. | It is adopted with its slot's lost writes. |
| `lost-writes apply` checked the written keys, but not that the source has the state on which they were based. | An incident stores its fork, and whether it depends on other sites' changes. |
| An own write that the new source had returned was exported as lost. | A later write of the same epoch counts as its replication. |

## Options for the unhashed tombstone

These were compared by reasoning.

| Option | Result |
|---|---|
| Leave it out of offers | It still wins against an offered record once its own site is promoted. |
| Remove it after the rejoin, where it was exported | A promotion can come between a group's publication and the removal. |
| Stage its removal | The site then lacks the source's older tombstone of that key. |
| Hash tombstones | Sites purge them at different times. |
| Stage a placeholder record | Chosen. The repair is atomic with its group, and the separate export of lost deletes is gone. It costs a sketch of the differing leaves. |

## What each step gained

| Code | Takeover seeds that fail `AtomicTransactions` |
|---|---|
| Before | 52 of 1,000 |
| The causes of the 7 ordinary seeds fixed | 6 of 2,000 |
| Creations staged | 4 of about 6,000 |
| No offer of hidden changes; old tombstones | 3 of 10,000, two of them errors of the checker |

## Wrong guesses

- The first fix for a rejoining site added its lost writes to the offer. That made the next source adopt purged lost deletes that no promise required.
- Offering nothing left the tombstones that such a site had received, and about 5% of the seeds then exported them as its own lost writes.
- The checker took "has once received" for "was based on", which is wrong after a rollback. It now also follows each write's ancestors.

## Cost

If a former source held another site's changes that its successor's history lacks, all its lost transactions of that partition need
`--overwrite`. A rule per slot would need the foreign transactions' keys, whose markers the site's own writes replace.
