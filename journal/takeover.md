# Takeover

## Problem

A promoted sink must not roll back what another sink has shown, the old source's unreplicated
writes must be saved but not applied, and all of it must survive crashes and repeated promotions.

## Decisions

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
