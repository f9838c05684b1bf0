# Faults that the checkers missed

## Problem

Release 0.1.0 passed 100,000 simulation seeds and `check`. A review then reproduced six faults under default settings.

| Fault | Why the simulation missed it | Why `check` missed it |
|---|---|---|
| 1. An empty sink answers | Absence was every key's valid first state, and no site lost all disks. | Load began after the first fullsync; only minorities lost disks. |
| 2. An emptied source answers | Only a fixed minority lost disks. The scripts that wiped a site turned the checkers off. | Only minorities lost disks. |
| 3. A tie-break demotes the live source | Writes were ordered by the product's own epochs, so either winner counted as newer. | One promotion at a time. |
| 4. Fullsync shows part of a transaction | Sinks with a gap were exempt. | Only a pair's first key was compared at sinks, and no backlog was long enough to be skipped. |
| 5. Lost writes split transactions | Adopted and reapplied keys were exempt, and transactions never overlapped in part. | Likewise, and the model let a lost write replace any absence. |
| 6. `promote` loses writes of a healthy source | Any loss inside the window was valid. | The source was always cut off first. |

The exemptions matched the manual's caveats. The new rules come from the promises.

## The new checkers on the faulty code

Simulation: seeds 0 to 999, with one fault's rules enabled at a time. `check`: one fault per run, on nodes of 0.1.0.

| Fault | Failing seeds (examples) | `check --faults` | Violations |
|---|---|---|---|
| 1 | 1,000 | `empty-sink` | 262 `NoAnswerWithoutData`, 165 `MonotonicSinkReads` |
| 2 | 21 at a source (74, 222, 306), 54 at a sink | `empty-source`; `empty-source-majority` | 210; 391 `Durability` |
| 3 | 10 (12, 137, 168) | `promote-unordered`, seeds 1 to 4 | 0, 7,652, 8,014 and 7,922 `MonotonicSinkReads`; the tie-break is random |
| 4 | 145 (2, 3, 4) | `backlog` | 448 `AtomicTransactions` |
| 5 | 20 split by `apply` (106), 43 by adoption (105), 6 undone changes (23) | `promote`; `promote-decline` | 207 `AtomicTransactions`, 1 `SourceLinearizability`; 18 `DeclinedWritesStayLost` |
| 6 | 97 (8, 14, 16) | `promote-reachable` | 11 `Durability` |

## Decisions

- **A conserved sum, not equal values.** Equal values need every transaction to write all keys of a group, so a
  takeover changes all or none of them. Transfers overlap in part. In `check` each transfer leaves its own entries, so
  a violation names the transaction.
- **A conflict needs a report and a concurrent write.** A report alone would let a site excuse every split.
- **Tolerating reused log indexes after a sink lost its majority hid a real fault** ([site-creation.md](site-creation.md#a-lost-majority)).
  Such a sink now elects nobody, and the rule is strict again.

## Wrong guesses

- Faults began at 1.8 s, "after the first fullsync", which ends at about 3.3 s. Waiting for it raised the
  completed promotions from 1.2 to 2.3 per seed.
- With the record of deletes of absent keys removed again, 1,000 seeds found nothing. Clients now delete absent keys
  of the list just before `lost-writes apply`, and a seed finds it.
- The queue's bound is a node's. After `node add` a partition's share grows, which the checker first reported as a violation.

## Further faults found

- A `sink pause` survived in a former source's metadata, and a later switchover to that site hung.
- After an emptied sink's handshake, the source kept its old `complete_through` until the stream's first acknowledgement.
- After consecutive `node replace` commands in a site of one node, a removed node did not learn of its removal.

## Rules that failing seeds corrected

Each of these demanded something that no site can know, or that no client can see.

- States of a sink's first fullsync are not shown, since it answers `LOADING`.
- `FollowedSourceWins` applies only to a site that has followed the epoch, not between two epochs of one source, and not
  after that source has lost all its disks.
- A loss window need not cover an unordered epoch whose source has lost all its disks.

## The check on the fixed code

| `check` at `0199d88`, with the markers deleted in an emptied site | Seconds | Successful operations | Violations |
|---|---|---|---|
| `--seed 1` | 648 | 924,358 | 0 |
| `--seed 2 --nodes 5 --small-bounds` | 738 | 1,067,822 | 0 |

The first attempt with seed 1 failed `Recovery`: `check` emptied a site after `node add` and kept its marker files.

## 30,000 seeds at `19fd7db`

26 failed, in 11,220 CPU-seconds. Five (6219, 6298, 7867, 29125, 29553) pass after two checker corrections, which an
independent review accepted once the handover's retry was bounded. Only the 26 were repeated at `8b78c5a`; 21 still fail.

- 13722: a former source keeps the tombstone of a lost transaction, because the new source lacks that key too, and takes
  back the other key. A third site is promoted and adopts the tombstone alone.
- 11983: a site that is still rejoining from epoch 2 offers its writes to epoch 6. Two keys are adopted; the third, which
  epoch 3 had rewritten by adoption, is not.
- 12294: the source hands over to site-c, whose command fails as superseded. Site-b promotes itself and site-c follows it.
  The handover's epoch arrives later and wins.
- 11344: an emptied site-b is filled from a rival epoch, then learns that its own old epoch is higher and resumes it.
- 10267: one stale survivor and one emptied node that returns with an older copy form a quorum. All seven seeds of that row
  combine a majority's loss with another disk fault; the other six were not traced to a cause, nor were the other rows' seeds.

### A checker error: seeds 21169 and 29233

Both reported a node that was ready before its site had its data. In both, a sink had closed its last gap with equal hashes, and
accepted a higher epoch in the next log entry. One store batch applied both entries. The checker sees a partition once per batch, and
waited for a state without a gap in the accepted epoch, which it never saw. It now also accepts the batch in which a sink first claims its data, if
every record equals the source's history just before or after that batch.

## The 21 seeds, and 100,000 more

Seventeen were faults of the product: [consecutive takeovers](consecutive-takeovers.md), [epochs that named a site](epoch-order.md),
[a forgotten loss of a majority](disk-rollback.md) and [an unstaged reset](atomic-repair.md). Four were errors of the simulation.

| Commit | Seeds | Failed |
|---|--:|--:|
| `4277b2c` | 30,000 | 21 |
| `c6ba143` | 100,000 | 14 |
| `cc3fd48` | 100,000 | 7 |
| `cc3fd48`, takeover seeds | 4,000 | 2 |

The last nine:

| Seeds | Cause |
|---|---|
| 5047 | A late handover left no source. |
| 72597 | `sink reset` of a streaming sink stayed pending until its next reconnection. |
| 100002781 | A new source purged a lost delete because a sink's position in another epoch was higher. A later offer was undecidable. |
| 70634 | A link was still slow 4 s after a change of its delay. |
| 62439, 83876, 86758 | The checker: a source reports acknowledgements that a sink sent before it lost its disks. Only the first was traced. |
| 58791, 100000986 | The checker kept a purged delete that a rejoin had rolled back. |

An earlier run found that a site which was installed again announced its address only until it had an epoch.
Each change of a checker had an independent review, of its diff and not of the traces.

At `4bd8aed`, seeds 0 to 69,999 and 1,500 takeover seeds passed. At `93815e9`, two of 30,000 failed by errors of the checkers:

- 2427: `lost-writes apply --overwrite` repeated a transaction and then a write of another key. Fullsync showed the latter first.
- 20690: a second window did not repeat a write that the first had covered. A site had inherited it in a concurrent promotion,
  and had then lost all its disks.

With both corrected, seeds 0 to 29,999 pass at `a9fd135`. The slow link of seed 70634 is not fixed.
