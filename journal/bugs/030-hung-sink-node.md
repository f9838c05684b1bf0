# Bug 30: lag above 2 s with a hung sink node

One of six pauses gave 2.19 s at `4bd8aed`. A new run of `scripts/measure-hung-node DIR 2000` on a busy machine gave 1.82 to 1.96 s in six pauses,
and the 60 seeds of `HungNodeLagTest` pass. Nothing was changed for it, so [there is still no margin](../decisions/leader-change.md).

Six further pauses at `19312b2`, also on a busy machine, gave 1.81 to 1.95 s.

500 simulated seeds gave 1.26 to 1.90 s, with a median of 1.63 s.

## Fix

The lag is the sum of the steady 0.35 s, the longer of the election and the change of gateway, and two round trips for a new session.

| Change, cumulative | 60 simulated seeds, s |
|---|---|
| None | 1.4 to 1.8 |
| [A shorter election timeout](../decisions/failure-detection.md); the next gateway is dialed after 320 ms of silence on a busy, uncongested connection, while the timeout of 520 ms still runs | 1.22 to 1.62 |
| The packets of a handshake skip the frame interval | 1.20 to 1.51 |

These rows had an election timeout of 0.4 s. The goal of 1 s needs a standby connection, whose heartbeats cost link bytes, and sessions that survive a lost packet. Neither is built.
