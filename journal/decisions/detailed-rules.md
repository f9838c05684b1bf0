# Detailed rules of release 0.4.0

The manual's [architecture](../../docs/internals/architecture.md) and [replication](../../docs/internals/replication.md) pages give the outline that a newcomer needs.
This entry has the thresholds, special cases and reasons below that outline, which a change to one of these mechanisms must respect.

## The client port

Each subpackage of `frontend` depends only on those above it. `frontend` itself assembles them.

| Package | Job |
|---|---|
| `topology` | Which node serves a slot. `ClientProfile` holds all behavior that depends on the client's library. |
| `connection` | Sockets, memory and admission. `RequestSequencer` orders replies and messages, and times requests out. |
| `dispatch` | One queue per connection and slot, and one submission per partition and turn. `RetryPolicy` says what follows each failure. |
| `session` | `Session`, which is all that a command sees of its client, and the handler types. |
| `blocking`, `pubsub`, `scan` | Blocking pops and `WAIT`; subscriptions; commands over all keys. |
| `scripting`, `transaction` | `EVAL`; `MULTI` and `WATCH`, which may contain scripts and messages. |
| `commands` | Connection, server and cluster commands. |

An event loop parses a request, and `ClientSession` runs it at once or queues its task. Once the loop has read all its
sockets, `Dispatcher` submits the queued tasks, takes the finished ones and lets each connection write its replies.
All timeouts read an injected clock.

## Inside a site

The 16,384 slots map to a fixed number of partitions, the same at every site. Each partition is
a Raft group. All groups of a node share one log, one fsync and one connection per peer. A
metadata group holds members, placement and the site's epoch, and is off the data path. Its leader plans
replica moves, partition leaders execute them, and each node restarts from its own copy of it.

**Leaders.** Every node probes its threads, its disk and its round trips, and lowers its *weight* while they are much slower than its peers'.
Heartbeats carry the weights and each partition's request rate. From them the metadata leader assigns leaders, so that no node exceeds 1.15 times its replica set's mean load per weight.
Assignments are not stored, and a partition returns to its first replica when the balance allows.

**Log retention.** The shared log holds 512 MiB. Older entries that some replica lacks move to an archive on every
other replica, so a node that returns, or has installed a snapshot, receives only what it missed.

**Creation.** Empty nodes form their groups by themselves, but a partition answers clients only after `create`, a
restore or its first fullsync. If the logs of a majority are empty or damaged, the group elects no
leader, and its replicas store that finding. Empty nodes that have fetched their site's metadata do not form the site again.

**Writes.** The leader runs a command against the applied state plus its own unapplied entries,
and proposes the effect: the key, its new version and a delta against the previous record. The
client gets its reply once a majority has synced that entry; the leader applies it afterwards.
If the client has deflated the value, the entry also has a delta of the inflated content, which only sinks use.
A record is stored as a base and a patch. The entry has the next patch or base, and the key's metadata with its hash, so a follower reads nothing,
except to rebase a record above 64 KiB. Each uncached read checks the hash, and so does a follower that applies the delta to a cached record.
A replica that fails the check stops serving and is copied from a healthy one.

A `PartitionLeader` has three parts, which client writes, expiry and replication share:

| Part | Job |
|---|---|
| `PendingState` | Reads the applied state plus the unapplied entries. |
| `EntryBuilder` | Collects changes and proposes them as one entry. |
| `LeaderScheduler` | Runs tasks on the partition's thread until the term ends. |

Every write of a source first passes `PartitionLeader.getWriteFailure`. Replication sees each client operation's `WriteSet` through one `WriteObserver`.

**Large collections** are a header at the key, and B+ trees whose pages are *sub-rows*: records in the key's slot that no client can name. Storage, the stream and fullsync
treat them like keys. Each write of a page also writes the header, so watches, conflicts and quarantine need only that. A replaced header leaves an expired
sub-row, from which expiry deletes the pages. A read of pages uses one applied state. A diverged site copies a collection before the repair of its header.

**Backpressure.** A follower applies about 1 MiB of records and then yields its thread to other partitions.
While a quorum has not applied what was committed 1 s ago, the leader proposes at half of that quorum's rate, but delays no entry
by more than 0.5 s. A slow or dead minority has no effect. A new leader with a backlog hands over to a follower without one.

**Checkpoints.** Applied changes collect in the partition's write buffer, which every read and snapshot
sees. A checkpoint writes each changed key to RocksDB once, atomically with the hash tree and the applied
index. RocksDB has no write-ahead log; the Raft log replays what a crash loses. While cache misses wait
for the disk, a leader loads the keys of arriving commands and packets on other threads.

**Storage.** Each replica is a RocksDB database of its own; a node's databases share memory, threads and
the rate limit. A nearly full record cache compresses all but its hottest records. A new or damaged replica receives a copy of the leader's files. The leader verifies each file's
checksums, and after an interruption it sends only the files that the receiver lacks. An intact replica that is
behind the retained log is updated in place: it sends the highest version of each hash tree leaf, and receives the later keys and
8 bytes for each other key. If over a quarter of the data has changed, or an older key differs, it receives the files.
A backup is such a transfer into a directory. A restore transfers the files back to every replica, and one log entry
then makes them its database.

**Reads** are linearizable at leaders and followers, at sinks too. A read waits for a read index
that a majority has confirmed, which needs no clock. One round per peer serves all partitions.
Under a load with few log entries, as at a sink, a leader asks only a majority, and the other replicas a millisecond later if one has not answered.
A leader reads committed changes before it has applied them, so its reads of named keys wait for the
partition's thread only during a change of role. It reads keys without such a change during the round:
on the client's event loop, and without a snapshot, if their records or absences are cached.

**Memory.** Unapplied entries, unacknowledged appends, queue rows and packets are charged to node-wide budgets, by
their number of keys and by the records that their deltas produce. Each partition has a small share; beyond it, partitions
wait in turn for a common pool. A sink drops packets that exceed its budget, and resumes in a new session.
Only a few threads work on large records at once, and a node's own tasks never wait for a client's.

**Expiry** is a delete in the source's log. A read that finds an expired key is repeated as a
write, so the delete is durable before the answer. A sink never expires a key itself.
Of keys that expire together, a node deletes 64 per log entry with one entry in flight, so other writes keep their pace.
A command that finds more expired keys than one write may delete waits, with its slot, while they are deleted 256 at a time.

**Large and slow requests.** A write whose arguments and stored values reach 1 MiB, or that names more than 20,000 keys, is executed off the partition's thread.
Only later writes of its slot wait for it. Commands also count their work and memory, and one that exceeds a limit is
abandoned and repeated in another *cost class* of the read pool: for short requests up to 20 MiB, for slow ones up to 4 MiB, or for
the rest. Each cost class of a node runs one write and a few reads at a time.

| Threads | Work |
|---|---|
| Client event loops | Parse commands, write replies. |
| Consensus | All Raft groups and peer connections. It never reads the disk. |
| Log | Group commit. |
| Partition workers | Evaluate and apply entries; replication sessions. A partition's tasks run one at a time, which this page calls its thread. |
| Read pool | Client reads. |
| Storage | Checkpoints, prefetching, flushes and compactions. |
| TLS | The key operations of handshakes. |
| Link | Frame compression and pacing. |
| Background | Fullsync, the replay of a backlog, replica transfers and the scrub. Their rate follows request latency, idle CPU time and the disk's read latency, ten times per second. |

Under load the consensus loop polls its sockets and sleeps between, so neither a packet nor another thread wakes it. Until its thread is 75% busy, it also
runs the client loops; a node below six cores has no others. Writes wait once, for the next batch of the partition workers. One worker runs that batch and then
the followers' entries of up to 100 ms; others join while it is behind or blocked. Batches are 0.5 ms apart with spare CPUs, and 4 ms on busy ones.
The loops and the log request short time slices from Linux. Threads can be pinned.

## Versions and sessions

A record's version is `(epoch, sequence)`, assigned by the source partition. No clock orders
anything. An *epoch* is a period with one source. A *position* is a version taken as a point in the source's log.

A partition's *history* is a tree. Each epoch is a branch that continues each slot group from one
position, its *fork*. So every group has one path through the tree, its *lineage*, and two states of a group are
compared by the last position that their lineages share. The history is part of every session, promise and backup.

A source that resumes after an outage cannot know that its disks are current, or that they list every sink, and may
assign versions again. It first starts a branch within its epoch, a *marker*, which tells the new writes from lost ones.
Beyond 64 markers, the oldest that all sinks have passed are merged. A position on a merged marker counts as diverged.

The leaders of a partition at the source and at a sink hold one session: an ordered stream of
packets in each direction. A lost or reordered packet ends the session, and the next one resumes
from the sink's durable state. Everything in the stream is true at the stream position at which
it is sent, and that position never decreases. A sink also refuses any statement about a key for
which it holds a later version.

A leader change at either site starts a new session, and `status` shows `disconnected` during its handshake.
Heartbeats detect a handshake that the change dropped. A source leader stores its sinks' progress
before it transfers leadership, so its successor reports a current lag.

Each node batches the packets of all its partitions into frames and sends them to one node of the
other site, which forwards them to the leaders there, through a third node if its own connection stalls. A leader that has lacked a link for 3 s (up to 4.75 s at 40 nodes, which dial in turn) hands over to a replica that has it, or 15 s later if most replicas lack it, one of them is loaded, and the partition is not 0.

When an acknowledgement is 200 ms overdue, the node probes the paths through each other site. At 450 ms it takes one that has answered since, and its sessions resume there.
A source's sinks that share a first hop share its bytes: a statement that has just crossed the connection becomes a reference.

## Real-time stream

Every source replica appends committed changes to its partition's queue, in the same batch as the
records, so a new leader continues from the same queue. The queue is trimmed as sinks confirm it.
Past its share of `replication.queue_max_bytes`, the backlog of the slowest sink is dropped.
When a backlog is replayed, the changes that shorten it count as background work at both sites.

A change names a recently sent key by the distance to its previous version, which takes about two
bytes. The sink's heap limits that distance. One checksum covers a packet's results, and the sink applies a packet atomically.

## Fullsync

A partition's hash tree has 4,096 leaves. A leaf is the sum of the 128-bit hashes of its records,
and is updated in the batch that changes them, so it is never stale and never rebuilt at startup.

The leaves form 64 *slot groups*, the slots that are equal modulo 64, so a group holds whole transactions.
A sink stores each group's position, and whether it has a *gap*. A gap opens when the stream skips changes: at first
connection, after an overflow, in a new epoch, or when repairing a backlog is cheaper than replaying it.
**Only equal hashes at one stream position close a gap.** Everything else just finds the differences cheaply:

1. The source lists the keys that changed after the group's position, deletes included. It reads
   them from the *index of recent changes*, or else scans the metadata of the leaves that changed.
2. It requests the versions that the sink holds. Where the source no longer has that version, the sink adds its patch, if both store the same
   base record. Otherwise it adds its record or, if that would congest the reverse direction, block signatures. The source caches these
   and the deltas for its other sink, in 1/64 of `node.memory`, and pins those that requested repairs need.
3. It sends each key once, as a delta against what the sink holds, followed by the group's hash.
4. If the hash differs, a diverged sink lists its own changes from its index. Otherwise the source sends sketches of the differing parts,
   whose size depends only on the number of differences. They scan both sites, and find damage and whatever an index
   has trimmed. A part whose keys, sketch or reply would exceed a bound at either
   site is split, down to single records.

The stream runs meanwhile. Changes to keys that await repair are withheld, since the repair will
include them. Closed gaps are durable, so an interrupted fullsync resumes. After an overflow, a group's
listing or sketches continue, and a further pass sends only what changed since. A fullsync ends when
the roots are equal; for equal sites that is one hash per partition.

Nodes and partitions that have more left to repair get more of the link and of the background threads.
A group that has refused a forwarded or synchronous write is repaired next, and then the others with synchronous keys.
The listed keys of all partitions share one heap budget per sink.

**The index of recent changes** exists at every replica of every site, and spans epochs. Each checkpoint appends its changed keys, by slot group; the log carries
nothing for it. It keeps an hour of changes, within 64 bytes per stored key. What a lagging sink needs stays longer, within twice that or a quarter of the records'
size. A replica that is updated in place receives only that part. So neither an overflow nor a failover reads the keys that have not changed.

While sinks are behind, each source replica keeps a storage snapshot from the start of the cut.
It supplies the sinks' versions for exact deltas, and counts toward the queue's bound. A full disk releases it.
If it would keep more than the partition's share of the write buffers on the heap, it reverts to the preceding checkpoint.
The queue gives way to it as far as the backlog would be repaired instead of replayed: by half of the bound above 30% of rewrites, and by three quarters above 80%.

### Exact groups

Every slot group that a site serves is a state that a source had, at one stored position. So no change of a group with a gap,
repaired or streamed, is visible before the group's hash is equal. The change replaces the record in place, and the same log entry
stores an *undo row*: the key's published state, usually as a delta from the new record.

| Event | Effect | Cost |
|---|---|---|
| Read | Returns the key's undo row, if it has one. A record older than every unpublished change needs no lookup. | One more row for a changed or absent key |
| Equal hash | One entry *publishes* the group: it deletes the group's undo rows and closes its gap. A candidate instead holds its groups, and publishes all with its fork. | One range delete per group. Nothing waits. |
| Promise of a new epoch | Unpublished changes are rolled back in bounded entries, while reads keep returning the rows. The partition is a donor or forks only afterwards. | One write per unpublished key |
| Restart, leader change, replica transfer | None: the rows are ordinary replicated state, and any leader continues a rollback. | |

A group that never had a position, as in a first fullsync, is filled without undo rows; its site serves nothing yet.
A sink's session holds a few thousand deletes in memory, and writes them with the publication. Any other delete copies its record into the undo row. Above 4 MiB of such copies, a repair continues in the next entry, and a streamed change is left to the comparison.

Tombstones are not hashed. In a new epoch, one outside the source's history therefore gets an unpublished placeholder
record, so the hashes differ until the source's state has replaced it.

If a repair replaces a state that the source's history lacks, its entry also stores that state whole. After the publication,
background entries list these keys. A key that must be quarantined is refused from the publication on: reads get `DIVERGED`,
scans omit it, and scripts on its slot and forwarded commands are refused. `DBSIZE` counts its record. Groups without such keys pay nothing.

## Lag

`complete_through` is a time before which every acknowledged write is in the sink. Each site
computes it on its own clock. The source's leader notes the time, confirms its leadership and
takes its position; the time counts once the sink is complete through that position. A sink sends
its own time in each acknowledgement, and the source returns it in a *mark*, at a position that
it confirmed afterwards. With a gap, neither advances.

Lag is the age of that time on a monotonic clock, which nodes relate through their heartbeats. Where that age cannot be
bounded, `complete_through` is the start of 1970 until the next mark:

- after a reboot that no running node of the site has outlasted;
- at a sink that promises a forced epoch, whose source may have been writing for any time;
- at a new source, for a sink that neither has answered its promotion nor is described by the former source's answer.

## Forwarded writes

A sink's partition leader sends a connection's commands for one slot to the source's leader in one packet, outside the
session's ordered stream, so that a refusal still arrives after a switchover has ended the session. The source runs a packet only
while the session that it names is current, and never after a later one. A sink that lacks a reply asks for it: the leader repeats it, or refuses
a request that it never received. The reply holds a position, and the sink answers
the client once the slot is complete through that position. These packets, and the stream that a client waits for, skip the batch intervals.

## Synchronous keys

A write of a synchronous key is committed and streamed like any other, but skips the batch intervals. Only its reply waits, for
an acknowledgement of a voter that has no gap in its slot group. Its log entry also stores which groups have unconfirmed writes, and from which position.
So every replica and later leader can hold back a read that has seen a later version of such a key.

## Takeover

Histories are never merged. A promotion copies the most advanced state of each slot group, and then forks.
Whatever lies outside the result is listed. [The model](../../model/README.md) checks these rules.

| Invariant | Meaning |
|---|---|
| Exact groups | At every site, a group's visible state is one that a source had, at one stored position. |
| Immutable history | An epoch continues each group from one fork. No record gets a second version. |
| Fence | A site that has promised an epoch takes neither writes nor changes of a lower one. |
| Refusal instead of regression | A site refuses a key whose new state may precede what it has shown as a sink. |
| Learners | An empty, reset or restored partition serves nothing and has no vote until it is an exact copy and is admitted. |

### Promotion

`promote`, `switchover` and `restore --as source` are one procedure. The site that runs it is the *candidate*.

1. **Probe.** Each member describes its partitions. The candidate evaluates steps 3 and 4 on these answers, so a promotion
   that would be refused fences nobody. A reachable source is drained.
2. **Promise.** Each site commits the new epoch in its metadata. Each partition then ends its session, discards its
   unpublished repairs, and answers with its history and its groups' positions. No packet changes a partition's epoch.
3. **Quorum.** Without `--force`, a majority of the members must answer. If two or more are missing or are learners,
   so must the source of every known epoch from the chosen positions on.
4. **Choose**, for each group, the voter with the highest position. The candidate is refused if it has quarantined keys, or if
   that state lacks what it has shown.
5. **Catch up** by fullsync from those *donors*, whose state is frozen. The copies keep their versions and stay unpublished,
   because the next promotion could lose them.
6. **Fork.** One log entry per partition publishes the copies and appends the branch. Writes and expiry start afterwards.

A candidate copies from one donor and position at a time. Its request names the groups and the last position that each shares
with the donor. The donor runs fullsync without a stream, and stores nothing. The candidate *holds* each group
whose hash is equal, durably, so after a leader change, restart or cut at either site it requests only the others.

After an interruption, each partition has either forked or only promised. A sink that is exactly at the fork continues its
stream without a gap. A former source keeps serving reads if its candidate is a voter that had confirmed all its writes.

An epoch has a number, a *level* and a random part, and the higher epoch always wins. The level makes a majority's epoch
outrank every epoch without one that has the same predecessor. A source *raises* its epoch to get a majority for it
later, or for a `sink reset`: it collects promises while it accepts writes, and switches in one entry, with its queue.

The candidacy is stored in the candidate's metadata, and the leader of its partition 0 drives it. Another site promises first, a drained source before
all others, so a candidate that nobody accepts fences no site. One that is refused before its first fork *withdraws* its epoch. The previous source then
raises its own above it or, if it has stopped already, promotes itself.

### Automatic failover

The lease alone excludes two writers, whatever promotes a site. Each site stores one *vote* in its metadata, and a lease needs a majority of them.

| Rule | Reason |
|---|---|
| Each source node times the lease from its own request. | No delay lengthens it. |
| A grant follows a linearizable read of the vote. | A deposed metadata leader grants nothing. |
| A site suspends its vote after 0.3 leases of silence, and moves it 1.5 leases later. A site without a vote waits as long. | The wait overlaps the timeout, and covers clock drift and lost disks. |
| A vote moves at once if all partitions of its holder have promised a later epoch than its last grant. A lease counts only from the site's last fork. | A switchover does not wait, and a delayed release frees no later grant. |
| A request counts as contact only if the sender has had a recent reply. Candidates send requests too. | A one-way cut ends in a failover, and a long copy does not. |

The source stores the mode with the members. It requires the lease in every partition, and waits for a majority to know that, before any sink relies on it.

### Members

The source changes the list of members by one site at a time, and a site takes the highest revision that a voter reports.
Sites send each other their promise, known epochs and members at each change and every 5 s. They accept an epoch only from a member, or if a majority has promised it.
Until a majority of the others has stored a site's addition, its sessions are *joining*: it stores the positions that it has shown, and serves nothing.
A site's *incarnation* is the random identifier of its metadata. The source records it, with the last epoch in which the site was an exact copy
without a quarantined key, and decides by both whether it admits that site after a loss of its disks.

### Divergence

A group has *diverged* if its position is not in the new source's lineage: at a former source, at a rival, or at a sink that
a forced promotion has missed. Fullsync repairs it as usual, and lists each replaced key whose version is after the shared position.
If the site has shown a later position as a sink, it also *quarantines* those keys, and reads get `-DIVERGED`.
A key that is absent, where a purge or a repair may have removed a lost tombstone, is *uncertain*.
A former source serves no reads until all its groups are repaired.

`lost-writes apply` sends the listed keys to the source, which repeats each group as a new write and replies with its position.
One entry at the diverged site then deletes the rows and ends their quarantine, once their slot group has reached that position.

A sink refuses a source with another first epoch. It also stores the identifier of its last stream, so a source whose disks
went back in time stops instead of rolling the sink back. If the source has passed that position before `sink add` brings
the sink back, the sink's unknown changes diverge instead.

### Loss windows

The history records each known epoch's source, and its last write once that site has promised a higher epoch, which *closes* it.
An epoch whose writes the lineages cut short or omit has a window, on its source's clock.

| Bound | Value |
|---|---|
| Start | The source's time in the last mark that the forks include, less that clock's lead over the candidate's. For an omitted epoch, or one whose source lost writes with its disks, the start of the epoch. |
| End | The time of the promotion while the window is open, and then that of the promise |

Marks carry these records to all sinks, so no change of source or of membership drops a window. `loss_window` spans
those that no earlier promotion has reported as closed. An open window of a site that was removed before the
promotion is reported apart from it.

## Weights of slow nodes

A severe delay lowers the weight after 8 s, and to 0 if it persists for 8 s more. Others lower it in steps, only while the node's own load does not explain them; steal time counts only with queues.
Under load with more data than `node.memory`, a new leader reads the disk, so the confirmation takes 14 s and a step 20 s.

The weight rises by 0.25 after every 10 s without such a delay, or 20 s with more data than memory, where the first rise after steal time takes 40 s. Each rise that must be undone doubles the wait for that weight, up to 6 minutes.
[The leader plan](leader-placement.md) bounds what the peers receive.

## Rebooted nodes

A rebooted node cannot tell its disk from an older copy, so it counts toward a majority only once its peers confirm it:

| State of a partition's other replicas | The node counts again |
|---|---|
| They form a majority | Once it has caught up |
| They needed it for a majority, it stopped on SIGTERM and no other did in the 30 s before, and they have kept running | Once it has reached them. It waits for those nodes even without a reboot. |
| Any other, as after a power loss of the site | Once all replicas run |

## Admission of learners

| The learner | It is admitted |
|---|---|
| Was reset | At once. |
| Is new | Once it is a member, and all members that have ever been admitted have confirmed the source's epoch. After a failover, that includes the lost source until you remove it. |
| Has lost its disks | Once all other members have confirmed the source's epoch. **So a refilled sink serves nothing while another member is unreachable.** If that member is lost, remove it. |
| The same, after a forced promotion, a restore or a change of the members, if it had not caught up since that and since the current source's promotion. A new site that was not admitted before a forced promotion or a restore counts too, unless all sites answered and were empty. | After that and `sink reset NAME --yes`. |
| The same, and another member has lost its disks too, or no majority has stored the last change of the members | After that and `sink reset NAME --yes --force`. |

## The drain of a promotion

| `drain` | The source | Writes can be lost |
|---|---|---|
| `drained` | Stopped accepting writes and handed over all of them. | No |
| `unreachable`, `interrupted` | Was silent for 2 s, or 0.5 s with the link down; from the start, or during the drain. Time in which its data was arriving does not count. After a pause or an election at this site, the count restarts and takes 4 s. | Yes |
| `not_source`, `source_lost_data` | Answered, but is in another epoch, or has lost writes that its sinks hold. | Yes |
| `skipped` | Was not drained, because of `--force`. If it answers, it stops at once and its writes are copied. | Unless it answers |

If the source is reachable but cannot be drained, `promote` fails, and no delayed request of it moves the source later. That happens
if the sink is not streaming or lags by more than 5 s, if a source partition has no leader, if the source refuses its connections, as during an upgrade, or if the drain takes
more than 5 s. Wait and repeat the command, or add `--force`.

## Other sites in a restore

| Another site | What happens |
|---|---|
| A sink, paused or not, or a former source | Its newer slot groups are copied. If a failover has lost writes that the backup holds, the restored site lists them as lost writes. |
| A sink in a fullsync | The same, with the state that each of its slot groups had completed. |
| A learner: an empty, seeded or reset site | It must answer, but supplies data only if the other sites are no majority. One that has lost its disks can need `sink reset` afterwards. |
| A site that does not answer within 10 s | The promotion is refused, and changes no site. Bring that site back, or pass `--ignore-site NAME`. When an ignored site returns, it lists its newer keys as lost writes, and answers `DIVERGED` for those that it has served as a sink. If it may be in a later epoch than the answering sites, pass that number as `--above-epoch`; otherwise that epoch can replace the restored one. |
| A site that dials this one, or that the backup or a marker directory lists, but that the configuration lacks | The restore is refused before it loads anything. Add the site with `sink add` or in `[[replication.sites]]`. Pass `--ignore-site NAME` if it is lost, or if you restore into a separate deployment. |
| A removed site that the configuration still lists | It stays removed if the other sites know that. Unless they are a majority, it must answer or be ignored, because it may have been added again. If no site has kept its data, it is a sink again. |
| A site of another deployment | It must be ignored, unless it has only followed a `create` without writes. Either way it refuses the restored source until `sink reset NAME --yes`. |
| A working source | The promotion is refused, and the restored site follows that source as a sink. `--force` replaces the source, and also does without all members that do not answer. |

The later epoch is ahead, whatever it holds. So a backup of a site that was promoted in a drill wins against the sinks of the original source, which then list and
quarantine their writes since. In a slot group of which no state after a failover has survived, the writes that this failover lost return, from the backup or from the former source.

## Groups of lost writes

Keys that no lost transaction wrote are groups of their own. A write that also reads another key is a transaction. Commands that a connection pipelines on one slot can count as one transaction.

| The site | A group is |
|---|---|
| Was the source, and its queue holds all lost writes of the partition, at most 16 MiB with 65,536 keys in transactions | The transactions that share keys, directly or through others |
| Was a sink, or its queue has overflowed or holds more | The keys of one slot that any lost transaction wrote |
| Stored them in release 0.1.0 | All lost keys of one slot |
| May lack the tombstone of a lost delete: they exceeded `replication.tombstone_max_bytes`, or a repair followed the fork | All lost keys of one slot; refused if a transaction wrote one of them |

A key has changed if the new history has written or deleted it since the fork. A write that changed no byte
counts too: `DEL`, `UNLINK`, `GETDEL`, `DELIFEQ`, `HDEL`, `SREM`, `ZREM`, `ZREMRANGEBY*`, `LREM` and `LTRIM` that found nothing, `SADD`, `SMOVE`
and `ZADD` that found their members, and any expiry time that was set or is in the past. `FLUSHALL` changes every key.
A group whose keys all have the lost values already counts as applied, and those keys then count as changed for other sites.

A lost write can include the effect of an earlier transaction that the source lacks. So these keys count as changed too:

- All keys whose fork a later promotion has lost.
- All keys of a partition whose list may lack deletes: the last row under Groups. `--overwrite` can repeat a write without the delete before it.

The new source keeps its tombstones until an `apply` without `--key` has run, or all lost writes of that divergence are gone. An absent key
counts as changed once they have exceeded `replication.tombstone_max_bytes`. Every key counts as changed once they are released, after another change of
source, if the new history contains no part of the lost write's epoch, and if it was removed as a sink: the source cannot then rule out a write that changed no byte.

## Redirects after `WATCH`

- Libraries repeat a transaction without its `WATCH`. So after a failed `WATCH`, the connection's next `EXEC` is aborted if it is on that slot,
  unless `UNWATCH` or a new `WATCH` of those keys comes first. It returns a null if other keys are watched or it arrived together with the `WATCH`. Otherwise it gets `EXECABORT`, or runs if it only reads.
  A transaction that watches keys gets `EXECABORT Transaction discarded because of: ...`
  in place of `TRYAGAIN`, `CLUSTERDOWN` or `LOADING`; repeat it from its `WATCH`. `EXEC` also returns a null, not `MOVED`, if the leader changed after `WATCH`.
  Until that `EXEC`, the node serves the connection's reads as a follower. The first command that it cannot serve gets `ERR`, not `MOVED` or `CLUSTERDOWN`.
  Later ones get `ASK` in place of `MOVED`, and for `clients.stall_timeout` `TRYAGAIN` in place of `CLUSTERDOWN`, so that the library keeps its slot map.
  A watch guards only its own connection, which some libraries do not keep.

## Overload

- **Pipelines get backpressure.** Each event loop admits 8 MiB of unfinished requests, shared equally among its
  connections, and leaves the rest in their sockets. Each connection advances at the same rate.
  A write that its client has timed out may still take effect.
- **A client with one small request in flight is admitted at once.** Its write waits for the admitted ones.
- **A stalled partition refuses new writes.** Once it has completed no write for 2 s, further writes are held for 2 s
  and then get `TRYAGAIN`. A longer `clients.hold_timeout` extends both times.
- **A connection that gets no reply times out.** After 37 to 67 s by default, its writes get `ERR unknown outcome` and its reads `ERR timeout`.
  That includes a blocking pop or a scan whose partition is stalled, and a script without keys that has not started.
  `PUBLISH` and `FLUSHALL` wait for their connection's timed-out commands, and get `ERR timeout` if those do not end.

## Limits of connections

| Limit | Value | Beyond it |
|---|---|---|
| Messages that a subscriber has not read | 16 MiB. Once client memory is half used, a connection's equal share of that half; from five eighths, 8 KiB | The node closes the connection. |
| Pattern | 1 KiB | `ERR pattern of ...` |
| Inline request | 64 KiB | Protocol error |
| Connections per node | 10,000, or fewer under a low limit on open files | `ERR max number of clients reached`; in a large burst, a closed connection |
| Unanswered requests per connection | 4,096 | The node stops reading the connection. |
| Unfinished requests per event loop (two cores), counting 4 KiB extra each | 8 MiB | The node stops reading connections that hold an equal share or more. |
| Requests and unsent replies per connection | 64 MiB | The node stops reading the connection. |
| The same over all connections | A quarter of the Java heap, at least 160 MiB | From half of it, pipelines shrink to 8 KiB. From five eighths, larger commands wait and then get `TRYAGAIN`; smaller ones still run. |
| No progress in reading replies or in sending a large request | 30 to 60 s | The node closes the connection. |

An oversized request is refused as soon as its header arrives, and the connection stays usable. A
protocol error or an HTTP request closes the connection after the earlier replies. A client that
writes a whole pipeline before it reads must keep the pipeline's replies below 64 MiB.

## Blocking pops

- Once the node has noticed that the connection is closing, no pop starts, and the commands behind a waiting pop or `WAIT` are discarded.
  A node that stops ends the wait with `TRYAGAIN`. So does pipelined input behind the pop, once such input fills a third of the node's `clients.total_memory`.
- They are writes, so a sink needs forwarding. Waiting there sends nothing over the link.
- Waiting pops of one key rewrite at most 32 MiB at a time, and the others follow in order. At a sink, one that has not reached the source 2 s after its timeout gets `TRYAGAIN`.

## Batches of forwarded writes

- A connection has one batch per slot in flight, of up to 256 commands or 512 KiB. Different slots do not wait for each other.
- An argument of 128 bytes or more travels as a delta against the sink's value of its key if that halves it.
  If the source's value has changed meanwhile, the argument is sent whole, in a second round trip.
- A reply above 4 KiB takes a second round trip, because the sink reserves its memory before the write runs. Replies travel whole.
- A forwarded command or transaction, and its reply, may have 20 MiB each. They count toward the sink's
  client memory. A source node holds at most an eighth of its heap for them, or one larger request; beyond that, sinks retry.

## Disk faults

| Situation | What happens |
|---|---|
| Corrupt or unreadable data file | A read, a compaction, the scrub or `tree rebuild` finds the damage. That one replica is copied from another node; until that starts, `status` shows `corrupt_file`. Its old files stay in `store/PARTITION/damaged` until the new copy is complete and verified. With `cluster.replication_factor = 1`, a node refuses to start if it cannot open a replica. |
| Corrupt or unreadable log entry | A replica that needs the entry gets a snapshot instead. A leader that has not applied it hands over. While no other replica can supply a snapshot, the read is repeated. |
| A log segment returns `EIO` at the start | The node starts on a new log and is `recovering` until the leaders have refilled it. It keeps the old segments until then. If they become readable while a partition still has no leader, the node exits with 1 within 10 s, and its next start uses them. So a transient error on every node loses nothing; do not run `override-recovery` while it may end. The start fails if the new log is unreadable too. |
| Full disk | Below `storage.min_free_bytes` the node hands over its partitions and refuses writes to those that no other node can take. It still stores what other leaders and the source replicate, so it keeps counting toward a majority. With no space left it stops confirming writes, and the other replicas continue without it. It catches up by itself when space returns. Below the limit, it compacts a partition once 1% of its bytes are deleted. That needs free space for its queue, and for 512 MiB or a 16th of the partition. |
| Failing or hung disk | When a write of the store or the log fails, as under a quota, or a thread of the write path is blocked for 5 s, the node hands over its partitions. `status` shows the cause as `write_failure`, under a quota also `disk_full`, and the node's `/readyz` is 503. The store retries every second, and the node recovers without a restart. It exits with 1 if a sync of the log fails, or after 30 s of `EIO` from a log write. |

## Memory, open files and compactions

The node's total budget, at least `128MiB`. A third is the Java heap. Storage gets what remains after a sixteenth for network buffers and 320 MiB for the JVM, and at least 32 MiB. **Under load a node needs 512 MiB plus 1 MiB per replica**, so `768MiB` with 256 replicas; it can exceed a smaller budget. Every node must be able to apply the largest writes, so the heap may always grow to 640 MiB, plus 64 MiB per other node of the site (at most twice the replication factor, less one) and 32 MiB per other site. Storage yields that much, down to 300 MiB. Such writes can take a smaller node to about 1.3 GiB in a site of three, so allow it 1.5 GiB in a container limit.

A node divides its limit on open files (`ulimit -n`), which must be at least 512. The store gets half of it up to 5,120, or a quarter if that is more, and the JVM and
the log 160. The rest is for connections, and each port closes those beyond its share.

| Limit | Client connections | Admin connections | Connections from other nodes |
|--:|--:|--:|--:|
| 1,024 | 116 | 44 | 88 |
| 4,096 | 602 | 256 | 472 |
| 20,000 | 10,112 | 256 | 2,048 |

The node refuses to start with a limit below 40 per replica (80 with more than 256 replicas), and reopens data files on demand below 8,000 per replica.
`node remove` is refused if it would take a running node below that limit. Leave room for the replicas that a node gets from dead nodes.
A replica of 9 GB has up to 700 files and needs a limit of 2,800; with 640, an uncached read took a third more CPU time. If the store has fewer than 36 descriptors per replica, it compacts more often.
If the client share is below `max_connections`, the node logs both numbers when it starts.

Overwritten records stay until they add 30 to 70% to their slot group, a 64th of a partition, which is then rewritten. Up to 512 MiB of a partition's newest files
do not count yet. So a partition of 9 GB takes 1.3 to 1.4 times the space of its live data. A node runs one compaction per eight `cores`, and with a backlog up to one per core.
Leave 512 MiB free for each, or a 32nd of a partition if that is more.
The store deletes obsolete files at 128 MiB/s, or at twice its write rate, and at once while they exceed 1.5 times the live files.

Compactions never stop writes. While a replica's compactions are behind, its writes are throttled: to 256 MiB/s at a
`node_compaction_pressure` of 1, and gradually down to 4 MiB/s at 2.

## Changes of the members

The command returns once a majority of the remaining members has stored it. After 5 s without one, or 20 s if a majority is connected, it fails, although the site stays removed; a failover before then undoes the removal.

Each change of the members waits until a majority has stored the previous one and has promised the source's epoch. The source of two sites can remove the other
without that promise. `--force` waits for nothing, so the unreachable sites can then have a source of their own, which lacks what an added site has served.

## Import

Each key is read
in one transaction and written in one. A collection above 16 MiB is instead scanned into a temporary key, which is then renamed; after an interruption, that key expires in an hour. If the server refuses transactions above `maxmemory`, the expiry time is read before and after the value.

The import fails if a server restarts or fails over, which it detects by `run_id`. It also fails, and names the slot,
if a slot is in migration at its start or end. Near `maxmemory`, it reads smaller batches.
Keys in other databases, slots that moved or keys that were evicted during the import, and a server without `run_id` are warnings with the same exit
code. `--json` reports `imported_count`, `skipped_count`, `vanished_count` (deleted or expired during
the import), `warnings`, and the first 1,000 `skipped_keys`. Expiry times are exact from Redis 7; with
older servers they are later by up to the latency of a request.

## Rules of the promise check

Where sites forward writes, all of them write at the full rate, and each write counts as an operation of the source that ran it.
From a promotion until a site streams again, that can be either source, so its writes count as having an unknown outcome at both.

A `DIVERGED` reply or a request for `sink reset` fails the check, unless it follows a forced promotion.

After each fault all sites must stream again within `--recovery-timeout`, in one pass over their status.
Then `check` runs `verify` under load:

- A difference fails the check at once. The exception is a partition with a known gap under `--small-bounds`, where a queue
  can overflow at any time. One root hash cannot separate such a gap from a divergence in the same partition.
- A divergence in any node's log fails the check, even if fullsync has repaired it.
- If any partition has a known gap, `verify` is repeated. Within `--recovery-timeout`, one report must have no gap and no difference.
- After the load has stopped, a last `verify` must find no difference, with or without a gap.

A switchover whose connection ends without a reply counts as done once `status` names the new source.
An error reply to a switchover that has committed fails the check. Gaps and lost replies appear in the
progress output, the history and `report.json`:

| Field of `report.json` | Counts |
|---|---|
| `verify_gaps.fault_count` | Faults after which `verify` reported a known gap |
| `verify_gaps.verify_count` | `verify` commands that reported one |
| `verify_gaps.differing_partition_count` | Partitions that differed, summed over those commands |
| `lost_switchover_reply_count` | Switchovers that only `status` confirmed |

## Timeouts and sampling in the benchmark

**Timeouts.** A write times out after 30 s, but its node can still execute it. The generator therefore closes only
the sending side of that connection, and the key's writes fail without being sent until the node has closed the other side.
A proxy that closes connections early defeats this. If a key's last writes failed, the final comparison accepts the
source's value with or without them, and requires the same value at every sink.

**Lag** is the age of the oldest acknowledged write that cannot be read at a sink. The generator samples 400
acknowledged writes per second at random (at most one in ten) and confirms each one by reading its key at each sink, so the order
of repair does not matter. During a long cut it thins old samples evenly, and keeps at least 4,500. A
straggler that is not among the samples is found only by the final comparison. Percentiles are taken over the
maximum of each 100 ms, and include up to 10 ms of polling delay.

**Catch-up time** runs from the heal until lag is above 2 s for the last time in the run. It includes
about 0.5 s for the command that heals the link, and a few tenths of a second to read the remaining samples.

**Status** is polled twice per second. Its lag is understated if a later read misses a write that was
acknowledged before the time that it claimed.

| Report field | Meaning |
|---|---|
| `link.*.bytes_per_write_per_sink` | All TCP payload from the source, divided by the writes that the phase delivered and by the sinks |
| `link.repair` | The bytes of the catch-up per write of the cut: gross, and net of the new writes at their steady cost. Size links by the gross figure: fullsync withholds many new writes. |
| `link.catch_up.utilization`, `link.last_tenth_utilization` | The share of the cap in use during the catch-up, and during its last tenth |
| `link.roofline` | Computed limits of the link: the byte budget, and at the steady cost the highest write rate and the catch-up ratio of a replay |
| `resources.phases` | For each phase: CPU seconds and bytes read by site, cores and disk growth by node, the machine's disk writes, generator CPU |
| `resources.cpu_micros_per_write`, `cpu_micros_per_read` | All CPU time of a phase without reads, over all nodes, and of one without writes, by site |
| `timeline.fullsync` | The fullsync of equal sites, timed by the generator |

With `--limit-page-cache`, the benchmark adds a node's resident memory and the cached pages of its files ten times per second, and evicts
files in random order until the sum is within 90% of `node.memory`. This needs Linux 6.5 and no privilege. The preload and the
final comparison run without the limit. The load never uses the filler keys, whose values have 128 bytes, but the comparison reads them all.

`bench key-count` starts one source node and one sink node with 4 GiB and 4 cores, 80 ms apart, once for each of `--keys`
(default `400000,50000000`). During a cut it writes `--differences` (300,000) filler keys: four of six change, one is new and one is deleted.
With `--recovery overflow`, the default, the queue overflows and the source is killed and restarted. There is no other load.

It reports the time from the heal until `status` shows the sink current, each node's CPU time, read calls and bytes read, the link's bytes,
and the ratios of the last run to the first. Then it compares every key at both sites. It accepts `--set`, `--limit-page-cache`,
`--dir`, `--base-port`, `--launcher` and `--preloaded`.

## Checkers of the simulation

The checkers see every batch that any replica applies, every client reply and every operator report. They compare values:
each write has an identity and a parent, the write that it replaced at its source, so a state *reflects* one write and its ancestors.
A write can be acknowledged before any replica has applied it. Later operations must then observe it, and its own check waits for that batch.

An *override* is a `--force`, a `sink remove`, or a rollback of all disks of a site.
[journal/decisions/checker-exemptions.md](../decisions/checker-exemptions.md) has every exemption with its proof.

| Checker | Checks | Main exemptions |
|---|---|---|
| `DurableLinearizableSource` | Replicas apply one sequence of writes that never shrinks. Operations are linearizable per key. A refused write never appears. | |
| `EqualBases` | At equal log indexes, replicas have the same base for each key, and each stored patch leads to its hash. | |
| `ExactGroups` | After every batch, each slot group holds the records that a source had at the group's position. | |
| `NoAnswerWithoutData` | An empty or emptied site neither answers nor is ready before it is an admitted copy. | Readiness, for 2 s |
| `Convergence` | Exactly one site accepts writes, and all others stream as voters. 2 s after the last write, every key on every replica equals the source's. No command is needed without a cause. | |
| `MonotonicSinkReads` | What a site serves reflects what it has served as a sink: across nodes, restarts, roles and lost disks. | `lost-writes discard`, `sink reset`, the site's own rollback, its restore as the source |
| `NoReplacedValueReturns` | A site never returns a payload that its answers had superseded, on any branch. | The same |
| `NoRefusalWithoutForce` | No key is quarantined, and no reply is `-DIVERGED`. | After an override or a restore of the source |
| `PromotionKeepsShownWrites` | A new epoch starts with everything that any sink has served. | After a `--force` or a rollback; a removed site, until it follows again |
| `SynchronousWritesSurvive` | A new epoch starts with every write of a synchronous key that a client has had acknowledged or has read. Other keys need no sink. | After an override or a restore of the source |
| `NoSilentLoss` | A site lists each record that it replaces with one of another branch, and no other. | `sink reset`; a delete whose tombstone had to be purged |
| `LossWithinReportedWindow` | Each acknowledged write that a promoted site lacks lies in the reported window of its epoch. | An unknown epoch without a majority; a source on older disks |
| `LosslessHandover` | Without faults, `promote` and `switchover` succeed under load and lose nothing. | |
| `MajoritySourceWins` | An earlier forced promotion never deposes the source of a majority. | `--above-epoch`, changed or emptied members |
| `SingleWritableSite` | While one link stays cut or sinks stay paused, exactly one site becomes writable. | Two sites; changed or emptied members |
| `ExclusiveWriters`, `TimelyFailover` | Under automatic failover, no two sites admit writes at once, and writes resume within the timeout plus 5 s. | A `--force`; fewer than three members |
| `EndedCommandNeverActs` | A command has an effect only while it runs. | 6 s after a timeout or a crash |
| `AtomicTransactions` | Every state of a bank, and every read of one, has the sum 0. | `lost-writes apply --overwrite` |
| `SafeLostWriteRecovery` | `lost-writes apply` repeats no declined write, and replaces no newer write or delete. | `--overwrite` may replace |
| `LagNeverUnderstated` | At both ends, the sink has every write from before the reported time. It lacks at most `pending_writes`. | The source's report about a sink whose disks it cannot know to be lost or older |
| `AvailableSource` | The newest source acknowledges writes whatever happens to links and sinks. | 5 s after a fault in its own site; 7 s after a command that changes the source, or while `promote` runs; the faults of a run with automatic failover |
| `BoundedResources` | The queue stays within its bound. No storage snapshot leaks. | Six log entries in flight |
| `CompleteListings` | A listing from the index of recent changes has every record with a version in its interval. | |
| `NoLeakedPages` | In the end, each page at the source belongs to a collection. | |
| `NoFatalError` | No exception escapes a task or an operator's command. | |

`ReplicaState` is the only class through which the checkers read the server's stored formats.
