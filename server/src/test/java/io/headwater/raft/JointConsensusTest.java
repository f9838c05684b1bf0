package io.headwater.raft;

import static io.headwater.raft.SimulatedSite.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unless a test says otherwise, node 3 replaces node 0, which leads the voters 0, 1 and 2. */
class JointConsensusTest {
  private static final Duration LONG_WAIT = Duration.ofSeconds(20);
  private static final Membership TARGET = new Membership(List.of(1, 2, 3), List.of());

  private final SimulatedSite site = new SimulatedSite(1, RaftConfig.DEFAULT, 5, 3, 1);

  @Test
  void groupSurvivesTheLossOfTheOldAndTheNewVoter() {
    enterJointMembership();

    killNodes(0, 3);

    site.commitEntries(0, 1);
    assertThat(site.read(site.getNode(1), 0)).isPositive();
    assertThat(site.read(site.getNode(2), 0)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"2, 3, 0", "0, 2, 3", "1, 2, 0"})
  void majorityOfOneListNeitherCommitsNorReadsNorElects(
      int firstKilledId, int secondKilledId, int leaderNodeId) {
    enterJointMembership();
    SimulatedNode leader = site.getNode(leaderNodeId);
    if (leaderNodeId != 0) {
      getGroup(0).transferLeadership(leaderNodeId);
      site.simulator.runUntil(() -> leader.equals(site.findLeader(0)), TIMEOUT);
      // A leader cannot leave the joint membership for a target that omits it.
      getGroup(leaderNodeId).changeMembership(site.initialMembership, true);
      site.simulator.runFor(LONG_WAIT);
    }
    assertThat(getGroup(leaderNodeId).getStatus().membership().joint()).isNotNull();
    long lastIndex = site.checkers.getFirst().getLastIndex();

    killNodes(firstKilledId, secondKilledId);
    site.propose(leader, 0, 100);

    assertThat(site.read(leader, 0)).isEqualTo(RaftGroup.READ_FAILED);
    site.simulator.runFor(LONG_WAIT);
    assertThat(site.findLeader(0)).isNull();
    assertThat(site.checkers.getFirst().getLastIndex()).isEqualTo(lastIndex);
  }

  /** The target is the new voters, the old voters, or neither. */
  @ParameterizedTest
  @ValueSource(ints = {3, 0, 4})
  void remainingVotersLeaveTheJointMembership(int thirdVoterId) {
    enterJointMembership();
    killNodes(0, 3);
    Membership target = Memberships.create(List.of(1, 2, thirdVoterId), List.of());

    getGroup(site.waitForLeader(0).nodeId).changeMembership(target);

    site.simulator.runUntil(() -> getGroup(1).getStatus().membership().equals(target), TIMEOUT);
    site.commitEntries(0, 1);
  }

  /** Nodes 1 and 3 could have left the joint membership, and committed entries alone. */
  @Test
  void lossOfAMajorityOfOneListNeedsAnOverride() {
    enterJointMembership();
    killNodes(0, 1, 2, 3);
    List.of(site.getNode(1), site.getNode(3)).forEach(SimulatedNode::wipeData);

    site.nodes.subList(0, 4).forEach(SimulatedNode::start);

    site.simulator.runFor(LONG_WAIT);
    assertThat(site.findLeader(0)).isNull();
    assertThat(getGroup(2).getStatus().findMajorityLoss()).isNotNull();
  }

  /** Nodes 1 and 2 recover node 0 without a third voter, which would invalidate no token. */
  @Test
  void voterStoresNoStopTokenIfItsHoldersFormAQuorum() {
    enterJointMembership();
    killNodes(3);
    SimulatedNode stopped = site.getNode(0);
    site.simulator.runUntil(stopped.host.close()::isDone, TIMEOUT);
    stopped.losePower();
    site.messageFilter =
        (_, _, batch) -> {
          assertThat(SimulatedSite.containsMessage(batch, Message.TokenRequest.class::isInstance))
              .as("token request")
              .isFalse();
          return true;
        };

    stopped.start();

    site.simulator.runUntil(() -> !getGroup(0).getStatus().recovering(), TIMEOUT);
  }

  @Test
  void twoVotersAreAddedWithoutAMembershipOfFour() {
    startSite(/* clusterVersion= */ 2);
    var target = new Membership(List.of(0, 1, 2, 3, 4), List.of());

    getGroup(0).changeMembership(target);

    site.simulator.runUntil(
        () -> {
          assertThat(getGroup(0).getStatus().membership().voters().size()).isNotEqualTo(4);
          return getGroup(0).getStatus().membership().equals(target);
        },
        TIMEOUT);
  }

  @Test
  void writesNoJointMembershipAtClusterVersionOne() {
    startSite(/* clusterVersion= */ 1);

    getGroup(0).changeMembership(TARGET, true);

    site.simulator.runFor(LONG_WAIT);
    assertThat(getGroup(0).getStatus().membership())
        .isEqualTo(new Membership(List.of(0, 1, 2, 3), List.of()));
  }

  private void startSite(int clusterVersion) {
    site.clusterVersion = clusterVersion;
    site.nodes.forEach(SimulatedNode::start);
    site.commitEntries(0, 5);
    assertThat(site.findLeader(0).nodeId).isZero();
  }

  /** The group stays in the joint membership, because node 0 waits for a transfer. */
  private void enterJointMembership() {
    startSite(/* clusterVersion= */ 2);
    getGroup(0).changeMembership(TARGET, true);
    site.simulator.runFor(LONG_WAIT);
    assertThat(getGroup(3).getStatus().membership().joint())
        .isEqualTo(new Membership.Joint(List.of(0, 1, 2), TARGET.voters()));
  }

  private void killNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      site.getNode(nodeId).kill();
    }
  }

  private RaftGroup getGroup(int nodeId) {
    return site.getNode(nodeId).groups.getFirst();
  }
}
