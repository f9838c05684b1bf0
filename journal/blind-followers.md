# Followers that read nothing

## Problem

Every replica read a key's record to apply a delta, and its metadata row again at the checkpoint. With five replicas and uniform writers, that was nine device reads per write.
[Store format 3](store-format-3.md#4-followers-that-read-nothing) compares the layouts. This entry has what changed while building the chosen one.

## What was built

`KeyWrite.planWrite` runs at the leader for every change, whether it comes from a client, the stream, a repair or a rollback. `LoggedWrite` puts its result in the entry, and `ChangeResolver` turns that into the same `KeyWrite` at a follower.

| Design | Built | Reason |
|---|---|---|
| A patch from the previous record carries the base identifier | It carries none. A checkpoint compares the stored row's hash with that of the previous metadata. | Such a patch is right for any base. |
| Such a patch is chosen whenever the previous version is recent | It must also save 64 bytes, and one in 32, chosen by the record's hash, is a patch from the base instead. | A read composes all consecutive increments in the write buffer. The buffer used to bound them by rewriting the base, which only the log may do now. A counter would be lost with the cache entry. |
| The cache entry holds the composed patch | For a large record, the shard holds metadata and patch, and the record stays in the cache by hash. | A rollback restores a hash with another base, so a patch cannot be found by hash. |
| A checkpoint's mismatch replaces the replica | It writes the row without a patch, which fails every read, and sets `getDamage`. | The other keys stay available until another replica can supply a copy. |

**The leader's patch must be verified.** Four followers store it unchecked, so a wrong one would damage a majority. `getBasePatch` therefore returns only a patch that a read has checked against the base and the hash,
or one that was composed from such a patch. The first draft put the patch into `KeyState`. But a read may take the record from the cache and the patch from a row, which checks nothing.

A patch from the base also repairs a damaged metadata row, since it replaces the row without reading it.

## Costs

- A follower caches a record only if a client reads it there. A new leader therefore starts with a cold cache, while a node's cache now holds only the partitions that it leads.
- Damage to a follower's record is found by a read or the scrub, no longer by the key's next write.
- After a rollback, an outdated replica can have an older key with another base. It then receives files instead of differences.

## Tests

`BlindFollowerTest` counts a follower's reads, and injects a wrong base. The simulation's `EqualBases` compares the bases of all keys and recomputes every patch; `InjectedBugTest.catchesAReplicaWithAnotherBase` shows that it can fail.
