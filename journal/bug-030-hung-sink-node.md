# Bug 30: lag above 2 s with a hung sink node (not reproduced)

One of six pauses gave 2.19 s at `4bd8aed`. A new run of `scripts/measure-hung-node DIR 2000` on a busy machine gave 1.82 to 1.96 s in six pauses,
and the 60 seeds of `HungNodeLagTest` pass. Nothing was changed for it, so [there is still no margin](leader-change.md).

Six further pauses at `19312b2`, also on a busy machine, gave 1.81 to 1.95 s.

500 simulated seeds gave 1.26 to 1.90 s, with a median of 1.63 s.
