# Takeover

Adoption was removed in 0.4.0; see [copy, then fork](copy-then-fork.md).

## Problem

A promoted sink must not roll back what another sink has shown, the old source's unreplicated
writes must be saved but not applied, and all of it must survive crashes and repeated promotions.

## Decisions

[epoch-order.md](epoch-order.md) covers competing promotions and the drain before a promotion.

**Partitions promote themselves.** The command commits only an epoch and a source name in the
metadata group. Each partition leader compares that with its own epoch on every tick, so there is
no coordinator state to resume. A switchover commits the same directive at the old source, and its
partitions announce it to the target.

**Pulling and late adoption are one mechanism.** A promoted partition opens its sessions and holds
writes for up to 2 s while reachable sinks make their offers. A sink that returns a day later takes
the same path.

**Lost writes are exported lazily.** The first plan was an export phase that scans for versions
beyond the fork. It needs its own progress record, and it exports writes that did reach the new
source through a gap or an adoption. Exporting in the entry that overwrites the write is atomic,
and skips a write whose origin comes back unchanged.

**Absence has no origin.** A tombstone from fullsync only says "absent at P". Giving it origin P
looked natural, but then it beats a record beyond the fork that the source never saw, and the sink
that showed that record goes back. Such a tombstone has origin zero, and supersedes only changes
of its own history.

**When tombstones are gone, refuse.** If a sink offers a record, the source has nothing for that key,
and the source has purged tombstones above the record's origin, either answer may be wrong. Only
that case needs an operator's reset; passing the tombstone bound does not by itself.

**A source that went back in time.** Comparing positions misses a source that was restored from old
disks and has since written past the sink's position. Raft terms can be passed too. So the source
stores a random identifier for each stream and the last position that it can have reached; the sink
stores the identifier. A pair that the source does not know stops replication.

**A reset takes a new epoch.** Resetting within an epoch would need a bypass of the ordering rule
and a purge of the sink's tombstones. With an epoch above everything that the sink holds, it needs neither.

**An absent key proves nothing once tombstones are purged.** `lost-writes apply` treated it as unchanged,
and so revived a key that the new source had created and deleted. It now reports a conflict if the
tombstone horizon is above the lost write. Alone, that would make every lost creation a conflict a second
after the rejoin, when the first tombstone is purged. So the former source's acknowledgements ask the source
to keep its tombstones, until the lost writes are resolved or the tombstones exceed their bound
([lost-writes.md](lost-writes.md)). Safety does not depend on that request. Rejected by reasoning: a retention time, which every switchover would pay for, and
marking conflicts at the former source, which needs an index by key and every tombstone to arrive there.
