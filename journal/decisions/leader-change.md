# The stream during a leadership transfer

In the [promise check](../measurements/promise-check.md), sinks were `disconnected` and lagged by more than 2 s when refilled nodes
took their partitions back. That fault empties nodes at every site, so both ends of a session move at the same time.

## Causes

The first guesses were wrong: a node dials its links when it starts, not when it leads, and the refill is irrelevant.

1. **The reported lag was stale.** A source leader stores its sinks' progress once per second, and its successor reports
   lag from that checkpoint until the first acknowledgement. With only a source node returning, the source reported
   up to 1,671 ms, while the sinks reported at most 727 ms and their positions stood still for at most 276 ms.
2. **A dropped `Open` cost the open timeout:** 1 s, then 2 s. A gateway drops packets while a partition has no known leader.
   That window is short on an idle machine, and grows on an overloaded one.

## Changes

- A source leader commits a checkpoint before it transfers leadership.
- Until `Hello` arrives, the source sends heartbeats after 50, 150, 350 and 750 ms, and so on. A sink without the session answers
  `Reset`, and after a dropped `Hello` its acknowledgement is out of sequence. Either ends the session. No format changed.

Two options were rejected without a measurement. An open timeout below the round trip discards good handshakes.
A `Reset` from the gateway would put the session protocol into the link.

## Measurements

All are simulated, with a round trip of 150 ms. `LeaderChangeTest` gives the highest lag that the source reports, in ms:

| Case | Before | Checkpoint only | Heartbeats only | Both |
|---|---|---|---|---|
| Source transfer, four phases of the checkpoint interval | 1,023 to 1,465 | 522 to 604 | 1,042 to 1,543 | 542 to 642 |
| Sink transfer, `Open` dropped | 1,735 | 1,695 | 904 | 904 |
| Sink transfer, `Hello` and its acknowledgement dropped | 1,735 | 1,715 | 904 | 904 |

A throwaway script returned emptied nodes to three sites of three nodes, with six partitions and 20 writes/s in each.
The ranges are the maxima of six seeds, or of eight with pauses, in ms. "Pauses" stops each process for a random third of
all 50 ms periods, to imitate the overloaded machine. A stall is the longest time without progress at a sink partition.

| Returning nodes | Source's lag before | After | Stall before | After |
|---|---|---|---|---|
| None | 309 to 352 | | 77 to 125 | |
| One at the source | 629 to 1,671 | 593 to 651 | 200 to 276 | 225 to 275 |
| One at a sink | 607 to 734 | 605 to 716 | 427 to 526 | 450 to 550 |
| One at every site | 628 to 1,588 | 644 to 917 | 275 to 500 | 350 to 550 |
| The same, with pauses | 1,230 to 2,608 | 848 to 1,701 | 600 to 1,627 | 576 to 1,079 |

With pauses, the sinks' own highest lag fell from 2,398 to 1,831 ms.

## Split votes after a hang

With a hung sink node, about 1 simulated seed in 200 reported a lag of 2.2 s. Both followers had drawn the same of five election
timeouts, and in the examined seed they split the vote repeatedly. Followers of a silent leader now campaign in a fixed order, 100 ms apart, as they already
did after a closed connection. The highest lag of 300 seeds fell from 2.23 to 1.88 s, and the median stayed at 1.65 s.

Six pauses of real processes gave 1.85 to 2.00 s before this change, and 1.92 to 2.19 s on another machine after it. The change removes only the
outliers; the election timeout, the change of gateway and the session's handshake still leave no margin.

## What remains

A sink transfer still costs three round trips, and `status` says `disconnected` during each handshake.
After a crash of a source leader there is no fresh checkpoint, so the reported lag is still up to 1 s too high.
A queue that holds less than the stall, as with `--small-bounds`, can still overflow.
