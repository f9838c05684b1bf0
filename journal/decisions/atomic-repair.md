# Transactions during a repair

## Problem

Release 0.1.0 repaired keys one by one, in hash order. A review saw part of a transaction in 923 of 2,400 sink reads
during an ordinary catch-up, and for 27 s at a site that was promoted meanwhile. After an overflow the queue, which
holds the transactions' boundaries, is gone, so replay is no answer.

## What must be grouped

A transaction stays in one slot, so a slot is always a safe group. Keys are now ordered by `slot mod 64` first. That
gives every partition 64 slot groups of 64 leaves, whatever the partition count; with 256 partitions a group is one slot.

Staging every repaired key would write each twice, although most workloads have few transactions. So each key's
metadata holds an upper bound of its last write with several keys. Later writes inherit it: a single-key write on top of
a transfer contains that transfer's effect. The log and the link carry one bit for it. Rows of 0.1.0 lack the flag
that says "not transactional", so they decode as transactional, which needs no migration and no special case.

The sink stages a change in a group with a gap if any of these holds:

| Condition | Case that needs it |
|---|---|
| The source's marker is after the sink's complete position | The ordinary one |
| The key has a staged change | Order |
| The sink's record is not the change's base | A transfer emptied and deleted the key in the gap, and a live write creates it again |
| The sink's own marker is after that position | A former source rolls back a transaction that was never replicated |
| The source has purged tombstones after that position | A re-created key has lost its marker |

The third and fourth were not in the first design. The third came from working through deletes by hand, and costs a
base version on streamed puts and deletes during a fullsync.

A first fullsync stages nothing, because it can be neither read nor promoted. A `sink reset` was at first treated alike. But a promotion
that has passed its check before the reset starts does take effect, and showed half of a transfer in one of 30,000 seeds. Refusing it
in the partition would leave the deployment without a source, so a reset stages like any repair, and writes such keys twice.

## How a group becomes visible

These were compared on paper, for a slot of the target site: 122,000 keys, of which 2,800 change in a cut, with no upper limit.

| Option | Why not, or why |
|---|---|
| Serve reads from a snapshot until the partition is exact | A snapshot does not survive a restart or a replica transfer, and live writes would stay hidden for the whole catch-up. |
| Apply in place and keep undo records | A delete must read and copy its record, and a promotion must roll back before it serves. |
| One entry that makes every replica apply the staged rows | Atomic for free, but it blocks the partition's thread: an estimated 110 ms for 2,800 keys, and 40 s for a million. |
| Move the rows in small entries and refuse the group's reads meanwhile | A refused read holds up its whole connection, so an all-transaction workload would miss the read limit. |
| **One entry sets a range in the partition's state; reads of that range look at the staged rows first; small entries then move them** | Nothing waits. Chosen. |

The move is independent of the session and of the gap. Any leader continues it, and a change of epoch waits for it. The
hash check that started it is evaluated again afterwards and only then closes the gap, so a lost session leaves a
consistent group with a gap that is merely too large.

Live transactions in a group with a gap are staged too. Withholding them at the source was rejected: the source would
have to remember their keys until the group's listing, and the bytes would be sent later anyway.

## What changed with it

- Gaps close per range of slot groups, not per leaf. The tree descent is gone: a sink answers a differing hash with 64 part hashes.
- Withheld keys were a hash set of up to 262,144 entries, whose overflow restarted the tracking. A withheld change's version
  is the base of the key's next change, so one bit per change is enough.

## Results

With the conserved-sum rule, the simulation fails on 0.1.0's repair, and passed 600 of 600 seeds on the first version of this one.
Its only failure was the observer's: it took a change for visible when the row moved, which is later than the first read that sees it.

`DBSIZE` at first counted a published key only once it had moved; see [bug 17](../bugs/017-small-wrong-answers.md).
