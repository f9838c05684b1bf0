# Failures known from other systems

Random faults find few bugs here, so each failure that another replicated store has published has a test that aims at it.

| System | Scenario | Test |
|---|---|---|
| Redis | One value is larger than the replication queue. | `FullsyncTest.replicatesValueThatIsLargerThanTheQueue` |
| TiKV | A backlog of ten times the heap is resumed. | `MemoryBoundTest` |
| Redis | Writes during the first transfer overflow the queue and restart it forever. | `FullsyncTest.seedsEmptySinkWhileWritesUseHalfOfTheLink` |
| Kvrocks | A stalled sink blocks the sender. | `LinkOutageTest.keepsTheOtherSinkCurrentAndTheQueueBoundedWhileOneSinkIsStalled` |
| YugabyteDB | Lag reads zero while the sink is silent. | `LinkOutageTest.reportsGrowingLagAndPendingWritesDuringCutsAndAcrossRestarts` |
| Kvrocks | Two sites diverge at equal sequence numbers. | `FailureScenarioTest.detectsDivergentHistoriesAtEqualSequenceNumbers`, `TakeoverTest.formerSourceExportsItsLostWritesAndTakesItsRoleBack` |
| Redis | A sink keeps the old history after its source changes. | `FailureScenarioTest.keepsWhatEachSinkHasShownWhenBothAreAhead` |
| CockroachDB | A sink is promoted during its first transfer or a resync. | `FailureScenarioTest.refusesPromotionDuringTheFirstFullsync`, `reportsTheWholeOutageWhenPromotedDuringResync` |
| SeaweedFS | A restart skips the backlog. | `CrashRecoveryTest.deliversTheWholeBacklogWhenNodesRestartDuringCatchUp` |
| ScyllaDB | A tombstone is purged before the older value arrives. | `FullsyncTest.doesNotReviveKeysThatAreDeletedDuringSlowFullsync` |
| Kvrocks | A sink expires a key whose expiry the source has extended. | `LinkOutageTest.keepsKeyAtTheSinkWhoseExpiryWasExtendedDuringCut`; the simulation skews clocks |
| ScyllaDB | Repair raises read latency. | `ThrottledBackgroundExecutorTest` checks the throttle. Latency is a benchmark target, `read_p99_ms_in_every_window`, not a test. |
| Morphium | A replica reads as empty while it resynchronizes. | `FullsyncTest.servesMonotonicReadsWhileSinkNodesRestartDuringFullsync` |
| NATS | Unsynced writes or one damaged log lose acknowledged writes. | `FailureScenarioTest.keepsWritesThatOnlyTwoReplicasHad`, `repairsAReplicaWithATruncatedLog`; `NodeFailureTest` |
| etcd | A node returns with an empty or older disk and helps to form a quorum. | `FailureScenarioTest.formsNoQuorumWithAWipedNode`, `formsNoQuorumWithARolledBackNode`; `NodeFailureTest` |
| redis-py | The client needs `HELLO 3` and has no fallback. | `RoutingTest` and `ValkeyDifferentialTest` under both protocols, without redis-py itself |
| Dragonfly | Lettuce cannot parse `CLUSTER NODES`. | `ClientCompatibilityTest.lettuceWorksThroughEveryNodeAndSurvivesTheLossOfOne` |
| Dragonfly | The topology names the admin port. | `ClientCompatibilityTest.allNodesAgreeOnTheOwnersAndClientPortsInEveryView` |
| Memorystore | Jedis cannot decode `CLUSTER SHARDS`. | The same test |
| go-redis | A malformed `COMMAND` reply breaks routing. | `RoutingDiscoveryTest`, without go-redis itself |
| Kvrocks | `valkey-benchmark` warns that `CONFIG GET` failed. | `ClientCompatibilityTest.valkeyCliAndBenchmarkWork` |
