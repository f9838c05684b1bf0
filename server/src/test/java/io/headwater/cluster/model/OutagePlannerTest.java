package io.headwater.cluster.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.Member.State;
import io.headwater.config.Address;
import io.headwater.config.Addresses;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites of 40 nodes with 256 partitions of five replicas. */
class OutagePlannerTest {
  private static final int MEMBER_COUNT = 40;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void overlappingDeathsAndReturnsRestoreThePlacement(int zoneCount) {
    SiteLayout initial = createLayout(zoneCount);
    SiteLayout layout = initial;
    var random = new Random(zoneCount);

    for (int round = 0; round < 20; round++) {
      int[] nodeIds = random.ints(0, MEMBER_COUNT).distinct().limit(1 + round % 3).toArray();
      for (int nodeId : nodeIds) {
        layout = runMoves(setState(layout, nodeId, State.DEAD), random.nextInt(512));
      }
      layout = runMoves(layout, Integer.MAX_VALUE);
      for (int nodeId : nodeIds) {
        assertThat(layout.getHostedPartitions(nodeId)).isEmpty();
      }
      for (int nodeId : nodeIds) {
        layout = runMoves(setState(layout, nodeId, State.ACTIVE), random.nextInt(512));
      }
    }
    layout = runMoves(layout, Integer.MAX_VALUE);

    assertThat(computeStopProbability(layout)).isLessThan(0.015);
    assertThat(listSets(layout)).isEqualTo(listSets(initial));
    assertThat(layout.fullPlan()).isNull();
  }

  @Test
  void replacementOfDeadNodeGetsItsFormerReplicas() {
    SiteLayout initial = createLayout(1);
    SiteLayout layout = runMoves(setState(initial, 7, State.DEAD), Integer.MAX_VALUE);

    layout =
        layout.withMembers(
            SiteLayout.appendElement(
                layout.members(), createMember(MEMBER_COUNT, "z0", State.JOINING, 7)));
    layout =
        layout.changeMembers(
            member ->
                member.nodeId() == 7
                    ? member.withState(State.LEAVING)
                    : member.withState(State.ACTIVE));
    layout = runMoves(layout, Integer.MAX_VALUE);

    assertThat(layout.getHostedPartitions(MEMBER_COUNT)).isEqualTo(initial.getHostedPartitions(7));
    assertThat(computeStopProbability(layout)).isEqualTo(computeStopProbability(initial));
  }

  @Test
  void removalOfDeadNodeKeepsItsSubstitutes() {
    SiteLayout layout = runMoves(setState(createLayout(1), 7, State.DEAD), Integer.MAX_VALUE);

    layout = setState(layout, 7, State.LEAVING);

    assertThat(layout.countRemainingMoves()).isZero();
    assertThat(layout.isPlanned(7)).isFalse();
  }

  @Test
  void evacuationSpreadsAZoneOverTheOthers() {
    SiteLayout layout =
        createLayout(3)
            .changeMembers(
                member -> member.zone().equals("z1") ? member.withState(State.EVACUATED) : member);

    SiteLayout moved = runMoves(layout, Integer.MAX_VALUE);

    for (Member member : moved.members()) {
      assertThat(moved.getHostedPartitions(member.nodeId()).size())
          .isBetween(member.isActive() ? 40 : 0, member.isActive() ? 54 : 0);
    }
  }

  /** Returns the share of all sets of three nodes that hold a majority of some partition. */
  private static double computeStopProbability(SiteLayout layout) {
    Set<Set<Integer>> triples = new HashSet<>();
    for (List<Integer> nodeIds : layout.placement().replicas()) {
      for (int first = 0; first < 5; first++) {
        for (int second = 0; second < first; second++) {
          for (int third = 0; third < second; third++) {
            triples.add(Set.of(nodeIds.get(first), nodeIds.get(second), nodeIds.get(third)));
          }
        }
      }
    }
    return triples.size() / (MEMBER_COUNT * (MEMBER_COUNT - 1) * (MEMBER_COUNT - 2) / 6.0);
  }

  /** Gives the first {@code partitionCount} partitions their planned replicas. */
  private static SiteLayout runMoves(SiteLayout layout, int partitionCount) {
    List<List<Integer>> replicas =
        layout.placement().getPartitions().stream()
            .map(
                index ->
                    (index < partitionCount ? layout.plan() : layout.placement().replicas())
                        .get(index))
            .toList();
    var moved =
        new SiteLayout(
            layout.members(),
            List.of(),
            new Placement(replicas, List.of()),
            layout.plan(),
            layout.fullPlan(),
            null,
            List.of(),
            List.of());
    return Json.decodeValue(Json.encodeValue(moved), SiteLayout.class);
  }

  private static List<Set<Integer>> listSets(SiteLayout layout) {
    return layout.placement().replicas().stream().map(Set::copyOf).toList();
  }

  private static SiteLayout setState(SiteLayout layout, int nodeId, State state) {
    return layout.changeMembers(
        member -> member.nodeId() == nodeId ? member.withState(state) : member);
  }

  private static SiteLayout createLayout(int zoneCount) {
    List<Member> members =
        IntStream.range(0, MEMBER_COUNT)
            .mapToObj(
                nodeId ->
                    createMember(nodeId, "z" + nodeId % zoneCount, State.ACTIVE, Member.NO_NODE))
            .toList();
    return SiteLayout.createInitial(
        members, Placement.computeInitial(members.stream().map(Member::zone).toList(), 256, 5));
  }

  private static Member createMember(int nodeId, String zone, State state, int replacedNodeId) {
    var address = new Address("node-" + nodeId, 1);
    return new Member(
        nodeId,
        address.host(),
        zone,
        new Addresses(address, address, address, address),
        state,
        replacedNodeId);
  }
}
