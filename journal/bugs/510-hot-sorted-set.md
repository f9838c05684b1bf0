# Bug 510: one leaderboard took half a site down

- **Symptom.** Under `ZINCRBY` on a sorted set of 10,000 members, both followers reported `cannot write`. After a crash of the leader, half of the partitions had none for minutes.
- **Causes.**
  1. Trigger: each read of a large record composed all its buffered patches before it looked in the cache. A leader reads its own unapplied result, so followers were slower than the leader.
  2. All limits counted the bytes of entries. An entry of 100 bytes can rewrite 300 KB, so one window held minutes of work, all of it ahead of other partitions in the thread's queue.
  3. Nothing related the leader's rate to the followers' rate of applying.
  4. The longest log wins an election, whatever its replica has applied.
- **Fixes.**
  1. `KeyRows.readState` looks in the cache first.
  2. `MachineQueue` applies one store batch of about 1 MiB of records, and then yields.
  3. `ProposalThrottle` admits one proposal per two applied entries while a quorum lags by over 1 s. A proposal waits at most 0.5 s.
  4. A new leader with a backlog hands over to a follower without one.
- **Rejected.**
  - A cost field in each entry: a format change, and only an estimate.
  - Followers that refuse entries while they lag: beside a dead node, a restarted one would stop all writes during its replay.
  - Ending the throttle with the lag: a lag shows only after 1 s, so each release added a second of the full rate. Followers that applied 50 entries/s got 111 in one 20 s window. The throttle now stays for 10 s, at twice the applied rate.
- **Measured**, one run each on a busy host: two sites of three nodes, 50 clients for 25 s, then a kill of the leader.

  | Build | Commands/s at the leader | Writes of other keys: p99; maximum, ms | All writes succeed after the kill |
  |---|--:|---|---|
  | 0.3.0 | 2,049 | 10,018; 10,035 (timeouts) | Not within 40 s |
  | Fixes 2 to 4 | 338 | 447; 595 | 2.0 s |
  | All | 3,237 | 24; 115 | 0.3 s |

- **Limits.** The first second of an overload is not throttled. The source never waits for a sink: in the last run, the sink applied that one partition at about half its rate, and reported a lag of 14 s.
  That was a [stall of the sink's pipeline](../decisions/exact-groups.md#removing-the-cost), since fixed.
- **Tests.** `FollowerApplyTest`, `ApplyBackpressureTest`. The Raft simulation's machine applies slices of varying length.
