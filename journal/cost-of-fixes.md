# What the fixes of 0.3.0 cost

`headwater bench --cut 30s` with default recovery, on an idle machine with 32 cores, in three alternating runs of each commit.
`2c4181b` has most of the fixes, but not the later ones to restore, restarts and large reads. Overflow recovery was not measured.

| | `2aae191` | `2c4181b` |
|---|---|---|
| Verdict | valid, valid, valid | valid, **invalid**, valid |
| Steady lag p99, s | 0.230, 0.229, 0.231 | 0.229, 0.229, 0.229 |
| Catch-up, s | 6.3, 5.8, 7.4 | 7.1, 7.9, 6.2 |
| Steady link bytes per write and sink | 26.14, 26.19, 26.18 | 26.61, 26.64, 26.58 |
| Source CPU per write, reads included, µs | 232, 226, 211 | 221, 220, 216 |

Only the link bytes differ beyond the runs' spread, by 1.7%. The output that was kept does not name the invalid run's failed condition.
