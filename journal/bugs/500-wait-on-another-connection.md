# Bug 500: `WAIT` confirmed writes of other connections that no sink held

- **Symptom.** During a cut, redis-py and ioredis got `WAIT 2` = 2 for purchases that a promotion then lost.
- **Cause.** `WAIT` covered only its connection's writes, and a cluster client sends it to a node of its own choice.
- **Test.** `ClusterWaitTest` runs both libraries during a cut, and got a count of 1 before the fix.

| Option | Result |
|---|---|
| Cover the site only on a connection without writes | Wrong: a long-lived client has older writes on the connection that it picks. |
| Cover the site unless a write directly precedes `WAIT` | Wrong: ioredis multiplexes callers, so that write can be another caller's. |
| Always cover the site (chosen) | Never counts too many. One partition without a leader makes the count 0. |

- **Fix.** Each leader takes its applied position after a read barrier, because a write is acknowledged before it is applied. The evaluated position
  would need no barrier, but may never commit ([bug 103](103-wait-on-uncommitted-position.md)). The first answer fixes the position, so that later writes cannot prolong the wait.
- **Cost,** not measured. One message to each node per wait, and an early flush of each stream with unconfirmed writes. Calls with equal arguments share a wait per 10 ms.
- A write that the site had already rolled back remained uncovered until [bug 741](741-wait-after-rollback.md).
