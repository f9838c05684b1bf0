# Mass expiry, tombstone purges and large operations

## Problem

Three kinds of work shared a partition's thread and log with client writes, and had no limit.

- A million keys that expired together gave release 0.1.0 a lag of 9 s and writes of 7.8 s. Every partition deleted its
  keys as fast as it could, so a node with 85 leaders had 85 batches in flight.
- Tombstone purges had a pace of their own, with three constants and an allowance, tuned for one partition count.
- A set operation ran on the partition's thread. Past 5 s the stall monitor took the leadership away.

All figures are single runs on a machine with a load average of 40 to 76 on 32 cores, so the baselines are high.

## Expiry and purges: one batch per node

| Option | Verdict, by reasoning |
|---|---|
| Charge deletes to the background rate limit | At its minimum, expiry would fall behind steady writes with a TTL, and it would take the rate from a fullsync. |
| Each partition pauses for a multiple of its last batch's duration | With 85 leaders, the pauses limit the rate only once a batch takes 30 ms. |
| A fixed rate per node | Another constant that fits one machine. |
| **One backlog batch in flight per node** | Chosen. It loads the node like one pipelining client, and slows down with it. |

A partition needs no permit for a batch that is not full, or for as many keys as clients have given an expiry time since
its backlog began. So expiry keeps up with any write rate. Purges need none while tombstones exceed their bound.

Two sites of three nodes; one million keys expire in the same second, while one client sets other keys:

| | Deleted after | Other `SET`s: p50, p99, maximum | Before the expiry | Maximum lag |
|---|--:|---|---|--:|
| 0.1.0, from the review | 47.7 s | 22, 605, 7,800 ms | 1.8, 4.5 ms | 9.1 s |
| `07ec031` | 18.1 s | 32, 157, 296 ms | 2.8, 8.5 ms | 0.71 s |
| With the permit, at a higher machine load | 37.3 s | 7.0, 30, 76 ms | 3.0, 12.7 ms | 0.59 s |

The price is that a sink shows such keys for longer. The change of purges was not measured by itself.

## Large operations: execute on the read pool

A limit on a command's work would have refused commands that 0.1.0 accepts. Instead, a write whose arguments and stored
inputs reach 1 MiB is executed, and its deltas are encoded, on the read pool. Later writes of its slot wait. The partition's
thread then checks that no input has changed, which only expiry, a purge or an adoption can cause, and otherwise repeats the
operation itself. A node holds one such result at a time, which bounds the heap. Hashing and applying the result still
take the partition's thread, on every replica; the 16 MiB limit of a value bounds that.

Set operations also did quadratic work: each input copied the whole partial result. A union now merges partial results of
similar size, a difference marks indexes and copies once, and repeated keys are skipped. The time column shows that change,
and the last column the read pool.

| 500,000 members | Command, before and after | Slowest `SET` of another slot, before and after |
|---|---|---|
| `SUNIONSTORE` of one set named 100 times | 6.3 s; 0.14 s | 6,272 ms and one `CLUSTERDOWN`; 43 ms |
| `SUNIONSTORE` of 1,000 sets | 1.5 s; 0.66 s | 1,441; 23 ms |
| `SDIFFSTORE` with 999 sets | 1.3 s; 0.40 s | 1,253; 13 ms |
| `ZUNIONSTORE` of ten inputs | An unknown outcome after 8.8 s; 8.7 s | 8,761; 18 ms |
| `SADD` of all members | 0.97 s; 0.94 s | 746; 34 ms |
