# Membership changes

## Problem

A site's nodes were fixed at its creation, and its sinks by the configuration. Nodes and sinks must
change under load, through crashes and leader changes, without traffic between sites. Only the chosen
options were built; the others were rejected by reasoning.

## Who does what

| Step | Actor | Why there |
|---|---|---|
| Plan; start and cancel moves | Metadata leader | One writer, and the document survives it |
| Change the Raft membership; end the move | Partition leader | Only it knows what is committed |
| Start and delete replicas | Each node, after storing the document | A restart must agree with the disk |

A move replaces one replica. The queue and the replication state are in the partition's log and
snapshot, so a new leader resumes the stream and no key crosses the link again.

A leader with an old document could move a group back just before the left-out replica is deleted.
So it first makes a linearizable read in its term, and it ends a move only after a ReadIndex round. A
cancelled move is undone only while the old replica still votes; otherwise a group whose old and new
node are both down would wait for either forever.

Raft's own handover of a leader that is being removed gives its open writes an unknown outcome. So the
leader keeps itself in the target, finishes its writes, hands over, and its successor removes it.

## An empty node cannot trust its file

With one replica per partition, a wiped node that started from its configuration would elect itself
for partitions that have moved, and serve them empty.

| Option | Verdict |
|---|---|
| Start from the metadata group's applied state | An empty replica replays revision 1 first |
| Node identifiers as hashes of names | Independent of the file's order, but unreadable, and gateways are paired by identifier |
| **Query peers, make a linearizable read, store that document** | Chosen |

A site is created only if every configured node answers that it has no document. The same query lets a
node that was down learn of members whose connections it would refuse. A group that has never moved
has no membership in its log, so the document lists the moved groups, and only those start without
voters.

## The planner

Computing a fresh placement for the new node count would move most replicas. The planner instead
replaces single replicas, and prefers a step whose resulting replica set already exists.
`RebalancePlannerTest` prints:

| Nodes | Partitions × replicas | Zones | Moves | Moves for an exact balance | Distinct sets |
|---|---|---|---|---|---|
| 3 to 4 | 24 × 3 | 1 | 18 | 18 | 4 |
| 3 to 6 | 24 × 3 | 3 | 36 | 36 | 2 |
| 6 to 4 | 24 × 3 | 1 | 30 | 30 | 4 |
| 40 to 41 | 256 × 5 | 1 | 31 | 31 | 17 |
| 40 to 45 | 256 × 5 | 5 | 140 | 142 | 9 |
| 40 to 39 | 256 × 5 | 1 | 32 | 35 | 15 |
| 40 to 80 | 256 × 5 | 4 | 640 | 640 | 16 |

The first version kept every node at most one replica above the mean, and turned 8 sets into 39 when
one of 40 nodes left. A tolerance of 10% gives 15. Sets are never merged for their own sake, so many
single additions leave more of them than one large addition.

## Link addresses

Each site sends the others its list of sites and its nodes' link addresses. Behind a proxy or NAT
those addresses are unreachable, or would bypass the link emulator. A receiver therefore adopts them
only if it already dials one of the sender's current or former addresses, which needs no setting.

## Resets and drains

A reset's identifier starts with the metadata revision, and a leader presents only one above the last
that its partition completed. A drain's revision is committed to each partition's log, and a leader
with an older directive refuses writes, so a switchover no longer needs every node.

## Under the promise check

One run of three local sites with 24 partitions, `check --site` at 200 operations/s per site, and a
few thousand keys. The source grew from 3 to 6 nodes in 24 s, process starts included, and shrank to 4
in 8 s. The check found no violation in 69,010 operations, and fullsync sent no key.

Read p99 at the source was 86 ms during the change and 82 ms after it, on 16 cores with a load average
near 150. So the run says nothing about the 10 ms target, nor about snapshots of large partitions.

## What went wrong

The messages between control planes first used session identifier 0. Epoch announcements use it too,
so they were intercepted and every switchover stalled. The existing switchover tests found it.

## Not done

- If all initial nodes are wiped at once, restart without `node.id` and list only each other, they
  create a second site under the same name. The real one ignores its documents.
- The three-site simulation has no membership fault. `MembershipTest` injects crashes, wipes, pauses
  and partitions into one site, and checks acknowledged writes only.
- The snapshot rate is fixed. It does not follow read latency as background scans do, and it does not
  limit a new replica that is filled from the log.
