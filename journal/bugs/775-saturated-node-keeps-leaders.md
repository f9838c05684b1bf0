# Bug 775: a saturated node kept its leaders beside idle peers

- **Found by** `copy-set` at `6582c268`.
- **Symptom.** A node with 17 waiting threads kept seven leaders and throttled all clients, while its peers had two idle cores each.
- **Cause.** The plan did not know a peer's capacity, so it gave none more than 1.25 times its share. That does not suffice for two slow nodes of five.
- **Fix.** Leaders move by [predicted utilization](../decisions/leader-utilization.md).
- **Tests.** `LeaderPlacementTest.twoSlowProcessorsDoNotThrottleTheSite` was on schedule for 10% of the time with the old rules, and now always is. `nodesWithIdleCpusRelieveStolenOnes` leaves 1.6% unserved instead of 2.2%.
- **Cost.** One byte per heartbeat from `cluster_version` 2. A node that saturates repeatedly regains its leaders up to 10 minutes later. One with moderate queues keeps some leaders, where it used to oscillate between none and half.
