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

## What remains

The bound is missed from a round trip of about 1 s. The sender learns of the change one round trip late, and its window then needs several more to grow.
The 18.4 s were not diagnosed; an earlier version measured 8.3 s there. Expected failure: `LinkPacingTest.keepsTheDelayWithinTwoSecondsOnAMuchLongerPath`.
