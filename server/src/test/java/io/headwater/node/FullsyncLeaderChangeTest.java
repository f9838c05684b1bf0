package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Topology;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.replication.LeaderView;
import io.headwater.replication.ReplicatedPartition;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.simulation.SimulatedBottleneck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A fullsync of one partition between two sites of three nodes, in virtual time. */
class FullsyncLeaderChangeTest {
  private static final int NODE_COUNT = 3;
  private static final int KEY_COUNT = 8_000;
  private static final int VALUE_BYTES = 400;
  private static final int TRANSFER_COUNT = 6;
  private static final int LINK_BYTES_PER_SECOND = 100_000;

  /** One key of each slot group. */
  private static final Collection<Key> GROUP_KEYS =
      IntStream.range(0, KEY_COUNT)
          .mapToObj(index -> new Key(("key:" + index).getBytes(UTF_8)))
          .collect(Collectors.toMap(Key::getSlotGroup, key -> key, (first, _) -> first))
          .values();

  private final CoreDeployment deployment =
      new CoreDeployment(1, List.of("a", "b"), NODE_COUNT, 1, "queue_max_bytes = \"16KiB\"\n");
  private final SimulatedBottleneck link =
      new SimulatedBottleneck(deployment.simulator, LINK_BYTES_PER_SECOND);

  @ParameterizedTest
  @CsvSource({"a, 1.5", "b, 2"})
  void leaderChangesKeepTheRepairedKeys(String site, double maxSecondsPerChange) {
    writeKeysInACut();
    long initialBytes = link.getTransferredBytes();

    for (int count = 0; count < TRANSFER_COUNT; count++) {
      deployment.simulator.runFor(Duration.ofSeconds(4));
      assertThat(deployment.getStatus("a-1").sinks().getFirst().progress().state())
          .isEqualTo(State.FULLSYNC);
      transferLeadership(site);
    }
    deployment.waitUntilStreaming("a-1");

    // Only packets in flight are sent again. Resending the repaired keys wastes 3.6 s per change.
    double excessBytes = link.getTransferredBytes() - initialBytes - KEY_COUNT * VALUE_BYTES;
    assertThat(excessBytes / LINK_BYTES_PER_SECOND / TRANSFER_COUNT)
        .isBetween(0.0, maxSecondsPerChange);
  }

  /** A new comparison of the completed ranges would find no difference, so bytes do not show it. */
  @Test
  void newSourceLeaderStartsWithTheRangesThatTheSinkHasCompleted() {
    writeKeysInACut();
    deployment.simulator.runFor(Duration.ofSeconds(20));
    double completedFraction = deployment.getStatus("b-1").upstream().fullsyncProgress();
    assertThat(completedFraction).isBetween(0.3, 0.9);

    transferLeadership("a");

    ReplicatedPartition leader = deployment.getCore(findLeader("a").name()).findPartition(0);
    deployment.simulator.runUntil(() -> countGroupsWithoutGap(leader) > 0, CoreDeployment.TIMEOUT);
    assertThat((double) countGroupsWithoutGap(leader) / Key.SLOT_GROUP_COUNT)
        .isGreaterThanOrEqualTo(completedFraction - 0.1);
  }

  private static long countGroupsWithoutGap(ReplicatedPartition leader) {
    LeaderView view = leader.findLeaderView();
    return view == null ? 0 : GROUP_KEYS.stream().filter(key -> !view.hasGap("b", key)).count();
  }

  private void writeKeysInACut() {
    for (String source : deployment.configs.getNodeNames("a")) {
      for (String sink : deployment.configs.getNodeNames("b")) {
        deployment.network.setLatency(source, sink, Duration.ofMillis(75), Duration.ZERO);
        deployment.network.setBottleneck(source, sink, link);
      }
    }
    deployment.waitUntilStreaming("a-1");
    deployment.cutSite("a");
    deployment.simulator.runFor(Duration.ofSeconds(4));
    var random = new SplittableRandom(1);
    List<CompletableFuture<Failure>> results = new ArrayList<>();
    for (int index = 0; index < KEY_COUNT; index++) {
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      byte[] record = Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length);
      results.add(deployment.submitRecord("a-1", "key:" + index, record));
    }
    results.forEach(result -> assertThat(deployment.awaitResult(result)).isNull());
    deployment.simulator.runFor(Duration.ofSeconds(2));
    deployment.network.healAll();
  }

  private void transferLeadership(String site) {
    Topology.Node leader = findLeader(site);
    deployment
        .getCore(leader.name())
        .findPartition(0)
        .getReplica()
        .transferLeadership((leader.nodeId() + 1) % NODE_COUNT);
    deployment.simulator.runUntil(
        () -> findLeader(site) != null && findLeader(site).nodeId() != leader.nodeId(),
        CoreDeployment.TIMEOUT);
  }

  private Topology.Node findLeader(String site) {
    return deployment.getCore(site + "-1").getTopology().partitions().getFirst().leader();
  }
}
