# One polled event loop

## Problem

At 8,300 reads/s a node's client and consensus threads each woke 3,000 times per second. Sends, `epoll_wait` and the wakeups between
the two were about half of their profile, and the cache lookup with the command a tenth.

## Options

A send costs most when it wakes the receiver. So under load the loop now sleeps outside the selector, and polls at fixed times.
It does so only while Raft batches are worth delaying, so a client that waits for each reply is not slowed.

`bench --mode steady`, nine nodes of three cores on an idle 32-core machine, 15,000 writes/s, 75,000 reads/s, 100,000 keys, the store of 0.1.0,
15 s each. Release 0.1.0 ran three times, alternating with one run of each variant. CPU is that of the three source nodes' event loops.

| Variant | Percent of a core | Wakeups/s | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| 0.1.0: two loops, thread priorities | 208 to 230 | 19,400 to 21,200 | 4.1 to 13.6 | 8.6 to 17.3 |
| One loop, no priorities | 194 | 9,100 | 4.6 | 11.7 |
| + one poll per ms | 136 | 3,800 | 8.0 | 16.2 |
| **+ two polls per ms** | 141 | 5,300 | 6.4 | 13.3 |

The second poll answers the peers' probes within the batch interval, and costs almost nothing. Polling trades about 2 ms of p99 for a
quarter of the loop's CPU.

Wrong guess: the sinks would gain as much. They still woke 1,950 times per second each, because one small batch ended the batching for the next 16.
The decision now follows the mean batch size. That change, stream packets every 75 ms instead of 50, frames every 60 ms instead of 30,
and half as many partition threads were not measured separately.

## Deleted

Default thread priorities and affinity, the `/proc` scan that applied them, and the `exclusive` inference. The run without them had the
latency of 0.1.0's good runs. Explicit pinning remains, because it had an isolated gain ([cpu-assignment.md](cpu-assignment.md)); each
event loop now pins itself.

## Not built

- **Replying at the commit.** With one polled loop, applying and proposing already share a wakeup of the partition's thread, so it would save half a
  millisecond and, by estimate, little CPU.
- **Probing only a minimal majority for reads.** It halves those messages, but one slow follower would then set the read latency.
- Partitions still have their own threads, because a cache miss can block them. Forwarded link packets still pass through the consensus loop, which only copies them.

## Result, with the write-back store and the faster codec

Three alternating runs each of `bench --mode cpu --keys 120000 --warm-up 40s --steady 20s`, at `2c8db1a`:

| | 0.1.0 | Now | Ratio of medians |
|---|---|---|---|
| µs per write, nine nodes | 671, 646, 614 | 404, 422, 445 | 0.654 |
| µs per read at a sink | 76, 69, 68 | 40, 46, 42 | 0.603 |
| Worst read p99, ms | 76 on a busy host, 4.2, 4.2 | 6.3, 5.6, 6.2 | |

The write profile is now flat: partition threads have 40% of a source node, the loop 18% and the link codec 15%.

Three alternating 45 s cuts on a busy host, before the background limit changed, caught up in 9.6, 9.0 and 8.3 s with 0.1.0, and in 12.5, 10.1 and
7.9 s with this design. So with 120,000 keys in memory the new fullsync showed no gain.
