# The takeover's model

The design of copy-then-fork came with a Spin model of one partition. A review found that two of its invariants could not fail
where it mattered, and nine flaws in the design. `model/` now has the repairs and the amendments.

## The two invariants

- `promise_5_source_is_writable` checked only a role, so it passed when writes required every sink to be current. The
  specification now tracks which sites must accept writes, and evaluates the guard of a write for them in every state.
  `WITHOUT_ASYNCHRONOUS_WRITES` fails after 2 states, and `WITHOUT_WRITES_DURING_RAISE` after 18.
- `promise_2_promotion_ends` exempted every run with a force or lost disks, which hid the refused promotion that leaves no source.
  It now exempts only the loss of the last source or of a majority, older disks and membership changes. `WITHOUT_RECOVERY` fails.

## Amendments

| Rule | Removed by | Violates |
|---|---|---|
| A former source promotes itself after a refused candidate | `WITHOUT_RECOVERY` | `promise_2_promotion_ends` |
| A source writes while it raises its epoch | `WITHOUT_WRITES_DURING_RAISE` | `promise_5_source_is_writable` |
| A restart without contact appends a marker | `WITHOUT_RESTART_MARKER` | `promise_1_no_silent_loss` |
| A group that deletes have emptied keeps its position | `WITHOUT_POSITION_OF_EMPTY_GROUP` | `promise_1_no_silent_loss` |
| A history is a tree | `WITHOUT_HISTORY_TREE` | `history_is_complete` |
| With five sites, a majority is not enough | `WITHOUT_SOURCE_ANSWER`, `WITHOUT_EVERY_SOURCE` | `promise_4_shown_writes_survive`, `promise_3_no_refusal_without_force` |
| A drained source serves, and stores what it shows | `WITHOUT_SHOWN_POSITION_AFTER_DRAIN` | `promise_3_monotonic_reads` |

Publication and quarantine were one step already. Two partitions fork separately, from one set of answers. An emptied sink is
admitted without `sink reset` unless a member knows of a force, a restore or a membership change. The lease is not built, so its model is not kept.

The model's former source also recovers from a candidate that has lost its disks. The product does so only for a candidate that has
withdrawn, because a silent one may have forked and be writing; an operator then repeats `promote`.

## What the amended model found

**Only a voter may drain a source.** An emptied site copies a write from a deposed source that has not heard of its successor.
Promoted as in a restore, it has exactly that source's position, so the source counts as drained and serves that write as a sink.
The promotion then chooses the successor's higher epoch, which lacks it. `WITHOUT_VOTER_DRAIN` keeps this trace.

**Older disks can leave no source.** A sink that is ahead of the restart marker outranks the source and every sink that followed it.
Those refuse to fork from it, because they have shown the marker's branch. Promoting that sink ends it.

Two other violations were errors of the new invariant: it counted an epoch that only an emptied site had known, and took a
restored site for the source that had lost its disks.

## What the first model changed in the design

| First draft | Counterexample | Rule |
|---|---|---|
| The candidate publishes each group as it arrives. | It shows a former source's lost write, and a later answer has a higher epoch. | Atomic fork |
| `shownPosition` advances at each publication. | A refilled site has shown more than it stores, or a learner refuses keys that it never showed. | Set it only while serving, and at admission |
| Any emptied site is admitted once all members agree. | Two emptied sites confirm a deposed source to each other. | One learner at a time |
| A candidate uses every answer. | An emptied site has followed a removed site, and passes on its members. | Only voters are donors |
| `reconciledSites` ignores membership. | A sink that missed a removal follows the removed site, and is then emptied. | It requires the current `revision`. |

## Result

`model/check.py` passes: 23 complete searches with 340 million states find no violation, and each of 36 removed rules has one.
