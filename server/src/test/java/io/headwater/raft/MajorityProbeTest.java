package io.headwater.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The read rounds of a leader under load. */
final class MajorityProbeTest {
  private static final Duration READ_PERIOD = Duration.ofNanos(100_000);
  private static final int READ_COUNT = 2000;
  private static final int MAX_OPEN_READ_COUNT = 50;
  private static final int NO_ENTRIES = Integer.MAX_VALUE;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void probesOnlyAMajorityAndAvoidsFollowersThatHang(int nodeCount) {
    SimulatedSite site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, nodeCount, 1);

    List<SimulatedNode> probedNodes = findProbedNodes(site, NO_ENTRIES);

    assertThat(probedNodes).hasSize(nodeCount / 2);
    probedNodes.forEach(node -> node.process.pause());
    submitReads(site, site.waitForLeader(0), NO_ENTRIES);
  }

  @Test
  void probesItsTwoNeighborsAtTheEntryRateOfASink() {
    SimulatedSite site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 5, 1);

    List<SimulatedNode> probedNodes = findProbedNodes(site, /* readsPerEntry= */ 250);

    int leaderNodeId = site.waitForLeader(0).nodeId;
    assertThat(probedNodes)
        .extracting(node -> node.nodeId)
        .containsExactlyInAnyOrder((leaderNodeId + 1) % 5, (leaderNodeId + 4) % 5);
  }

  @Test
  void probesAllVotersWhileEachBatchHasEntries() {
    SimulatedSite site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 5, 1);

    assertThat(findProbedNodes(site, /* readsPerEntry= */ 10)).hasSize(4);
  }

  private static List<SimulatedNode> findProbedNodes(SimulatedSite site, int readsPerEntry) {
    SimulatedNode leader = site.waitForLeader(0);
    site.waitUntilConverged();
    submitReads(site, leader, readsPerEntry);
    int[] probeCounts = new int[site.nodes.size()];
    site.messageFilter =
        (_, receiverNodeId, batch) -> {
          if (SimulatedSite.containsMessage(batch, Message.ReadProbe.class::isInstance)) {
            probeCounts[receiverNodeId]++;
          }
          return true;
        };
    submitReads(site, leader, readsPerEntry);
    return site.nodes.stream().filter(node -> probeCounts[node.nodeId] > 100).toList();
  }

  /** Checks that each read gets its index within 5 ms. */
  private static void submitReads(SimulatedSite site, SimulatedNode leader, int readsPerEntry) {
    List<AtomicLong> readIndexes = new ArrayList<>();
    for (int index = 0; index < READ_COUNT; index++) {
      readIndexes.add(site.startRead(leader, 0));
      if ((index + 1) % readsPerEntry == 0) {
        site.propose(leader, 0, 100);
      }
      site.simulator.runFor(READ_PERIOD);
      if (index >= MAX_OPEN_READ_COUNT) {
        assertThat(readIndexes.get(index - MAX_OPEN_READ_COUNT)).hasPositiveValue();
      }
    }
  }
}
