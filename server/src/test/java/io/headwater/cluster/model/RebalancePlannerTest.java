package io.headwater.cluster.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.config.Address;
import io.headwater.config.Addresses;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RebalancePlannerTest {
  @ParameterizedTest
  @CsvSource({
    "3, 4, 24, 3, 1",
    "3, 6, 24, 3, 1",
    "3, 6, 24, 3, 3",
    "6, 4, 24, 3, 1",
    "6, 12, 256, 3, 3",
    "40, 41, 256, 5, 1",
    "40, 45, 256, 5, 5",
    "40, 39, 256, 5, 1",
    "40, 80, 256, 5, 4",
    "1, 3, 8, 1, 1"
  })
  void planIsBalancedWithFewMovesAndFewReplicaSets(
      int oldCount, int newCount, int partitionCount, int replicationFactor, int zoneCount) {
    List<Member> members = createMembers(Math.max(oldCount, newCount), zoneCount);
    List<List<Integer>> before =
        createPlacement(members.subList(0, oldCount), partitionCount, replicationFactor);
    members.replaceAll(
        member -> member.nodeId() < newCount ? member : member.withState(Member.State.LEAVING));

    List<List<Integer>> after = RebalancePlanner.computePlan(before, members, null);

    double mean = (double) partitionCount * replicationFactor / newCount;
    // Every replica of a leaving node moves, and so does each one that a node gains.
    double idealMoves =
        Math.max(
            IntStream.range(newCount, oldCount)
                    .mapToLong(nodeId -> countReplicas(before, nodeId))
                    .sum()
                + computeForcedMoves(before, newCount, mean),
            IntStream.range(0, newCount)
                .mapToDouble(nodeId -> Math.max(0, mean - countReplicas(before, nodeId)))
                .sum());
    long setCount = after.stream().map(Set::copyOf).distinct().count();
    System.out.printf(
        "%d to %d nodes, %d zones: moves=%d ideal=%.0f sets=%d replicas=%s%n",
        oldCount,
        newCount,
        zoneCount,
        countMoves(before, after),
        idealMoves,
        setCount,
        IntStream.range(0, newCount)
            .mapToLong(nodeId -> countReplicas(after, nodeId))
            .summaryStatistics());
    assertThat(countMoves(before, after)).isLessThanOrEqualTo((long) Math.ceil(1.1 * idealMoves));
    assertThat(setCount).isLessThanOrEqualTo(newCount);
    for (int nodeId = 0; nodeId < newCount; nodeId++) {
      int leader = nodeId;
      assertThat((double) countReplicas(after, nodeId))
          .isBetween(Math.floor(0.9 * mean), Math.ceil(1.1 * mean));
      assertThat(after.stream().filter(replicas -> replicas.getFirst() == leader).count())
          .isLessThanOrEqualTo(partitionCount / newCount + 2);
    }
    assertThat(after)
        .allSatisfy(
            replicas ->
                assertThat(replicas)
                    .hasSize(replicationFactor)
                    .doesNotHaveDuplicates()
                    .allMatch(nodeId -> nodeId < newCount));
    if (zoneCount >= 3) {
      assertNoZoneHasMajority(after, members);
    }
    assertThat(RebalancePlanner.computePlan(after, members, null)).isEqualTo(after);
  }

  @Test
  void replacementMovesOnlyTheReplicasOfTheReplacedNode() {
    List<Member> members = createMembers(10, 3);
    List<List<Integer>> before = createPlacement(members.subList(0, 9), 54, 3);
    members.set(0, members.getFirst().withState(Member.State.LEAVING));

    List<List<Integer>> after = RebalancePlanner.computePlan(before, members, null);

    assertThat(countMoves(before, after))
        .isEqualTo(countReplicas(before, 0))
        .isEqualTo(countReplicas(after, 9));
  }

  @Test
  void deadZoneKeepsItsReplicas() {
    List<Member> members = createMembers(9, 3);
    List<List<Integer>> before = createPlacement(members, 54, 3);
    members.replaceAll(
        member -> member.zone().equals("z0") ? member.withState(Member.State.DEAD) : member);

    assertNoZoneHasMajority(RebalancePlanner.computePlan(before, members, null), members);
  }

  @Test
  void thirdZoneGetsOneReplicaOfEachPartition() {
    List<Member> members = createMembers(6, 2);
    List<List<Integer>> before = createPlacement(members, 24, 3);
    IntStream.range(6, 9).forEach(nodeId -> members.add(createMember(nodeId, "z2")));

    assertNoZoneHasMajority(RebalancePlanner.computePlan(before, members, null), members);
  }

  private static void assertNoZoneHasMajority(List<List<Integer>> plan, List<Member> members) {
    for (List<Integer> replicas : plan) {
      List<String> zones = replicas.stream().map(nodeId -> members.get(nodeId).zone()).toList();
      assertThat(zones).allMatch(zone -> 2 * Collections.frequency(zones, zone) < zones.size());
    }
  }

  private static List<Member> createMembers(int nodeCount, int zoneCount) {
    return new ArrayList<>(
        IntStream.range(0, nodeCount)
            .mapToObj(nodeId -> createMember(nodeId, "z" + nodeId % zoneCount))
            .toList());
  }

  private static Member createMember(int nodeId, String zone) {
    var address = new Address("node-" + nodeId, 1);
    return new Member(
        nodeId,
        address.host(),
        zone,
        new Addresses(address, address, address, address),
        Member.State.ACTIVE,
        Member.NO_NODE);
  }

  private static List<List<Integer>> createPlacement(
      List<Member> members, int partitionCount, int replicationFactor) {
    return Placement.computeInitial(
            members.stream().map(Member::zone).toList(), partitionCount, replicationFactor)
        .replicas();
  }

  private static long countReplicas(List<List<Integer>> plan, int nodeId) {
    return plan.stream().filter(replicas -> replicas.contains(nodeId)).count();
  }

  /** Returns what nodes need beyond the replicas of leaving nodes that they are able to take. */
  private static double computeForcedMoves(List<List<Integer>> before, int newCount, double mean) {
    return IntStream.range(0, newCount)
        .mapToDouble(
            nodeId ->
                Math.max(
                    0,
                    mean
                        - before.stream()
                            .filter(
                                replicas ->
                                    replicas.contains(nodeId)
                                        || Collections.max(replicas) >= newCount)
                            .count()))
        .sum();
  }

  private static long countMoves(List<List<Integer>> before, List<List<Integer>> after) {
    return IntStream.range(0, before.size())
        .mapToLong(
            partition ->
                after.get(partition).stream()
                    .filter(nodeId -> !before.get(partition).contains(nodeId))
                    .count())
        .sum();
  }
}
