# Bug 730: a moderate delay moved all leaders of a node with a cold-cache cost

- **Found by** `LoadBalanceTest.wanderingStealTimeAndColdCachesCauseFewMoves`, which counted 26 or 27 moves after unrelated changes of timing. Its limit is 25.
- **Cause.** With data beyond memory, each 20 s of a moderate delay lowered the weight by a step, down to 0. The last two leaders then left and returned, with cold caches both times, and filled two peers to their bound.
- **Fix.** While moves are costly, a moderate delay lowers the weight to a quarter. A severe delay, or queues of 80 ms, still empty the node. The test then counted 23 moves.
- **Test.** `SlowNodeDetectorTest.moderateDelayDoesNotEmptyANodeWhoseMovesAreCostly`.
- **Cost.** Such a node keeps about a quarter of its leaders.
