package io.headwater.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The read rounds of a leader under load. */
final class MajorityProbeTest {
  private static final Duration READ_PERIOD = Duration.ofNanos(100_000);
  private static final int READ_COUNT = 2000;
  private static final int MAX_OPEN_READ_COUNT = 50;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void probesOnlyAMajorityAndAvoidsFollowersThatHang(int nodeCount) {
    SimulatedSite site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, nodeCount, 1);
    SimulatedNode leader = site.waitForLeader(0);
    site.waitUntilConverged();
    submitReads(site, leader);
    int[] probeCounts = new int[nodeCount];
    site.messageFilter =
        (_, receiverNodeId, batch) -> {
          if (SimulatedSite.containsMessage(batch, Message.ReadProbe.class::isInstance)) {
            probeCounts[receiverNodeId]++;
          }
          return true;
        };

    submitReads(site, leader);

    List<SimulatedNode> probedNodes =
        site.nodes.stream().filter(node -> probeCounts[node.nodeId] > 100).toList();
    assertThat(probedNodes).hasSize(nodeCount / 2);
    probedNodes.forEach(node -> node.process.pause());
    submitReads(site, leader);
  }

  /** Checks that each read gets its index within 5 ms. */
  private static void submitReads(SimulatedSite site, SimulatedNode leader) {
    List<AtomicLong> readIndexes = new ArrayList<>();
    for (int index = 0; index < READ_COUNT; index++) {
      readIndexes.add(site.startRead(leader, 0));
      site.simulator.runFor(READ_PERIOD);
      if (index >= MAX_OPEN_READ_COUNT) {
        assertThat(readIndexes.get(index - MAX_OPEN_READ_COUNT)).hasPositiveValue();
      }
    }
  }
}
