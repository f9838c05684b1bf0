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
Changes of sinks found [bug 160](../bugs/160-progress-of-added-sink.md).

Limits are inlined constants, so a class loader replaces their uses; the server has no switch for them.
Reducing `MAX_REJOINING_ENTRY_BYTES` kept 7 of 200 seeds from converging, because a rejoining site then drops streamed
changes in every round. That limit must exceed a packet, so it is not reduced. Constant transactions above 4 MiB [did the same](../bugs/260-rejoin-drops-changes.md).

Without the exemptions for changed sinks, 4 of 160 seeds failed: two loss windows omitted the writes of a site that had been removed
and was then promoted, one sink needed a reset, and one lost delete was not exported. The manual says that a removal
releases tombstones and gives up that site's writes. In one of the windows the site had been added again: a removed sink had been promoted unseen, which belongs to [bug 155](../bugs/155-removed-source-in-no-window.md).

## Restores, paused sinks and ended commands

Seeds from 400,000,000 add backups, restores and sinks that stay paused. `EndedCommandNeverActs` only observes, so it runs in all seeds.
`InjectedBugTest` removes one method for each addition, and for the two checkers that had never failed:

| Removed | Found by |
|---|---|
| A restored source's wait for its sinks (bug 44) | `NoAnswerWithoutData` |
| The probes of a paused sink (bug 79) | `SingleWritableSite` |
| The expiry of leases (bug 87) | `EndedCommandNeverActs` |
| The listing of conflicts (bug 67) | `NoSilentLoss` |

The first 900 seeds found bugs [251](../bugs/251-refill-before-adoption.md), [252](../bugs/252-backup-time-in-future.md) and [253](../bugs/253-seeded-sink-lists-foreign-delete.md), and a restored source that split a transaction which only its backup held.
A later run found [bug 254](../bugs/254-apply-after-purged-delete.md). At `5e6361e`, seed 200,000,229 still showed bug 40: a promoted site that had purged a delete adopted a later expiry time with the old value. Three scripts did not reproduce it.
Two checkers were wrong. `FollowedSourceWins` assumed three sites, but a fourth can follow the rival before it has a stream from the other promoted site.
`LossWithinReportedWindow` missed an applied expiry time that equalled one which a client had set.

## Verdicts on failing seeds

At `8b5ba36`, 10 of 3,000 seeds failed: 1,000 each from 200,000,000, 300,000,000 and 400,000,000. The other rows are from shorter runs at later commits, and 2340 from an earlier one.

| Seed | Commit | Checker | Verdict |
|---|---|---|---|
| 200000058 | `8b5ba36` | `SingleWritableSite` | [Bug 450](../bugs/450-paused-sink-leaves-two-sources.md), fixed |
| 300000722 | `8b5ba36` | `LagNeverUnderstated` | [Bug 452](../bugs/452-clock-step-during-epoch-change.md), fixed |
| 300001018 | `af9f6dc` | `AtomicTransactions` | [Bug 454](../bugs/454-incomplete-offer-splits-transaction.md), fixed |
| 400000246 | `8b5ba36` | `NoReplacedValueReturns` | [Bug 410](../bugs/410-repair-omits-expiry-row.md), by its trace; not replayed with that fix |
| 400001215, 400001399 | `af9f6dc` | `NoReplacedValueReturns` | The same. In the first, a sink goes back. |
| 200000611, 300000459 | `8b5ba36` | `AvailableSource` | [Bug 451](../bugs/451-cut-during-offer-delays-writes.md), open |
| 200000067 | `d325c68` and bug 450's fix | `NoReplacedValueReturns` | [Bug 453](../bugs/453-expiry-replaces-removed-site-value.md), open |
| 400002209 | Just before `683b893` | `MonotonicSinkReads` | [Bug 455](../bugs/455-row-ahead-of-record-loses-expiry.md), open |
| 200000912 | `8b5ba36` | `LossWithinReportedWindow` | [Bug 155](../bugs/155-removed-source-in-no-window.md), open. The removed site had been added again 0.9 s earlier, and a further promotion had just begun; why the report still had the old end was not traced. |
| 2340 | `2132a57` | `EndedCommandNeverActs` | Checker error 1 |
| 400000223 | `8b5ba36` | `NoSilentLoss` | Checker error 2 |
| 300000126, 400000554 | `8b5ba36` | `EndedCommandNeverActs`, `DurableLinearizableSource` | Checker error 3 |
| 200000693 | `8b5ba36` | `DurableLinearizableSource` | Checker error 4 |
| 400001055 | `af9f6dc` | `LagNeverUnderstated` | Checker error 5 |

Each script below failed with the former rule.

| Error | What the checker missed | Rule now | Test |
|--:|---|---|---|
| 1 | A replacement node that is itself replaced joins and is removed in one revision. | A node may leave only in the revision in which its replacement stops joining. Before, any replacement sufficed. | `EndedCommandNeverActsTest` |
| 2 | A sink received a payload only with a later expiry time. The next source listed it, and lost its disks. | A payload is listed if the checker saw the wiped site store its row. | `InjectedBugTest.catchesADroppedWriteThatAWipedSiteHadNotListed` |
| 3 | An adoption renews a purged tombstone above a write that changed no byte. | Accepted if the key stays absent, and was deleted in that write's epoch or later. | `RepeatedTombstoneTest` |
| 4 | An adopted flush needs a new origin after a change of expiry, and the flushing site lacked the key. | A flush counts as an earlier delete of every key. | `RepeatedTombstoneTest` |
| 5 | A restored source drops a write of its backup that a failover lost. | A sink need not hold a backup's write over which the restored source has adopted an absence. | `RestoredLostWriteTest` |
