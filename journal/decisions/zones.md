# Lost zones and returning nodes

## Problem

After the loss of one zone of three, `status` showed nothing, although one more failure stopped 32 of 256 partitions. And each death and return of a node split replica sets:
after 20, a site of 40 nodes had 107 instead of 8, and three failures stopped some partition with a chance of 8% instead of 0.8%.

## Failure tolerance

It is the number of voters that the leader finds current, minus a majority. Counting reachable nodes would overstate it for a replica that is being refilled or lags.

## Returning nodes

| Option | Verdict |
|---|---|
| Each dead member stores its former partitions | Overlapping outages make a substitute's replicas "former" too |
| Merge sets in the background | Moves data between healthy nodes, and needs a search |
| **A full plan, as if absent nodes were active** | The plan is the full plan with substitutes. Additions and removals change the full plan. |

In `OutagePlannerTest`, 20 rounds of up to three overlapping deaths, with interrupted moves, end in the initial placement. The replacement of a dead node gets exactly that node's replicas.

The plan of an outage moves no replica of an active node. Otherwise the first node that returns to an evacuated zone would be given the whole zone's share.
The metadata group kept its substitute voters after a return, three of five in one zone; it now moves a voter when two zones differ by two.

## Evacuation is a command

It raises the survivors' data and follower load by half, which only an operator knows that they can take.

## Not done

Additions and removals of single nodes still [leave more sets](membership.md#the-planner): 17 after one addition. Nothing merges them.
