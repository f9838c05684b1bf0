package io.headwater.cluster.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  @ParameterizedTest
  @CsvSource({"1,1,1", "3,1,3", "4,1,3", "7,1,5", "6,3,3", "9,3,5", "40,3,5", "43,4,5", "200,5,5"})
  void balancesLeadersAndReplicasAndKeepsEachZoneInTheMinority(
      int nodeCount, int zoneCount, int replicationFactor) {
    List<String> zones = createZones(nodeCount, zoneCount);

    Placement placement = Placement.computeInitial(zones, 1024, replicationFactor);

    List<Integer> leaders = placement.replicas().stream().map(List::getFirst).toList();
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      assertThat(Collections.frequency(leaders, nodeId))
          .isBetween(1024 / nodeCount, Math.ceilDiv(1024, nodeCount));
    }
    assertThat((double) SiteLayout.createInitial(List.of(), placement).getMaxReplicasPerNode())
        .isLessThan(1.1 * 1024 * replicationFactor / nodeCount);
    for (List<Integer> replicas : placement.replicas()) {
      assertThat(replicas).doesNotHaveDuplicates().hasSize(replicationFactor);
      List<String> replicaZones = replicas.stream().map(zones::get).toList();
      if (zoneCount >= 3) {
        assertThat(replicaZones)
            .allMatch(zone -> 2 * Collections.frequency(replicaZones, zone) < replicationFactor);
      }
    }
    assertThat(placement.metadataVoters()).doesNotHaveDuplicates().hasSize(Math.min(5, nodeCount));
  }

  @Test
  void fortyNodesFormEightReplicaSets() {
    Placement placement = Placement.computeInitial(createZones(40, 3), 256, 5);

    assertThat(placement.replicas().stream().map(Set::copyOf).distinct()).hasSize(8);
  }

  @Test
  void preferredLeadersDoNotDependOnZones() {
    Placement first = Placement.computeInitial(createZones(12, 1), 64, 5);
    Placement second = Placement.computeInitial(createZones(12, 4), 64, 3);

    assertThat(first.getPartitions())
        .allMatch(index -> first.getPreferredLeader(index) == second.getPreferredLeader(index));
  }

  private static List<String> createZones(int nodeCount, int zoneCount) {
    return IntStream.range(0, nodeCount).mapToObj(id -> "z" + id * zoneCount / nodeCount).toList();
  }
}
