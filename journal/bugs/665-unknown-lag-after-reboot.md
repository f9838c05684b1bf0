# Bug 665: after a power loss of the source, `lag_seconds` was 57 years

- **Found by** an independent model that cut the power of a source under load.
- **Cause.** After a reboot of all its machines, a site discards its stored times. `complete_through` was then the start of 1970, and `lag_seconds` its age, until the sink had confirmed a mark from after the reboot.
  The command line and the dashboard printed "unknown"; the JSON and the metric had the number.
- **Why no smaller number is safe.** Take two runs in which the source loses power with an unreplicated write. In the first it returns after 3 s. In the second it returns after a year, with its clock set back by that year.
  Its disks and clocks are equal in both, so until a sink answers it must report the same lag, and promise 5 forbids one below a year. The same holds for any other duration.

| Option | Verdict, by reading the code |
|---|---|
| Trust the wall clock across a reboot | Understates the lag in the second run. |
| Omit `lag_seconds` and the metric, or send null | Silences an alert on the lag. In jq, `null < 2` is true, so a script that waits for a current sink would go on. |
| The string `"Infinity"`, or `1e999` | The first breaks comparisons in Python, and the second typed JSON parsers. |
| `lag_known: false`, the largest double, and `+Inf` in the metric | Chosen. Every existing comparison stays safe. |

- **Fix.** That representation. From cluster version 2, a sink's `Hello` also carries its own lag. A source without a time takes that, counted back from its `Open`, so its lag is known throughout the catch-up.
- **Tests.** `RebootedSourceLagTest`, which failed without the sink's lag, and `StatusAggregatorTest.treatsUnknownPartitionAsNeverReplicated`, which had pinned the 57 years.
- **Cost.** About 12 bytes per session.
- **What remains.** A rebooted sink calls its own lag unknown until it has caught up; its source knows it. If both sites have rebooted, neither does.
