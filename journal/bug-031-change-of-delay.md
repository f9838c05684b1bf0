# Bug 31: a link stayed slow after a change of its delay

- **Found by** the simulation: seed 70634 at `cc3fd48`. The seed passes at `2aae191` with the cause still present.
- **Causes.**
  1. A connection that began during a long delay took the whole excess of its round trip for a forward queue. Afterwards it saw 343 ms of queue in a round trip of 81 ms, and kept a window of 2 KiB.
  2. A path that became longer looked like a queue until the base delay expired, after 6 to 12 s.
- **Fixes.** Each later round trip bounds the first estimate. A delay that stays constant through a drain becomes the base delay.
- **Tests.** `DelayWindowTest.seesNoQueueOnceTheDelayAtWhichItReconnectedHasEnded`, and `LinkPacingTest.keepsTheDelayWithinTwoSecondsAfterThePathGetsLonger`, whose lag fell from 4.7 to 1.2 s.
- **Open.** A larger increase, or jitter above 10 ms, hides the constant delay. At a quarter of the link's capacity, delivery fell behind by 2.6, 8.3 and 3.6 s
  after the round trip rose to 1, 1.4 and 1.8 s, and by 5.0 s at 0.6 s with 30 ms of jitter. No fix was tried: a looser rule could take a standing queue for the path.
  Expected failure: `LinkPacingTest.keepsTheDelayWithinTwoSecondsOnAMuchLongerPathOrWithJitter`.
