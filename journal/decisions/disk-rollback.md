# Replicas whose disk went back in time

## Problem

Raft assumes that a replica remembers its votes and acknowledgements. Let A and B commit an entry
while C lags. B returns with an empty disk or an older copy while A is paused. B and C elect a leader
without the entry. An older copy is internally consistent, and to C it looks like a normal restart.

## Telling a restart from a rollback

| Option | Result |
|---|---|
| Peers record an incarnation number | C may never have heard B's latest one |
| Treat every restart as a possible rollback | Safe, but two killed processes of three then wait for the third |
| **Keep the synced end of the log outside the data directory** | Chosen: a few memory stores per sync |

The mark is a memory-mapped file under `/dev/shm`, written after each sync and before any
acknowledgement. It holds the boot identifier, because a file in the temporary directory can outlast
a power loss with an old value. It also holds a random identifier of the process run: with only a log
identity, a longer copy from an abandoned run would pass.

Without a matching mark, each group is *recovering*. That state is stored in the log before the new
mark is written, so a second restart does not clear it. A group that the log does not know is
recovering too, which covers empty disks and new sites.

## Recovery from a leader

A recovering replica counts toward no election, commit or
ReadIndex majority. It reports a random recovery identifier. On seeing a new one, the leader resets
that replica's match index and **appends an entry**. Once the entry is committed without the
replica and synced on it, the replica is current, and records the leader as its vote in this term.
It gets no entries [before that commit](../bugs/721-second-unreadable-log.md#two-followers-beside-a-running-leader).

Confirming the leader with only a heartbeat round, the obvious design, is wrong with five voters:

1. R votes for A in term 5, and loses its disk.
2. L, B and C confirm L in term 4, and R recovers from L.
3. B gets A's delayed request. A wins with A, B and R's forgotten vote.
4. L, C and R still commit in term 4, and A overwrites those entries.

With the new entry, B's log is longer than A's request claims, so B refuses. In general, the majority
that stored the entry and A's majority share a replica other than R. `DiskRollbackTest` scripts this
sequence; 1,000 random seeds did not reach it.

## Recovery without a leader

If too few replicas are current, a candidate needs the votes of **all** voters. Each earlier majority
contains a replica that forgot nothing, so Raft's log comparison still selects a complete log. This
starts a new site, and restarts one after a power loss.

- All votes must be cast after the recovering replicas restarted. Each of those must therefore show
  the same recovery identifier in the pre-vote and in the election.
- A recovering candidate never wins by majority: it may already have led in that term.
- If a majority knows that its log is corrupt or truncated, nobody is elected. A single node with a
  corrupt log thus refuses to serve instead of losing writes silently.

`RaftHost.overrideRecovery` declares a node's replicas current. It can lose acknowledged writes. A
replica whose committed entries then differ from the leader's discards its log and state.

## A state machine ahead of its log

Followers apply committed entries before their own sync, so this also happens after a plain crash.

| Option | Result |
|---|---|
| Move the log to the machine's position | The membership at that position is unknown |
| Discard the machine | A site-wide power loss could discard every replica |
| **Keep both, and wait until the log contains the machine's position** | Chosen |

If the committed log passes that position without containing it, the replica gets a snapshot. If such
a replica wins an election, all logs have lost entries, and it continues from its machine.

## A clean stop

With C dead, a reboot of B left all 24 partitions of a three-node site unavailable. B now leaves a single-use token with A.

| Option | Result |
|---|---|
| A "stopped cleanly" record on B's disk | Every image of a stopped node has it |
| Any one peer confirms the token | B uses it at A and commits; C, which was down meanwhile, then accepts the old image |
| All holders confirm, but a valid mark skips that | B commits with C while A is cut off; A then accepts the old image |
| **All holders confirm, and B counts only once the token is invalid** | Chosen |

The price: if C is down, B stops cleanly, A dies and C returns, B waits for A even without a reboot. That cannot be avoided,
because A cannot tell the third row from the case that it must accept. To keep it rare, a token is stored only if its holders
need B for a majority, and a node that is stopping holds none. An existing test then met that price: it stops three nodes in turn
and starts the first two. So B also stores no token within 30 s of C's clean stop; safety does not depend on that time.
Holders keep tokens in memory: on disk, two images would confirm each other.

## A restart after a failed sync

After a failed `fdatasync` on ext4, a restarted node read the unwritten frames from the page cache, and its own sync
succeeded without writing them. The next remount left a hole below an acknowledged write.

| Option | Result |
|---|---|
| Discard the frames beyond the mark | A container loses its mark but keeps the host's page cache |
| Read with `O_DIRECT` | Not every file system supports it |
| **Write the frames again that neither the mark nor a later frame proves synced** | Chosen: at most one batch |

## A lost majority and a second disk fault

Seven of 30,000 simulation seeds failed at `4277b2c`, for three reasons.

| Seeds | What happened | Change |
|---|---|---|
| 10267, 10637, 11622, 12820 | S was stale, and X and Y were emptied. Y then rebooted with an older copy. One empty log and one unproven log look like a lost minority, so S won unanimously. | A candidate that sees a lost majority stores that in its log and reports it in its votes, until the group has a leader again. |
| 542, 16543 | All voters were empty, but had fetched the site's metadata from a peer. They formed all groups again under the same site identifier, so an old disk could have mixed its log with the new one. | Fetched metadata proves that the metadata group existed. Empty replicas then do not form it, and start no partition. |
| 17006 | All three disks were empty, and the site correctly started as a new one that answers no client. | The simulation had not told its checkers of this loss of all disks. It now does when no node has stored metadata. |

The stored finding has a price: if a majority ran with unmounted disks, their return needs an override after a reboot too, as it
already did without one. The override loses nothing then, because the election is unanimous.

**What remains cannot be detected.** In both of these runs, S stops while all three logs end at entry n, and Y's disk is copied then.

| | Run 1 | Run 2 |
|---|---|---|
| 1 | X and Y commit entry n + 1 | Nothing is written |
| 2 | X and Y are emptied; no replica hears from the empty Y | X is emptied |
| 3 | Y reboots with the copy | Y reboots |

All disks, marks and later messages are equal. Run 2 has lost one disk and must continue by itself, so run 1 continues too, without
entry n + 1. The copy may be older than n: Y lagged in run 2, which no other log records. Waiting for an operator in both runs
would stop a site after each power loss that damages one disk, and would still miss two rebooted copies.
In run 1, a sink that holds entry n + 1 stops the source at first contact.

The simulation omits only this case. Until a node outside the damaged minority has stored the finding, it gives an emptied node its
older copy without a reboot.

## A group that is formed twice

In a site with more nodes than replicas, all nodes of a partition can start with unmounted disks while the metadata survives. They
form a new, empty group, which answers no client. When the disks then returned one at a time, that group's leader treated each as a
diverged follower and erased it. Reading the code found this. Equal terms and indexes could also hide the difference: in one simulation seed, a node that had just joined applied
its old log up to the new leader's commit index, and answered "absent".

| Option | Result |
|---|---|
| Never form a partition's group again | A sink would need an operator to refill it, and the metadata does not know whether a group has existed |
| A random first term | Restores log matching, but one group still erases the other |
| **A random incarnation in the log and in each message** | Chosen; three bytes per message |

The leader of the first entry chooses it, and an empty log adopts its leader's. Replicas of different incarnations ignore each other,
so the former group continues by itself once all its disks are back. Two incarnations are equal with a probability of 1 in 2 million.

## Costs and limits

- An unclean reboot costs availability: with one of three nodes down, rebooting a second stops the group until
  all three are up or an operator overrides. So does the first start.
- Restoring a virtual machine's memory together with its disk restores the mark, and is not detected.
- A run under another `/dev/shm`, as on another host, leaves the first mark valid, so the group records each recovery ([bug 6](../bugs/006-former-path.md)).
- If a majority is emptied or rolled back, and enough of it reboots with older copies before a peer notices, the best remaining log wins without an override,
  unless their marker directories have survived ([bug 703](../bugs/703-older-disks-beside-markers.md)).
  [site-creation.md](site-creation.md) covers that case and emptied majorities.
- A replica that joins an existing group must start with an empty initial membership. Otherwise empty
  replicas on all the initial voters could elect a second, empty group.
