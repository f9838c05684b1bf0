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
`NoSilentLoss` and `SingleWritableSite` have not been seen to fail. Changes of sinks found [bug 160](bug-160-progress-of-added-sink.md).

Limits are inlined constants, so a class loader replaces their uses; the server has no switch for them.
Reducing `MAX_REJOINING_ENTRY_BYTES` kept 7 of 200 seeds from converging, because a rejoining site then drops streamed
changes in every round. That limit must exceed a packet, so it is not reduced. Constant transactions above 4 MiB [did the same](bug-260-rejoin-drops-changes.md).

Without the exemptions for changed sinks, 4 of 160 seeds failed: two loss windows omitted the writes of a site that had been removed
and was then promoted, one sink needed a reset, and one lost delete was not exported. The manual says that a removal
releases tombstones and gives up that site's writes. In one of the windows the site had been added again, which may be a bug.

Still missing: restore as a fault, a sink that stays paused, and a check that refused commands never act.
