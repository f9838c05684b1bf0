# Commands that do not fit one partition

## Problem

A trial with eight client libraries failed on commands that they use by default: Spring's `cache.clear()` needs `KEYS`, locks need
publish/subscribe, and queues need blocking pops. Valkey ties each of them to a slot's primary, which rarely changes. Here leaders
move at every restart. Options without a figure were rejected by reasoning. The figures are from an overloaded shared machine.

## Publish/subscribe

| Option | Result |
|---|---|
| Through the log of the channel's partition | An fsync per message, and a sink could not publish. |
| Through the leader of the channel's slot | Every leader change ends subscriptions, and patterns still need all nodes. |
| To every node, on a peer connection of its own | Chosen. 200,000 pipelined messages reached a subscriber at another node in 1.1 s, in order. The cost grows with the node count. |

A transaction or script may run several times, or at another site. The first version published from a callback of the task, which lost
the messages of forwarded scripts. Messages are now attached to the reply: whatever discards a reply discards them, and forwarding returns them.

## Blocking pops

| Option | Result |
|---|---|
| Waiters in the partition | A check for each applied change on every replica, and state to hand over with the leadership. |
| Repeat the pop periodically | At a sink, every attempt crosses the link. |
| Signal from the client port, and poll with a local read | Chosen. A write pays one emptiness check while nobody waits. |

Only the oldest waiter of a key is signalled, and it signals the next when it leaves. One `RPUSH` served 900 waiters in 0.53 s. The poll
interval doubles from 10 to 500 ms, so a busy queue at a sink has little delay and an idle waiter costs two reads per second.

## `FLUSHALL` and `KEYS`

| Option | Result |
|---|---|
| One log entry that drops a partition | Constant time, but the stream, fullsync, adoption and lost writes would all need a second kind of delete. |
| Delete the keys that the node leads, as Valkey does | A leader change between a client's calls silently keeps a partition. |
| Delete all partitions in pages of 512 keys, 16 partitions at a time | Chosen. A million keys took 8.7 s, and the sink was 3,872 keys behind at the reply. |

`KEYS` covers the partitions that `SCAN` covers, for the same reason. `RANDOMKEY` first read pages of 32 entries, and needed 3.7 s to pass
the tombstones of that flush. Its pages now grow while they are empty.

## `DUMP`

Dumping the stored record would be shorter to write, but would make that layout a client format, and no tool could move keys between
Valkey and Headwater. The payload is therefore RDB. Restoring a hash of 100,000 fields takes 74 ms, against Valkey's 24 ms.

## Cost for other commands

CPU time of one node per pipelined request of `valkey-benchmark -c 16 -P 32`, with these commands relative to the commit before them:

| Command | Median of six | Range |
|---|--:|--:|
| `SET` | 1.01 | 0.94 to 1.14 |
| `GET` | 0.96 | 0.93 to 1.09 |
| `HSET` | 0.99 | 0.97 to 1.08 |

Both builds ran at the same time, so that they shared the machine's noise. Three earlier runs, in which the new build always ran second,
gave medians of 1.07, 1.13 and 0.94. Neither method resolves a difference of a few percent.

`RANDOMKEY` also took 4 to 11 s among 60,000 quarantined keys. A page ended after 256 of them, each page read its leaf from the start, and the pass from cursor 0 repeated the first one.
A page now passes 4,096, and starts at its cursor. The command gets `-DIVERGED` after 65,536, because a null reply would claim an empty database. It was not timed again.
