# The promise check

## Problem

The simulation sees every applied batch, but not RocksDB, Netty, the Redis protocol, real signals or
real files. A check on real processes sees only replies, so it must order versions from the outside,
and must never call a permitted execution a violation.

## Decisions

**Positions are intervals.** A single writer per key would give a total order, but it tests no race,
and a write with an unknown outcome breaks the order anyway. So every write has its own token, and its
position is `(segment, [sent, answered])`; each promotion starts a segment. Durability, lag and loss
windows are then one question with three deadlines: is this read provably older than a write that was
acknowledged before that time? Intervals cannot order concurrent writes, or a write and its expiry, so
sink reads have a second rule: a token never returns after it was replaced.

**Just-in-time linearization.** A depth-first search was the first plan. It was dropped before it was
written: at each dead end it tries subsets of the unknown writes, of which a run has thousands. The
search keeps all reachable configurations instead, and treats unobserved unknown writes as
interchangeable. `SET IFEQ` is sent with `GET`, so that a failed comparison also names a value. The
reductions are tested against exhaustive search on 5,000 random histories. Loading and checking 480,000
operations took 10 s on a busy machine.

**After a promotion a key is unconstrained until it is written.** Adoption may change it at any time.
The window, order and invention checkers constrain it instead. A switchover starts no segment, so
linearizability across it proves that it lost nothing.

**Clients do not know the roles.** They write rarely where they got `READONLY` and often where a write
succeeded. That keeps load on a cut-off source, and probes sinks for accepted writes. Requests are
open-loop and never retried: closed-loop workers would all end up waiting for one paused node.

## What it found

No run gave a wrong answer. Five runs ended early because a site did not recover, for three reasons.

1. **A corrupt file ended the process later.** `tree rebuild` copied the replica and reported health.
   The file stayed, and in one run a compaction read it 84 s later, during a promotion; the node exited.
   RocksDB cannot drop one level-0 file. Stopping and starting the node inside the JVM would run the
   orderly stop on a failed store, so the process calls `execv`: to its peers that is a crash.
2. **That fix was not enough.** The guess was that a copied replica no longer reads the corrupt block.
   With 40 small partitions a second rebuild found two of the same three replicas damaged again: a scan
   still reads the block that holds the deleted rows. Replacing the store at the first corrupt read
   would be simple, but one rebuild could then discard all copies of a partition at once. Nodes now
   report `corrupt_file`, and replace their stores one at a time while the site is healthy.
3. **With 8 KiB of tombstones, a promotion needs `sink reset`.** That is the documented limit, so the
   check was wrong. With `--small-bounds` it now resets a sink when the source's status asks for it, and
   exempts that sink for the reset alone. The refused sink's own status says `fullsync`, not why.

## Not checked here

Transactions at sinks, because a client cannot tell whether a partition was in fullsync at the time of
a read; simultaneous promotions; clock jumps; unsynced writes lost to power failure. The simulation
covers all four, and `--site` records while another program cuts the power.

## Review of two changes to the check

Both were reviewed by someone who did not write them.

- With `--small-bounds` the check resets a sink when the source's status names the tombstone bound. The
  design allows exactly that reset, the check never resets with default bounds, and the exemption covers
  only the reset site. Accepted.
- The switchover test repeats the command while it is refused because the target is not streaming. That
  refusal changes nothing, and any other error still fails the test. Accepted.

## Ports in the ephemeral range

At `e8d4155`, seeds 901 and 902 ran with `--base-port` 33000 and 34000. They failed after 85 and 14 s, because a
stopped node's port was in use. Seed 901 also had 100 violations in four checkers of answers.

Its wrong replies all came from the port of a killed node. Each was the request itself: `corrupt-11336` is the hash
of `GET`, and `corrupt-14042` that of `SET`. The kernel had given a reconnecting client that port as its source port,
so the socket connected to itself. Without the 114 successful replies from that port after the kill, the 100 violations
disappear. Seed 902 had no wrong answer; the owner of its port had gone before it could be identified.

Both seeds ran once more with the same options, while another process kept the ports bound without listening. Too
little machine time remained, so both were stopped before their final reads. The client still accepts a connection
to itself, and `--base-port` still accepts an ephemeral port.

In the second run of seed 902, a reset sink stayed `disconnected` for about a minute after all partitions had leaders again.
