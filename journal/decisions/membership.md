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

Its read p99 was 86 ms, on a machine with a load average near 150.

## Read latency during a resize

Single runs of `scripts/measure-resize`, each with the changes above it too. The unchanged sink shows
the noise of the shared machine.

| Change | Worst 10 s read p99 | At the sink | Slowest read |
|---|---|---|---|
| None | 48.6 ms | 10.4 ms | 142 ms |
| Rate limit for learners filled from the log; slow start; classes initialized at startup; transfers to new nodes paced | 12.2 ms | 6.6 ms | 115 ms |
| All transfers paced during a rebalance | 228 ms | 4.4 ms | 479 ms |
| A former leader fails its pending reads at once | 11.9, 5.6 ms | 10.3, 4.4 ms | 107, 68 ms |

The first estimate was that a handover cannot matter, since it delays one of 24 partitions for some tens
of milliseconds. But replies leave a connection in order, so one delayed read delays all reads of that node.

The 228 ms led to a defect that every run had, found by reading the code. A read that was pending when
its leader stepped down continued as a follower read. Its probe reached the successor before that one's
first commit, and was repeated two ticks later. If the replica had left the group by then, the read waited
until the replica was deleted. It then failed anyway, because the term had changed.

Write p99 still reaches 110 ms in the window in which the shrinking starts. The cause was not isolated.

## A second site

If all initial nodes are emptied and list only each other, they would create the site again and serve it
empty. An explicit creation command would prevent that, but adds a step to every deployment. Instead they
wait 2.5 s, and create nothing once a node with an unlisted identifier has connected.

That left the case in which no added node runs. Reading the code gave these consequences:

- Clients read acknowledged keys as absent, and a second source acknowledges writes that no sink takes.
  Its status then suggests `sink reset`, which would overwrite the remaining copies.
- Returning added nodes serve the partitions of which they have a majority, beside the second site.
- A `node add` at the second site assigns an old node's identifier again. The two sites' Raft groups
  would then merge, with different entries at equal terms and indexes.

| Evidence that the site exists | Verdict |
|---|---|
| A creation command | Complete, but changes every deployment |
| Ask the other sites | A new source must start without them, and a single site has none |
| **A marker file outside the data directory** | Chosen. It is written only once the configuration omits a member, so unchanged sites need no step. One marker stops all initial nodes. |

Reinstalled machines have no marker, so the peer handshake also carries the site's random identifier. The
node that refuses a handshake stops answering clients: only the first site's nodes know the other's
addresses, so that is the second site. It does not halt, because one forgotten node of a site that was
created again on purpose would then end all processes.

## A full disk

A node below `storage.min_free_bytes` keeps storing replicated writes. Refusing them would remove it from
its majorities earlier than necessary, and deletes are replicated writes too. With no space left its log
blocks, and it confirms nothing. `NodeFailureTest` fills a follower's disk completely.

## What went wrong

The messages between control planes first used session identifier 0. Epoch announcements use it too,
so they were intercepted and every switchover stalled. The existing switchover tests found it.

## Not done

- Initial nodes that lose their markers with their data still create a second site, which answers
  clients until a node of the first connects. Removed initial nodes get no such connection. At a sink,
  the first site's nodes can then serve older values than the second has shown.
- The three-site simulation has no membership fault. `MembershipTest` injects crashes, wipes, pauses
  and partitions into one site, and checks acknowledged writes only.
- The snapshot rate does not follow read latency as background scans do.
