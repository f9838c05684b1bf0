# Choosing how to catch up

## Problem

After a cut the backlog can be replayed from the queue, or skipped and repaired key by key.
`catch-up-bytes.md` measures the bytes per missed write offline:

| Method | `sessions` | `zipf` | `uniform` |
|---|---|---|---|
| Replay | 26.5 | 28.4 | 31.6 |
| Composed deltas | 19.9 | 23.0 | 37.0 |
| Delta against the retained record | 18.7 | 22.4 | 36.1 |
| Block signatures, forward | 25.2 | 34.7 | 68.1 |

No method wins everywhere, and operators should not have to choose.

## Decision

Each partition samples eight places of its backlog and counts the changes that overwrite another
change of the backlog. It repairs if that share is above 0.3 and it still has the retained snapshot,
or above 0.8 without one. At 0.8 signatures only tie with replay in bytes, but the sink applies a
fifth of the writes or fewer. The first guess was 0.65, which would have sent `zipf` (a share of 0.66)
by signatures at 34.7 bytes instead of 28.4.

Composing queued deltas was measured and not built. It is never the cheapest, and it needs a pass
over the queue and a map of all changed keys, where the snapshot needs 100 lines. Its one advantage
is that it survives a restart.

`replication.catch_up = "replay"` keeps the other design for users who need transactions to stay
atomic at sinks after a cut.

In the simulator, 40 edits to each of 500 keys cost 184,114 bytes replayed and 28,243 repaired.

## A write to a key that awaits repair

Sending its delta is useless, because the sink lacks the base. Repairing it at once would send an
active key's changes once in that repair and then every later one; leaving it to the range scan
folds them all into one delta. So the change is withheld. Keys that did not change in the cut are not
affected: `FullsyncCostTest` reads them at the sink one second after the write, during a fullsync
that fills the link.

## The default queue bound

The starting design estimated 3 to 8 GB per node for compressed frames, and the first default was
8 GiB. The queue counts uncompressed rows, and the retained snapshot counts the records that it
keeps. Scaled to the quick benchmark, the snapshot passed its half of the bound and was dropped, then
the queue overflowed, and catch-up used signatures: 27.1 bytes per missed write. The default is now
32 GiB, 4% of a production node's data.

## Cost against data size

500 edits, 500 deletes and 500 new keys of 400 random bytes; simulated link, both directions:

| Tombstones | 3,000 keys | 30,000 keys |
|---|---|---|
| Kept | 260,043 bytes | 262,033 |
| Purged, so sketches find the deletes | 309,036 | 313,371 |

## Which gives way, the snapshot or the queue

Both share the queue's bound. At first the queue always gave way. With `uniform` writers and a tight
bound, the useless snapshot pushed the queue out and then passed its own limit, so both were lost:
89 bytes per missed write and 1.84 times the cut, on virtual machines. With `catch_up = "replay"` the
backlog was dropped after 37 s of a 120 s cut that would have fitted. Now the queue gives way only
if the share of rewrites so far would make the partition repair anyway.

The snapshot was also dropped at half of the bound, even beside a small queue. In the quick `zipf` run it keeps about half, by
estimate, and the queue a fifth. Some partitions then replayed their backlog, and the sinks' CPUs limited them. Now the snapshot
stays while both fit, and takes at most half from the queue. In `FullsyncCostTest`, four edits of each key then cost
at most 123,000 bytes instead of 166,000.
