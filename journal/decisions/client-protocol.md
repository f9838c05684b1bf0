# Client protocol

## Presenting nodes that are both leader and follower

In Redis Cluster a node is a primary or the replica of one primary. Here it leads some partitions
and follows others, and clients differ in how much of that they can represent.

| Option | Result |
|---|---|
| List followers as replicas in `CLUSTER SLOTS` for everyone | Right for Jedis, ioredis and valkey-benchmark. redis-py 8.1 gives a node the role in which it first appears. On three nodes it saw 1 primary, and `scan_iter` and `dbsize` returned 100 of 300 keys without an error. |
| List leaders only | Right for every client, but no client can find a follower to read from. |
| List a one-slot range for each leader first | Not built. It would fix redis-py's first impression only, and makes the reply irregular for everyone. |
| Add `slave` lines with extra node ids to `CLUSTER NODES` | Not built. It would give Lettuce replicas, but one address would have several ids, and a node follows only some of another's partitions. |
| Serve follower reads without `READONLY` | Not built. It is safe, since those reads are linearizable, but clients would never learn that a leader moved. |

Chosen: followers are listed in `SLOTS` and `SHARDS`, except to connections that name their library
`redis-py` or `valkey-py`; redis-py then saw 3 primaries and all 300 keys. `NODES` shows primaries
only, so Lettuce reads from leaders. A wrong guess: valkey-benchmark was expected to read
`CLUSTER NODES`; recent source reads `SLOTS` and skips the replicas.

Jedis refuses to start unless every slot has an owner, and ioredis unless `cluster_state` is `ok`.
So a partition without a leader is shown at a reachable replica, which holds its commands, and the
state is `fail` only when no partition has a leader.

## Order within a connection

Running one command at a time would limit a connection to one commit per fsync. Tracking
dependencies per key needs a graph for multi-key commands. Every command has exactly one slot, so
each connection has a queue per slot instead: no graph, and a stronger guarantee.

- Writes are submitted without waiting, because the partition orders them. Reads behind them take the write path.
- The first plan let two reads of a key overlap. Reads are unordered with each other, so the second
  could return the older value, which breaks the promise that sink reads never go back. Now a read
  runs alone on its slot, and everything that queued behind it goes out as one operation, so a hot
  key costs one round trip per batch.
- A refused write must not run again after its successor. Each batch checks, when it executes, that
  its predecessor ran completely, and otherwise does nothing. If the refusal is reported too late
  for that check, the earlier command gets `TRYAGAIN`.
- Batching hid a bug: a change token ignores the writes of its own operation, so `WATCH k`, then a
  pipelined `SET k`, `MULTI`, `EXEC` did not abort. A watched transaction now starts a new batch after a write.

## Memory

Stopping to read bounds requests but not replies: 4,096 pipelined `GET`s of a 16 MiB value are 64 GiB.
Closing such a connection, as Redis does at its output limit, loses the outcome of its writes.
Instead each request is charged 4 KiB in advance, and a larger reply is charged while the command's
changes are still staged. If it does not fit, reply and changes are dropped and the command runs again
when there is room. The cost is a second evaluation, only under memory pressure.

## Collections

Entries are length-prefixed and sorted, so equal collections have equal bytes and an update changes
the count and one range. Sorted sets are ordered by score: range queries need no sort, and a look-up
by member is one pass over a record that had to be read anyway. Commands with many elements sort
their arguments and merge once. A scan's cursor is a member hash, since an index would skip members after a removal.

## What the differential test found

Random commands against Valkey 9.1 found three differences worth copying: the error for a malformed
`EXEC`, scan options being ignored for an absent key, and the truncation in the unknown-command error.
Five were not copied: in `ZINTERSTORE`, infinity times a weight of 0 gives a result that depends on
the order of the inputs; Valkey accepts `LSET` at index 2^63-1, returned an element for a negative
`LIMIT` offset, and in large sorted sets only keeps `-0` and prints `ZSCAN` scores with 17 digits.

`valkey-benchmark --cluster` reported a rate for the unsupported `XADD`: it ignores error replies to
commands with keys. The system test therefore checks the nodes' error counters.

## Cost

One event loop over a service that answers from a constant on one other thread; 100-byte values;
`valkey-benchmark -c 16 -r 1000000 -d 100`; three runs after a warm-up, on an AMD EPYC with 32 cores
and a load average of 40 from other work. CPU time is that of the whole server process.

| Test | Requests/s | CPU per request |
|---|---|---|
| `GET`, 64 pipelined | 673,000 to 754,000 | 1.0 to 1.5 µs |
| `SET`, 64 pipelined | 715,000 to 763,000 | 1.5 to 1.8 µs |
| `GET`, not pipelined | 46,000 to 49,000 | 16 to 17 µs |

Batching per turn, replies that reference records instead of copying them, and the block-wise memory
counter were built together and not measured separately.
