# Log entries hold effects, as deltas

## Problem

Three things need the previous record of a key: the command (`HSET`), the delta for the link, and
the hash tree. The starting design had the sink's ordering rule run inside the Raft state
machine, and left open whether an entry holds a whole value or a delta.

The development machine's disk writes 269 MB/s (`dd`, 4 GB, `fdatasync`). Nine nodes at 15,000
writes/s of 3 KB would log 405 MB/s of whole values before RocksDB wrote anything.

## Options

| Option | For | Against |
|---|---|---|
| Commands in the log | Smallest `HSET` entries | Every replica runs the command and the delta encoder; commands must stay deterministic across releases; a `SET` still logs 3 KB |
| Statements in the log, rule in the state machine | Matches the starting design | Adoption, export of lost writes and gap tracking would all become replicated logic |
| Effects with whole values | Followers write without reading | 405 MB/s here |
| **Effects with deltas** | About 170 bytes per write; the entry is also the queue row | Every replica reads the previous record |

## Decision

The leader evaluates everything against the applied state plus its own unapplied entries. Raft
commits an entry only on top of exactly those entries, so this is equivalent to deciding in the
state machine, and the state machine has four operations: put, delta, delete, purge. Source and
sink share it.

An effect that was not planned: each follower checks every delta against a checksum of the
result, so a replica that has silently diverged finds out at the key's next write.
