package io.headwater.raft;

import static io.headwater.testing.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.wal.DiskAccessException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that start while a segment returns EIO. {@link HistoryChecker} finds lost entries. */
class UnreadableLogTest {
  private static final Duration LONG_WAIT = Duration.ofSeconds(30);

  @Test
  void leadersRefillTheNodeWhichThenCountsTowardAQuorum() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 2);
    site.commitEntries(0, 50);
    SimulatedNode node = site.getNode(2);
    node.kill();
    String fileName = makeSegmentUnreadable(node, 0);

    node.start();

    site.waitUntilConverged();
    site.simulator.runFor(LONG_WAIT);
    assertThat(node.data.disk().listFiles()).doesNotContain(fileName);
    site.getNode(0).kill();
    site.commitEntries(0, 1);
    site.commitEntries(1, 1);
  }

  @Test
  void formsNoMajorityWithALaggingReplica() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    site.getNode(2).kill();
    site.commitEntries(0, 50);
    site.getNode(0).process.pause();
    site.getNode(1).kill();
    makeSegmentUnreadable(site.getNode(1), 0);

    List.of(site.getNode(1), site.getNode(2)).forEach(SimulatedNode::start);

    site.simulator.runFor(LONG_WAIT);
    assertThat(site.findLeader(0)).isNull();
    site.getNode(0).process.resume();
    site.commitEntries(0, 1);
    site.waitUntilConverged();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void transientErrorOnEveryNodeLosesNothing(int nodeCount) {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, nodeCount, 1);
    site.commitEntries(0, 50);
    site.nodes.forEach(SimulatedNode::kill);
    List<String> failures = new ArrayList<>();
    for (SimulatedNode node : site.nodes) {
      makeSegmentUnreadable(node, 0);
      startSupervised(site, node, failures);
    }
    site.simulator.runFor(LONG_WAIT);
    assertThat(site.findLeader(0)).isNull();
    assertThat(failures).isEmpty();

    site.nodes.forEach(node -> node.data.disk().setAccessHook((_, _) -> {}));

    site.simulator.runFor(LONG_WAIT);
    assertThat(failures).hasSize(nodeCount).allMatch(text -> text.contains("readable again"));
    site.commitEntries(0, 1);
    site.waitUntilConverged();
  }

  /** The leader can reach the followers before it notices that it has no majority. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void transientErrorOnMostFollowersOfARunningLeaderNeedsNoOverride(long seed) {
    int nodeCount = seed % 2 == 0 ? 3 : 5;
    var site =
        SimulatedSite.startSite(
            seed, seed % 4 < 2 ? RaftConfig.DEFAULT : SimulatedSite.TINY_CONFIG, nodeCount, 1);
    var random = site.simulator.getRandom();
    site.commitEntries(0, 50);
    SimulatedNode leader = site.findLeader(0);
    List<SimulatedNode> followers =
        site.nodes.stream()
            .filter(node -> node.nodeId != leader.nodeId)
            .limit(random.nextInt(nodeCount / 2 + 1, nodeCount))
            .toList();
    followers.forEach(SimulatedNode::kill);
    for (SimulatedNode node : followers) {
      site.propose(leader, 0, 100);
      site.simulator.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(9))));
      makeAllSegmentsUnreadable(node);
      startSupervised(site, node, new ArrayList<>());
    }
    site.simulator.runFor(LONG_WAIT);

    followers.forEach(node -> node.data.disk().setAccessHook((_, _) -> {}));
    site.simulator.runFor(LONG_WAIT);

    assertThat(site.findLeader(0)).as("leader").isNotNull();
    site.commitEntries(0, 1);
    site.waitUntilConverged();
  }

  /** Without their high-water marks, the restored logs look like older copies. */
  @Test
  void transientErrorAfterARebootOfBothFollowersNeedsNoOverride() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    site.commitEntries(0, 50);
    SimulatedNode leader = site.findLeader(0);
    List<SimulatedNode> followers =
        site.nodes.stream().filter(node -> node.nodeId != leader.nodeId).toList();
    followers.forEach(SimulatedNode::losePower);
    for (SimulatedNode node : followers) {
      makeAllSegmentsUnreadable(node);
      startSupervised(site, node, new ArrayList<>());
    }
    site.simulator.runFor(LONG_WAIT);

    followers.forEach(node -> node.data.disk().setAccessHook((_, _) -> {}));
    site.simulator.runFor(LONG_WAIT);

    assertStillFails(721, "leader", () -> assertThat(site.findLeader(0)).as("leader").isNotNull());
    var _ = leader.host.overrideRecovery();
    site.commitEntries(0, 1);
    site.waitUntilConverged();
  }

  @Test
  void startsWithAnUnreadableLogOnAFullDisk() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    site.commitEntries(0, 50);
    SimulatedNode node = site.getNode(2);
    node.kill();
    makeSegmentUnreadable(node, 0);
    node.data.disk().setFull(true);

    node.start();

    site.simulator.runFor(LONG_WAIT);
    node.data.disk().setFull(false);
    site.waitUntilConverged();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void transientErrorOfTheReplacingLogTooLosesNothing(int nodeCount) {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, nodeCount, 1);
    site.commitEntries(0, 50);
    for (int startCount = 0; startCount < 3; startCount++) {
      site.nodes.forEach(SimulatedNode::kill);
      for (SimulatedNode node : site.nodes) {
        makeAllSegmentsUnreadable(node);
        startSupervised(site, node, new ArrayList<>());
      }
      site.simulator.runFor(LONG_WAIT);
      assertThat(site.findLeader(0)).isNull();
    }

    site.nodes.forEach(node -> node.data.disk().setAccessHook((_, _) -> {}));

    site.simulator.runFor(LONG_WAIT);
    site.commitEntries(0, 1);
    site.waitUntilConverged();
  }

  /** Later starts can find any segment unreadable, or the disk full. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void repeatedSuspensionsLoseNothing(long seed) {
    var site = SimulatedSite.startSite(seed, SimulatedSite.TINY_CONFIG, 3, 2);
    var random = site.simulator.getRandom();
    for (int round = 0; round < 3; round++) {
      site.commitEntries(0, 1 + random.nextInt(100));
      site.commitEntries(1, 1 + random.nextInt(100));
      for (int step = 0; step < 4; step++) {
        // A node that has exited is started by its supervisor.
        List<SimulatedNode> nodes = site.nodes.stream().filter(SimulatedNode::isRunning).toList();
        nodes.forEach(SimulatedNode::kill);
        for (SimulatedNode node : nodes) {
          switch (random.nextInt(4)) {
            case 0 -> node.data.disk().setAccessHook((_, _) -> {});
            case 1 -> makeAllSegmentsUnreadable(node);
            default -> makeSegmentUnreadable(node, random.nextInt(100));
          }
          node.data.disk().setFull(random.nextInt(5) == 0);
          startSupervised(site, node, new ArrayList<>());
        }
        site.simulator.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(1, 14))));
      }
      for (SimulatedNode node : site.nodes) {
        node.data.disk().setAccessHook((_, _) -> {});
        node.data.disk().setFull(false);
      }
      site.simulator.runFor(LONG_WAIT);
      site.waitUntilConverged();
    }
  }

  private static void makeAllSegmentsUnreadable(SimulatedNode node) {
    List<String> names =
        node.data.disk().listFiles().stream().filter(name -> name.endsWith(".log")).toList();
    node.data
        .disk()
        .setAccessHook(
            (operation, name) -> {
              if (operation.equals("read") && names.contains(name)) {
                throw new DiskAccessException("cannot read " + name, new IOException(), true);
              }
            });
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 100);
  }

  /** Any set of nodes has a transient error, with crashes before and after it ends. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void transientErrorsAndCrashesLoseNothing(long seed) {
    var site = SimulatedSite.startSite(seed, SimulatedSite.TINY_CONFIG, 3, 2);
    var random = site.simulator.getRandom();
    for (int round = 0; round < 3; round++) {
      site.commitEntries(0, 1 + random.nextInt(100));
      site.commitEntries(1, 1 + random.nextInt(100));
      site.nodes.forEach(SimulatedNode::kill);
      for (SimulatedNode node : site.nodes) {
        if (random.nextBoolean()) {
          makeSegmentUnreadable(node, random.nextInt(100));
        }
        startSupervised(site, node, new ArrayList<>());
      }
      for (int step = 0; step < 6; step++) {
        site.simulator.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(1, 15))));
        SimulatedNode node = site.getNode(random.nextInt(3));
        if (random.nextBoolean()) {
          node.data.disk().setAccessHook((_, _) -> {});
        }
        if (node.isRunning()) {
          node.kill();
          startSupervised(site, node, new ArrayList<>());
        }
      }
      site.nodes.forEach(node -> node.data.disk().setAccessHook((_, _) -> {}));
      site.simulator.runFor(LONG_WAIT);
      site.waitUntilConverged();
    }
  }

  /** Restarts {@code node} after each fatal error, whose message is added to {@code failures}. */
  private static void startSupervised(
      SimulatedSite site, SimulatedNode node, List<String> failures) {
    node.start();
    node.process.setFatalErrorHandler(
        failure -> {
          assertThat(failure).hasMessageContaining("readable again");
          failures.add(failure.getMessage());
          site.simulator.schedule(
              Duration.ofSeconds(2), () -> startSupervised(site, node, failures));
        });
  }

  /** Returns the name of the file, which is the segment at {@code index} modulo their count. */
  private static String makeSegmentUnreadable(SimulatedNode node, int index) {
    List<String> names =
        node.data.disk().listFiles().stream().filter(name -> name.endsWith(".log")).toList();
    String fileName = names.get(index % names.size());
    node.data.disk().setUnreadableFile(fileName);
    return fileName;
  }
}
