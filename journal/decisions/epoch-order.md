# Competing promotions, and the drain before a promotion

## Problem

In 0.1.0 the higher epoch always won, and 40 random bits ordered equal numbers. Site B is promoted while cut
off, writes and dies. Site C is promoted, and A follows it. When B returned, it demoted C in 2 of 4 attempts;
A went back to B's value and revived a deleted key, outside the window that C had reported as final.

`promote` also ignored a healthy source (474 lost writes in one trial), and a switchover one second after a
silent cut committed on a stale "streaming", which left no source.

## Which source wins

The options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Order equal numbers by the time of promotion | Needs clocks, and fails once the isolated site has been promoted twice. |
| Require a majority of sites for `promote` | The last surviving site, or one of two, could never take over. |
| Each partition rejects an epoch that it has not followed | Partitions of one sink can choose different sources, and both then count as followed. |
| Move an epoch above all rivals when a sink first follows it | Its earlier writes keep their low versions, and every promotion costs two epochs. |
| Compare the last followed epoch first, in the metadata group | Chosen. It is Raft's election restriction, with sites as voters. |

Versions stay totally ordered, and a site still moves only to higher epochs. A winner with the lower epoch raises
it, as a reset does, so adoption, fullsync and the stored versions are unchanged. Each further rule closes one case in
`RivalEpochTest`:

| Rule | Without it |
|---|---|
| Both sites record "followed" in their metadata before a stream starts. | After a crash, the source is demoted although its sink has shown its writes. |
| A sink passes a rejected claim to its source. | A rival that reaches only the sink accepts writes indefinitely. |
| A site that is promoted again before it has exported its writes keeps its old base. | Those writes have the higher versions, and win the adoption. |
| A source with an established stream also rejects its direct successor. | The first source restarts and serves a sink, and the returning site takes that sink back just the same. |
| A reset does not bypass the comparison. | A reset that the isolated site had ordered overwrites the live source. The simulation found this one. |
| "Established" means 3 s. | When all links return at once, the order of reconnection decides whether a day of the promoted site's writes is lost. Sites of 40 nodes dial every 2 s. |

A raised epoch is unfollowed until a site accepts it. The first design counted it as followed, but then a long-deposed
source that meets a rival would overtake the current source. A sink whose source is silent tells the other
sites its epoch, so that a later promotion there has the current base.

**What no protocol can order.** A sink that has lost its source cannot tell an old promotion of an isolated
site from a new one, and must accept both, or no failover would work. With four sites, two promotions can both have sinks;
the higher wins, and the other's sinks get values that they have never shown. Rejected: stopping a source
that a sink refuses. If the winner is lost for good, a returning sink would cause an outage.

## Epochs that another site announces for this one

A site used to become the source of any higher epoch that named it, and a switchover's epoch counted as followed
from its commit. Three of 30,000 simulation seeds showed that both are wrong:

- The target had meanwhile followed a rival. The late handover, which only the former source had accepted, demoted that rival.
- A source lost its disks, was refilled from an older epoch, and heard its own epoch from a sink. It resumed that epoch
  and assigned its versions a second time (two seeds).

| Option | Result |
|---|---|
| The target confirms before the source commits | Rejected by reasoning: the target can follow a rival between its confirmation and the announcement. |
| A refilled site resumes with a raised epoch | Rejected: it is a promotion that nobody ordered, of the site with the oldest data. |
| The handover is an unfollowed claim whose base is the drained epoch | Chosen. It covers both cases, since a refilled site never again holds the drained epoch's stream. |

| Rule (`UnacceptedHandoverTest`, `RefilledSourceTest`) | Without it |
|---|---|
| The target accepts a handover only in the drained epoch. | The two faults above. |
| A rival with the same base raises its epoch instead of accepting the handover. | The target may already follow that rival, and no source remains. |
| The former source records the epoch as followed before it answers the target's `Open`. | A rival takes a streaming sink from the target. |
| A sink enters a higher epoch of its own source without a decision, unless that is a handover. | A late handover moves it to an epoch that its source never enters, and it then refuses that source's own handover. |
| A source that hears of a higher epoch of its own site raises its epoch above it. | Its sinks wait for an epoch that it must not enter. |
| A former source that is promoted again keeps the old base, and names its handover. | With the handover as its base it demotes a followed rival. Without naming it, sinks that heard of the handover refuse it. |

The cost is one more metadata commit at each site during a switchover. A third site passes the handover on unchanged
([bug 21](../bugs/021-handover-leaves-no-source.md)).

A fourth seed reported a source that accepted no write for 90 s. The product was right: a `promote` had lost its node, the source
handed over 1.5 s later, and the checker kept writing to the former source. The simulated operator now waits for such a request.

## Loss windows

0.1.0 omitted simultaneous promotions, because covering them starts the window a day ago if the other sink has
been down for a day. That is now the reported start, but only until that site's history shows no unknown epoch.
`complete_through` has the narrow figure meanwhile.

A dry run read the completeness time in memory, and the promotion the stored one, which trails by up to 500 ms.
It now takes the stored one, and assumes that no third site answers. A backward clock step is measured against the
monotonic clock and widens both ends, because either reading may be the right one.

## The drain

`promote` asks the source to run the switchover, so there is one drain. Rejected: promoting first and adopting the
former source's writes, which splits transactions if the link fails meanwhile. A source that is reachable but far
ahead makes the command fail: draining it would stop writes for as long as the backlog takes, and promoting would
lose writes that still exist. The cost is 0.5 to about 2 s more for a failover.

Both sites keep their state per request, and concurrent requests share one drain. With one entry per site, two `promote` commands
replaced each other's failure before it was delivered, and each replacement stopped the source's writes for another 5 s.

If the source raises its epoch, the command sends a new request. The first attempt let the source serve the old one in the raised
epoch; a request that a cut had delayed then caused a handover after its command had ended.

Replies alone do not show reachability, since they stop while partition 0 elects a leader. Any partition's
stream counts too.

A drain ends only when the target has confirmed a packet sent after the drain was recorded. A takeover counts as lossless only
after a switchover. A returning source's position does not prove it, because its disks may have been rolled back.
