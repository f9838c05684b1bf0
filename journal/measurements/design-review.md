# Design review

A model that had not written the code read `wal`, `raft`, `storage`, `partition`, `replication`,
`command`, `resp`, `transport`, `node` and most of `cluster` at commit 0a8641b. It did not read `link`,
the frame models of `codec`, `security`, `admin`, status aggregation, the rebalance planner or the tools.

## Bugs fixed

| Bug | Evidence | Fix |
|---|---|---|
| **Wrong answer.** An operation on one key took no snapshot and read the store for each command, so a read-only transaction could see two versions. | Ten `HGET`s in `MULTI` beside one `HINCRBY` client: 4 of 197 transactions were inconsistent on a 40 KB hash, and 1 of 468 on a small one. `KeyspaceIsolationTest`. | `ReadKeyspace` reads its key once. |
| **Risk of data loss.** Nodes replace corrupt stores in turn, each waiting until no replica is recovering. A replica with an intact log and an empty store did not count as recovering, so the next node could start within seconds of a refill that takes hours. | The false status is reproduced in `SiteManagementTest`; the loss of all copies was not staged. | A replica that awaits a snapshot is recovering, in `status` and the alert too. |
| **Halt at failback.** A repair is sized by the source's records, but a former source logs each lost write that it overwrites. | 100 lost writes of 1 MiB made an entry of 105 MB, above the limit of 78 MiB, and the process halted. Each new leader would get the same repair. `RoleChangeTest`. | Past 4 MiB, statements wait for the next comparison. |
| **Halt after promotion.** A part of an offer is sized by the sink's keys, but the new source deletes all of its own in that range. | 700 purged deletes of 65 KB keys made an entry of 91 MB; about a million short keys would too. `RoleChangeTest`. | The pull restarts after 512 KiB of deletes. |
| `lost-writes list` failed at a value above 15 MB, whose Base64 form exceeds Jackson's default limit of a string. | On real nodes; `TakeoverTest`. | A higher limit in the node and the command. |
| The write limit ignored the 13 to 30 bytes that each key adds to an entry, so a transaction of over a million small keys and 50 MB of values could halt the leader. | Computed, not staged. `LimitsTest` checks the new limit. | The limit counts 32 bytes per key. |
| `WATCH` of an absent key compared the partition's purge position, so any purge aborted the transaction. | `KeyspaceIsolationTest`. | See below. |
| A node that had not yet learned its site refused its peers as non-members. | 333 warnings in 300 simulation seeds; now 0. | It closes the connection, as if it were not listening yet. |

Why the simulation missed the first four: an operation is one atomic event there, so nothing runs
between two of its reads; its records are far below the entry limit; and store replacement ran outside it.
A size bound that one site computes for work that another site does deserves suspicion.

### WATCH of an absent key

Without a tombstone, a replica cannot tell an untouched key from one that was created, deleted and purged.

| Option | Result |
|---|---|
| Abort if a tombstone newer than the `WATCH` was purged | Still aborts any watch that outlasts the sinks' confirmation, about a second. |
| Compare the highest version of the key's hash tree leaf | By estimate, aborts a quarter of one-second watches at 1,200 writes/s per partition. |
| Register watches at the replica | Exact, but ties the lifetime of connections to replicas. |
| Remember the last 1,024 purged keys per replica | Chosen: exact up to that many deletes during a watch, conservative beyond, and no format changes. |

## Assumptions about libraries

| Assumption | Checked against | Result |
|---|---|---|
| Without its log, RocksDB recovers a prefix of the writes across column families. | `atomic_flush` in `options.h`; pull requests 4023, 10773 and 11148. | Holds: automatic flushes take all families, and the manual flush passes all handles. The two known violations were reported in 2022 and 2023, long before 11.8. |
| `cancelAllBackgroundWork` flushes. | `DBImpl::CancelAllBackgroundWork`. | It does, and ignores a failure, which is safe: the log is cut only after an explicit flush. |
| Insert hints work beside range deletions in the queue's family. | `MemTable::Add`. | Holds: hints apply only to the point table. |
| Snapshots, range deletions, ingestion. | This code. | Each snapshot is released once, under the close lock. Snapshots are installed by ordinary batches, so nothing depends on file ingestion. |
| `MERGE_CUMULATOR` takes ownership of the added buffer. | `ByteToMessageDecoder`. | Holds. `Connection` releases the result; `NettyConnection` releases in `finally` and resumes on writability. |
| A segment is durable before it is reported. | This code. | Data sync, rename, directory sync, in that order. New directories and the identity file are synced with their parents. |
| A failed sync is never retried. | This code. | The node halts. After the restart it may read pages that Linux has marked clean without writing them. A later read or restart then finds entries missing and marks the log damaged. |
| Clients do not repeat a write with an unknown outcome. | Lettuce's "Command execution reliability"; ioredis's `autoResendUnfulfilledCommands`. | **False** by default for both. `docs/using/commands.md` now says so. |

## Structure

The 20 packages of `server` have no dependency cycle, and no main source file of theirs exceeded 421
lines. Of 282 pairs of similar passages in the repository, 8 were literal copies; the rest share only
their shape. The size limits of a log entry were the one concept without an owner: each producer bounds
its own entry, and `RaftGroup.propose` halts the node if one is wrong. Halting is kept, because the
leader's evaluated state already includes the entry.

## Left

- A value is one record, so a write to a large collection takes time by its size ([large-values.md](../decisions/large-values.md)).
- Each `SCAN` call starts at its cursor's hash tree leaf, and so skips about 1,000 rows at 8 million
  keys per partition. Use a large `COUNT` there.
- A full disk is recognized by the English text of the error. In another locale the node halts instead of waiting.
- `Mutation`, `LogEntry`, `Leader` and `Role` each name classes in two or three packages, and
  `ReplicationState` is a mutable structure that about ten classes change. Neither hid a bug that this review found.
