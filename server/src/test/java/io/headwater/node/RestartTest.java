package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import io.headwater.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node a-1 returns after the others have accepted writes without it. */
class RestartTest {
  private static final int PARTITION_COUNT = 12;
  private static final int MISSED_KEY_COUNT = 120;

  private final CoreDeployment deployment = new CoreDeployment(1, List.of("a"), 3, PARTITION_COUNT);

  @BeforeEach
  void stopNodeAndWriteKeys() {
    deployment.waitUntilReady();
    deployment.awaitResult(deployment.getCore("a-1").handOverLeadership());
    deployment.simulator.runFor(Duration.ofSeconds(1));
    // A graceful stop flushes the store, so the restart reads no entry from the node's own log.
    var flushed = new CompletableFuture<Boolean>();
    deployment.hosts.get("a-1").store.openPartition(0).flush(() -> flushed.complete(true));
    deployment.awaitResult(flushed);
    deployment.crashNode("a-1");
    for (int index = 0; index < MISSED_KEY_COUNT; index++) {
      deployment.writeKey("a-2", "key" + index);
    }
    deployment.simulator.runFor(Duration.ofSeconds(3));
  }

  @Test
  void nodeOfLoadedSiteIsReadyOnceItHasTheMissedWrites() {
    startReadLoad();

    deployment.startNode("a-1");
    deployment.simulator.runUntil(deployment.getCore("a-1")::isReady, Duration.ofSeconds(2));

    assertThat(countKeys("a-1")).isEqualTo(MISSED_KEY_COUNT);
    assertThat(countLeaders("a-1")).isLessThan(PARTITION_COUNT / 3);
  }

  @Test
  void nodeGetsNoPartitionUntilItHasAppliedTheMissedWrites() {
    var partitionThreads = new SimulatedProcess(deployment.simulator, "partition-threads");
    deployment.partitionSchedulerFactory = _ -> partitionThreads.createScheduler();
    partitionThreads.pause();

    deployment.startNode("a-1");
    deployment.simulator.runFor(Duration.ofSeconds(8));

    assertThat(deployment.getCore("a-1").isReady()).isFalse();
    for (int index = 0; index < MISSED_KEY_COUNT; index++) {
      Failure failure = deployment.awaitResult(deployment.submitWrite("a-2", "key" + index));
      assertThat(failure).isNull();
    }

    partitionThreads.resume();
    deployment.waitUntilReady();

    assertThat(countLeaders("a-1")).isEqualTo(PARTITION_COUNT / 3);
  }

  @Test
  void nodeOfLoadedSiteGetsNoPartitionDuringItsWarmUp() {
    startReadLoad();
    deployment.startNode("a-1");
    deployment.getCore("a-1").setWarmingUp(true);

    deployment.simulator.runFor(Duration.ofSeconds(20));
    assertThat(countLeaders("a-1")).isZero();

    deployment.getCore("a-1").setWarmingUp(false);
    deployment.simulator.runUntil(() -> countLeaders("a-1") > 0, Duration.ofSeconds(20));
  }

  @Test
  void nodeOfIdleSiteGetsItsPartitionsDuringItsWarmUp() {
    deployment.startNode("a-1");
    deployment.getCore("a-1").setWarmingUp(true);

    deployment.simulator.runFor(Duration.ofSeconds(5));

    assertThat(countLeaders("a-1")).isEqualTo(PARTITION_COUNT / 3);
    assertThat(deployment.getCore("a-1").isReady()).isFalse();
  }

  @Test
  void nextLoadedNodeHandsItsPartitionsOverGradually() {
    startReadLoad();
    deployment.startNode("a-1");
    deployment.waitUntilReady();
    long leaderCount = countLeaders("a-2");

    CompletableFuture<Boolean> handover = deployment.getCore("a-2").handOverLeadership();
    deployment.simulator.runFor(Duration.ofMillis(500));

    assertThat(countLeaders("a-2")).isStrictlyBetween(0L, leaderCount);
    assertThat(deployment.awaitResult(handover)).isTrue();
    assertThat(countLeaders("a-2")).isZero();
  }

  @Test
  void loadedNodeSpreadsItsHandoverOverOneSecond() {
    startReadLoad();
    deployment.startNode("a-1");
    deployment.waitUntilReady();

    List<Long> leaderCounts = sampleLeaderCountsDuringHandover("a-2");

    assertThat(leaderCounts).isSortedAccordingTo(Comparator.reverseOrder()).endsWith(0L);
    assertThat(Set.copyOf(leaderCounts)).hasSizeGreaterThan(3);
  }

  @Test
  void idleNodeHandsItsPartitionsOverAtOnce() {
    deployment.startNode("a-1");
    deployment.waitUntilReady();
    assertThat(countLeaders("a-2")).isPositive();

    assertThat(sampleLeaderCountsDuringHandover("a-2")).containsOnly(0L);
  }

  /** Returns a sample for every 100 ms from 0.1 to 1.2 s after the start of the handover. */
  private List<Long> sampleLeaderCountsDuringHandover(String name) {
    var _ = deployment.getCore(name).handOverLeadership();
    List<Long> leaderCounts = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      deployment.simulator.runFor(Duration.ofMillis(100));
      leaderCounts.add(countLeaders(name));
    }
    return leaderCounts;
  }

  private void startReadLoad() {
    var client = new SimulatedProcess(deployment.simulator, "client");
    client.createScheduler().scheduleRepeatedly(Duration.ofMillis(5), this::submitReads);
    deployment.simulator.runFor(Duration.ofSeconds(2));
  }

  private void submitReads() {
    for (int index = 0; index < MISSED_KEY_COUNT; index++) {
      var _ = deployment.submitOperation("a-2", "key" + index, false, _ -> {});
    }
  }

  private long countKeys(String name) {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToLong(
            partition -> deployment.hosts.get(name).store.openPartition(partition).getKeyCount())
        .sum();
  }

  private long countLeaders(String name) {
    return deployment.getCore(name).getTopology().partitions().stream()
        .filter(partition -> partition.leader() != null && partition.leader().name().equals(name))
        .count();
  }
}
