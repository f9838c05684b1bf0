# Extending the simulation

The simulation passed 30,000 seeds on a build with 97 bugs. It ordered values by the product's versions, never changed the
set of sinks, and sent no write that keeps a payload. Seeds from 200,000,000 and 300,000,000 add that; lower seeds
keep their schedules, and gain the two checkers without versions.

Each row removed one piece of the product. The runs preceded the replication of adoption evidence, which changed the seeds' timing.

| Removed | Seeds | Found |
|---|---|---|
| Exclusive adoption of a slot with several pages | 40 from 300,000,000 | 7, first 300,000,015, by `AtomicTransactions` |
| The flush epoch in adoption (bug 69) | 80 from 200,000,000 | 1: 200,000,070, by `MonotonicSinkReads` |
| The record of unchanged writes for `apply` (bug 65) | 100 from 200,000,000 | None |
| The listing of a sink's dropped single keys (bug 67) | 160 from 200,000,000 | None; probably the former source lists the same payload |
| Nothing | 100 from 300,000,000 | 3 show the remainder of bug 40 to `NoReplacedValueReturns` only; 2 understate a lag |

With that replication, 1 of 200 seeds from 299,999,900 failed: 300,000,070 still shows bug 40.
Changes of sinks found [bug 160](bug-160-progress-of-added-sink.md).

Limits are inlined constants, so a class loader replaces their uses; the server has no switch for them.
Reducing `MAX_REJOINING_ENTRY_BYTES` kept 7 of 200 seeds from converging, because a rejoining site then drops streamed
changes in every round. That limit must exceed a packet, so it is not reduced. Constant transactions above 4 MiB [did the same](bug-260-rejoin-drops-changes.md).

Without the exemptions for changed sinks, 4 of 160 seeds failed: two loss windows omitted the writes of a site that had been removed
and was then promoted, one sink needed a reset, and one lost delete was not exported. The manual says that a removal
releases tombstones and gives up that site's writes. In one of the windows the site had been added again: a removed sink had been promoted unseen, which belongs to [bug 155](bug-155-removed-source-in-no-window.md).

## Restores, paused sinks and ended commands

Seeds from 400,000,000 add backups, restores and sinks that stay paused. `EndedCommandNeverActs` only observes, so it runs in all seeds.
`InjectedBugTest` removes one method for each addition, and for the two checkers that had never failed:

| Removed | Found by |
|---|---|
| A restored source's wait for its sinks (bug 44) | `NoAnswerWithoutData` |
| The probes of a paused sink (bug 79) | `SingleWritableSite` |
| The expiry of leases (bug 87) | `EndedCommandNeverActs` |
| The listing of conflicts (bug 67) | `NoSilentLoss` |

The first 900 seeds found bugs [251](bug-251-refill-before-adoption.md), [252](bug-252-backup-time-in-future.md) and [253](bug-253-seeded-sink-lists-foreign-delete.md), and a restored source that split a transaction which only its backup held.
A later run found [bug 254](bug-254-apply-after-purged-delete.md). At `5e6361e`, seed 200,000,229 still showed bug 40: a promoted site that had purged a delete adopted a later expiry time with the old value. Three scripts did not reproduce it.
Two checkers were wrong. `FollowedSourceWins` assumed three sites, but a fourth can follow the rival before it has a stream from the other promoted site.
`LossWithinReportedWindow` missed an applied expiry time that equalled one which a client had set.
