# Bug 31: a link stayed slow after a change of its delay

- **Found by** the simulation: seed 70634 at `cc3fd48`. The seed passes at `2aae191` with the cause still present.
- **Causes.**
  1. A connection that began during a long delay took the whole excess of its round trip for a forward queue. Afterwards it saw 343 ms of queue in a round trip of 81 ms, and kept a window of 2 KiB.
  2. A path that became longer looked like a queue until the base delay expired, after 6 to 12 s.
- **Fixes.** Each later round trip bounds the first estimate. A delay that stays constant through a drain becomes the base delay.
- **Tests.** `DelayWindowTest.seesNoQueueOnceTheDelayAtWhichItReconnectedHasEnded`, and `LinkPacingTest.keepsTheDelayWithinTwoSecondsAfterThePathGetsLonger`, whose lag fell from 4.7 to 1.2 s.

## A longer path with jitter

- **Cause.** A delay counted as constant only if it varied by less than 10 ms.
- **Fix.** It may vary by a third of the drain's pause, since a queue shrinks by most of that pause.
- **Test.** `LinkPacingTest.keepsTheDelayWithinTwoSecondsOnALongerPathWithJitter`; its three cases measured 4.8 to 5.9 s before.
- **Cost.** None measured: 18 simulated runs of 40 s on a full link, with 3 to 40 nodes, 1 to 20 Mbit/s and up to 30 ms of jitter, kept their utilization, fairness and p99 delay.
  They had no foreign traffic. By reasoning, its queue can become the base delay sooner than after the 6 to 12 s that it took anyway.

The highest lag in seconds, at a quarter of the link's capacity, with one seed:

| New round trip | 1 ms of jitter, unchanged | 15 to 60 ms, before | After |
|---|--:|--:|--:|
| 300 ms | 0.3 | 0.4 | 0.4 |
| 600 ms | 1.2 | 4.8 to 5.9 | 1.3 to 1.5 |
| 1,000 ms | 2.6 | 11.3 to 12.8 | 2.8 to 3.2 |
| 1,400 ms | 18.4 | 16.9 to 17.4 | 4.9 to 5.3 |

## A much longer path

- **Causes.** The step of the delay counted as a queue until the next drain, and a queue above 0.8 s is never drained. The gap in the acknowledgements also
  made the sender dial another gateway, and it moved there although the first had answered again. The new connection began with 8 KiB.
  The share of each cause in the 18.4 s was not isolated.
- **Fixes.** On an uncongested path, a step of 240 ms or more that then stays constant becomes the base delay at once, and the window keeps its rate.
  A fallback gateway is dropped when the current one answers again.
- **Failed.** Freezing the window while a step is evaluated hid a stall from `DelayWindowTest`, so the rate is restored afterwards instead.
  A least step of 300 ms left 1.7 to 2.1 s at round trips of 700 and 750 ms.
  Without a limit on the spacing of the chunks, idle connections took the queue of busy ones for a step, about three times per seed of `RelayTest`.
- **Also found.** One heartbeat that a paused sink had delayed shrank an unused window from 4.6 MB to 2 KiB, in 3 of 8 seeds of
  `deliversEachBurstWithinTwoSeconds`. An unused window now at most halves per interval.
- **Test.** `LinkPacingTest.keepsTheDelayWithinTwoSecondsOnAMuchLongerPath`

| New round trip, ms | 600 | 700 | 1,000 | 1,400 | 2,000 |
|---|--:|--:|--:|--:|--:|
| Highest delivery delay with 1 to 60 ms of jitter, s | 0.6 to 1.5 | 0.7 to 0.8 | 1.1 to 1.2 | 1.8 to 2.0 | 3.4 to 3.6 |

The sender learns of the change one round trip late, and what it has held back then takes half of another. The reported lag includes the way back too.
