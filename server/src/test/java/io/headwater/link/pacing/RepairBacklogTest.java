package io.headwater.link.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairBacklogTest {
  private static final int NODE_COUNT = 5;

  /** Nodes share a link by their weights, and node 0 achieves only half of its share. */
  @Test
  void slowNodeHasLittleLeftWhenTheFirstNodeFinishes() {
    double[] backlogs = new double[NODE_COUNT];
    Arrays.fill(backlogs, 1);
    while (Arrays.stream(backlogs).allMatch(backlog -> backlog > 0)) {
      double[] shares =
          IntStream.range(0, NODE_COUNT)
              .mapToDouble(node -> computeNodeWeight(backlogs, node) * (node == 0 ? 0.5 : 1))
              .toArray();
      double shareSum = Arrays.stream(shares).sum();
      Arrays.setAll(backlogs, node -> backlogs[node] - 0.005 * shares[node] / shareSum);
      if (backlogs[1] > 0.3 && backlogs[1] < 0.5) {
        assertThat(backlogs[0]).isLessThan(1.25 * backlogs[1]);
      }
    }

    assertThat(backlogs[0]).isLessThan(0.01);
  }

  private static double computeNodeWeight(double[] backlogs, int node) {
    var backlog = new RepairBacklog();
    backlog.recordPartition(0, backlogs[node]);
    IntStream.range(0, NODE_COUNT)
        .filter(other -> other != node)
        .forEach(other -> backlog.recordReport(other, backlogs[other], 0));
    var _ = backlog.finishTick(0);
    return backlog.getNodeWeight(1);
  }
}
