# Joint consensus

## Problem

A group changed one voter at a time, so a move from node O to node N passed through the voters {O, N, B, C}, which need three.
If O and N share a zone, that zone's loss stopped the partition ([bug 694](../bugs/694-zone-loss-during-move.md)).
The metadata group had the same window when it replaced a voter, and when it grew from three voters to five.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| Remove O first | {B, C} survives the loss of O's zone, but not of B or C |
| Shorten the window | It still spans a round trip, and a leader's handover |
| Let O and N share one vote | Equal to joint consensus for a replacement, but does not cover the growth to five |
| **A joint membership of the old and the new voters** | {B, C} is a majority of both |

A change of one voter still takes one step. For a larger one, the leader waits until all added nodes are current, commits the joint membership, and then appends one of its two lists.
That is the old list if the move was cancelled meanwhile. Both steps keep the rule on which single changes rest: the quorums of consecutive memberships intersect.

`Membership.voters` is the union of both lists, so the control plane sees what it saw before: a group with four voters.

## The rules that count voters

| Rule | In a joint membership | Why |
|---|---|---|
| Commit, read index, election, a leader's quorum check | A majority of both lists | |
| Unanimous election | All of the union | |
| [A lost majority](disk-rollback.md#recovery-without-a-leader) | A majority of *either* list | The old list committed the earlier entries, and the new one may have committed later ones that this log lacks |
| [Stop token](disk-rollback.md#a-clean-stop) | Its holders are a majority of neither list | Counting as before, B and C would hold O's token and could also recover O, which would leave the token valid |
| Probing only a majority for a read | Off | A majority of the union need not be a quorum |

## Who enables it

A flag in each call of `changeMembership` would not reach a successor, which inherits the target with the handover, before it has read the site's metadata.
So the node enables joint consensus for all its groups once it knows that `cluster_version` is 2.

A leader that had to leave used to add itself to the target, which hid the replacement from Raft. It now passes the real target, and says that it awaits a transfer.

## Evidence

6,300 seeds of `RandomFaultRun` with joint consensus passed at first. One of 3,700 later ones found [bug 821](../bugs/821-removal-forgets-recovery.md), which single changes have too. With a quorum that ignores the old list, 4 of the 300 seeds that the test runs fail.

## Cost

A change with several new voters waits for the slowest of them. Until `upgrade finalize`, a site keeps the window.
