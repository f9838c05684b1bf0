# Copy, then fork

## The problem

Through 0.3.0 a promoted site took writes at once, and *adopted* newer records from the other sites afterwards, key by key.
A correct merge of two branches needs every command that either side has run. A record does not show an `EXPIRE` that changed no byte,
a delete of an absent key, a `FLUSHALL` or a purged tombstone. So each fix stored more [evidence](adoption-evidence.md), and the next review
found a case that it lacked. Bugs 4, 10, 217, 304, 369, 430, 431, 451, 453, 454 and 455 were still open.

| Option | Verdict |
|---|---|
| More evidence | Rejected. No bounded amount suffices, and each kind needed rules for backups, upgrades and later sources. |
| Never take data from another sink | Rejected. Every failover would take back what the other sink has shown. |
| Copy the most advanced state first, fork, and list the rest | Chosen. It costs a quorum, and the time of the copy before the first write. |

Deleting adoption removed 6,511 lines of main code and added 456. [The architecture](../../docs/internals/replication.md#takeover) has the result, and
[the model](takeover-model.md) its rules. [Members](promises-and-members.md) and [divergence](divergence.md) have their own entries.
This one has the decisions within a partition. Unless a number or a seed is given, options were compared by reasoning.

## State

| Question | Rejected | Chosen, and why |
|---|---|---|
| How to tell reassigned versions after a rollback of the disks | Stream identifiers in every answer. They describe one pair of sites, and a donor is any site. | A marker is a branch with a random identifier, and a position names its branch. One comparison of lineages then serves forks and rollbacks. |
| How many markers | All. Each restart during a cut adds one. | The last 64. Older ones are [merged](../measurements/seed-batches.md#merged-markers). |
| A group's position | 64 stored positions, which every entry would change | The position that coverage already gives. Only a diverged or inexact group stores one. |
| The tombstone horizon | One per partition. It was built first, and made absent keys of unaffected groups uncertain. | One per group |
| The queue at a fork | Start a new one. Every switchover would then need a fullsync. | Keep it at a raise, and start it at the fork if all groups share that, so a sink at the fork continues without a gap. |
| The leader's state | Flags for barrier, promise and restore | `SiteRole`: source, sink, candidate or pending |

`SlotGroupMap` holds everything that is per group, as runs. Loops over the groups go through it, so that a partition can later own fewer.

Two rules go beyond the design. A promotion needs `--force` if an answering sink has shown what the chosen state lacks,
which happens after a rollback. A drained source keeps serving reads only if its candidate is a voter that has confirmed all its writes.

A source that a sink contradicts stays stopped until `sink reset`, `sink remove` or a promotion. At first the next `Hello` ended that,
so emptying the sink made the source serve its older data again, and refill the sink with it (seed 500001297).
It resumes with a marker. Without one, the removed sink later took its old position for one of the reused ones, and went back (seed 500012888).

## Loss windows

A window used to belong to a takeover. Each later takeover, removal, restore and upgrade had to pass it on, and bugs 155, 228, 360
and 442 were cases that did not. Now it belongs to the epoch whose writes are lost, and is derived from the history.
The agreed time of all sinks, from which a silent site's window started, is gone: an epoch that nobody knows has no window, and its site is in `unanswered_sites`.

Times are the source's own stamps. Converting them to the candidate's clock needs an offset that no cut-off site can bound (bug 13).
The design stored one stamp per group; a branch stores one, for the lowest epoch among its forks. A later epoch that only some groups continue
has lost writes from its start anyway.

The simulation found these errors in the first version:

| Error | Seed | Fix |
|---|---|---|
| A site's stamp was trusted after a repair had taken its groups to another epoch. The window started after lost writes. | 400000086 | A stamp counts only for groups that are still in its epoch, and the start is the minimum over all lineages. |
| The end was stamped when the fence was proposed. A write in flight was acknowledged 1 ms later. | 300000025 | A second entry stamps it again once the fence is applied. Each promise costs one more local commit. |
| A window that one partition had inherited and another had not was outside `loss_window`. | 200000132 | It counts in all partitions. |
| A learner kept its lag at a promise, but no promotion waits for a learner. | 200000012 | It forgets its lag. |
| A sink kept its lag if a forced epoch had the same source site. That site had been emptied, and continued a rival's branch. | 500000083 | Every forced epoch makes lag unknown until the next mark. |
| A fenced source trusted the last acknowledgement of its successor, which had been emptied and refilled after its fork. | 551000227 | A learner's or a forced site's acknowledgement bounds nothing. |

One case remains: a site whose disks all go back can forget a promise, follow the deposed source, and keep that lag when it promises again (500003018).
Only forgetting the lag at every promise would cover it, and each switchover would then report a lag since 1970. The seeds are those of the commit at which each was found.

## Cost of a long history

The history is never pruned, because a site may return from any epoch. Every status describes the promotion, and the first version
walked 64 lineages for each epoch. It now walks each distinct lineage once. Measured for lossless epochs, on one core of a busy host:

| Epochs | Encoded history | Status of a partition, before | After |
|---|---|---|---|
| 2 | 153 bytes | 48 µs | 2 µs |
| 20 | 1.7 KB | 2.3 ms | 11 µs |
| 200 | 17 KB | 1.3 s | 91 µs |
| 1,000 | 86 KB | not run | 0.8 ms |

Each switchover, promotion and raise adds an epoch. A sink's log entries include its state, and so the history.
That is negligible for dozens of epochs. For many hundreds, the history should move to a row that only its changes write; this is not built.

## Upgrade

`replication.migration` reads the states of 0.1.0 to 0.3.0. A group in the middle of an old repair is *inexact*: it is no donor, and only `--force`
forks it. Pending offers are dropped, because their site still holds those records and lists them. A restored source that was
still awaiting its sinks becomes a learner at its backup's position. `EarlierStateTest` uses states that the released builds have encoded.

## Two late seeds

- **500030914, understated lag.** A sink in a forced epoch kept its lag when the same site was promoted again, although the new epoch
  continued a rival's branch. It now forgets its lag whenever it leaves a forced epoch. A ratification thus makes the lag unknown until the next mark.
- **500032263, a partition without a leader.** After a rollback of the source, a sink's stream position lay on the lost branch. The
  source replayed from that sequence number, which was inside a transaction of its queue, and took that for damage. It now repairs a sink
  with a gap if a marker lies between its complete position and its stream position. The seed is the only regression test, and failed before the fix.
