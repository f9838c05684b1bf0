package io.headwater.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The time until all groups of a failed node have a new leader, in virtual time. */
class FailoverTest {
  private static final int GROUP_COUNT = 32;
  private static final int SEED_COUNT = 10;
  private static final Duration DELAY_HISTORY = Ticks.PERIOD.multipliedBy(Ticks.DELAY_HISTORY + 1);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void electsLeadersAtOnceAfterAKill(int nodeCount) {
    assertThat(measureMaxFailoverMillis(nodeCount, Duration.ZERO, SimulatedNode::kill))
        .isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void electsLeadersSoonerAfterAPunctualNodeHangs(int nodeCount) {
    assertThat(measureMaxFailoverMillis(nodeCount, DELAY_HISTORY, node -> node.process.pause()))
        .isLessThan(550);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void electsLeadersWithinOneSecondAfterANewNodeHangs(int nodeCount) {
    assertThat(measureMaxFailoverMillis(nodeCount, Duration.ZERO, node -> node.process.pause()))
        .isBetween(700L, 900L);
  }

  /** Node 0 leads, and node 1 follows. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsALeaderThroughALongPauseAfterShortOnes(int delayedNodeId) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      var site = SimulatedSite.startSite(seed, RaftConfig.DEFAULT, 3, 1);
      site.simulator.runFor(DELAY_HISTORY);

      pauseNode(site, delayedNodeId, 280);
      pauseNode(site, 0, 450);
      pauseNode(site, 0, 620);

      assertThat(site.getNode(0).machines.getFirst().getLeaderTerm())
          .as("seed=%d", seed)
          .isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void keepsALeaderThatOneFollowerSuspects(int nodeCount) {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, nodeCount, 1);
    site.simulator.runFor(DELAY_HISTORY);

    site.network.block("node0", "node1");
    site.simulator.runFor(Duration.ofSeconds(5));
    site.network.healAll();
    site.waitUntilConverged();

    assertThat(site.getNode(0).machines.getFirst().getLeaderTerm()).isEqualTo(1);
  }

  private static void pauseNode(SimulatedSite site, int nodeId, long millis) {
    site.getNode(nodeId).process.pause();
    site.simulator.runFor(Duration.ofMillis(millis));
    site.getNode(nodeId).process.resume();
    site.simulator.runFor(Duration.ofSeconds(3));
  }

  /** The last entries reach only some followers, so the first successor may be unable to win. */
  private static long measureMaxFailoverMillis(
      int nodeCount, Duration uptime, Consumer<SimulatedNode> fault) {
    long maxMillis = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      var site = SimulatedSite.startSite(seed, RaftConfig.DEFAULT, nodeCount, GROUP_COUNT);
      site.simulator.runFor(uptime.plusMillis(11 * seed));
      int lastShortLogNodeId = 1 + (int) seed % (nodeCount - 2);
      site.messageFilter = (sender, receiver, _) -> sender != 0 || receiver > lastShortLogNodeId;
      SimulatedNode node = site.getNode(0);
      IntStream.range(0, GROUP_COUNT).forEach(groupId -> site.propose(node, groupId, 100));
      site.simulator.runFor(Duration.ofMillis(5));

      long startNanos = site.simulator.getNanoTime();
      fault.accept(node);
      site.simulator.runUntil(
          () -> IntStream.range(0, GROUP_COUNT).allMatch(id -> site.findLeader(id) != null),
          SimulatedSite.TIMEOUT);
      maxMillis = Math.max(maxMillis, (site.simulator.getNanoTime() - startNanos) / 1_000_000);
    }
    System.out.printf("nodeCount=%d uptime=%s maxMillis=%d%n", nodeCount, uptime, maxMillis);
    return maxMillis;
  }
}
