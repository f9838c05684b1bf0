# Bug 29: read p99 above 10 ms in a rebuild with a catch-up

- **Found by** [the benchmark](../measurements/cost-of-fixes.md): 9.7 to 14.7 ms in the worst window.
- **Not reproduced without steal time.** `headwater bench --recovery overflow --cut 60s` ran three times each way, alternately, on an idle virtual machine at `8b203b4`.
  The worst window was always the first 10 s of the catch-up at the source, when a rebuild already runs only 2 ms in 200.

| | Read p99, ms | Steal time in that window, s |
|---|---|---|
| Without `--rebuild` | 9.6, 12.3, 8.1 | 0.2, 4.8, 0.3 |
| With `--rebuild` | 13.1, 8.6, 13.2 | 6.1, 0.2, 13.6 |

Other windows with a rebuild had at most 7.1 ms. The start of a catch-up leaves little margin, and uncached data was not measured.
One run with a rebuild had a write p99 of 112 to 131 ms in its last two windows, without steal time; the cause is unknown.

- **Fixed part, from the code.** Outside a catch-up, a rebuild kept 20 MiB/s however slow reads were. It now slows to 2.5 MiB/s while read p99 exceeds 8 ms. These runs include that change; its own effect was not measured.
- **Test.** `ThrottledBackgroundExecutorTest.spacesDeferrableTasksWhileReadsAreSlow`
