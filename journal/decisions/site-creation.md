# Sites without their data

## Problem

Release 0.1.0 gave three wrong answers, each reproduced on real processes. An emptied sink reported 200 of 200
existing keys as absent. An emptied source became a writable empty database, and `status` advised the `sink reset`
that then replaced 100 keys with 1. With two of three disks wiped, a stale survivor answered as the source.
The options below were compared by their failure cases; none has a measurable cost on the data path.

## Who may start an empty source

| Option | Result |
|---|---|
| Ask the sinks before serving | A new deployment could not start with its link down, and a site without sinks has nobody to ask. |
| Form no Raft group before `create` | An emptied sink or former source would need an operator, and `status` and `restore` need leaders. |
| A `created` flag in the site's metadata | A partition can lose all its replicas while the metadata survives. It would be created again. |
| **`create` calls each partition's leader** | Chosen. No stored permission exists that a node could use twice. |

An interrupted `create` first looked like lost partitions once a client had written, and two simulation seeds never converged.
It now marks all partitions before it creates one. A lost partition loses its mark, so a marked one is known to be new.
A partition without data at the source also refuses a former source's stream. Otherwise it would be filled with
stale data and then follow its site's directive to become the source.

Whether a partition has its data is the second byte of its replication state. Starting empty partitions in the role
`REJOINING` is simpler, but misses a 0.1.0 sink in its first fullsync, and cannot express a source that must not answer.

## A lost majority

The log now records that a group's log was created empty or ends before its high-water mark. A term of 0 is no
substitute: an emptied replica learns a term from the first message. Voting for a candidate with an empty log clears
the record, or a crash just after a new group's first election would look like a loss.

| Option | Result |
|---|---|
| **Elect nobody** | Chosen. A sink waits for an operator although its source has all the data. |
| Elect the best log, and mark the loss in the first entry | If the disks were only unmounted, the new term overwrites their acknowledged writes when they return. |
| The first at a source, the second at a sink | Built in `c6ad5eb` and removed. A survivor that had missed its site's promotion took itself for a sink, served the former source's older values, and could overwrite returning disks. |

A majority that is rolled back and rebooted leaves no evidence inside the site. The sink's position is the evidence,
and 0.1.0 used it only to refuse the sink. The partition now also stops answering.

## Key counts for `sink reset`

A count in each partition's refusal would be missing for a sink that streams or is paused, and a periodic report
costs link bytes and can be outdated. The source asks when the command runs, and treats no answer as a larger count.
