package io.headwater.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.raft.SimulatedNode.DataDirectory;
import io.headwater.simulation.SimulatedHighWaterMark;
import io.headwater.wal.HighWaterMark;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node runs from a copy of its directory on another host, and returns to the outdated original,
 * whose high-water mark is still valid. {@link HistoryChecker} finds lost entries.
 */
class FormerHostTest {
  private static final Duration LONG_WAIT = Duration.ofSeconds(20);

  private SimulatedSite site;
  private SimulatedNode currentNode;
  private SimulatedNode movedNode;
  private SimulatedNode laggingNode;
  private DataDirectory formerData;
  private HighWaterMark formerMark;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outdatedDirectoryFormsNoMajority(boolean compacting) {
    startSite(compacting ? SimulatedSite.TINY_CONFIG : RaftConfig.DEFAULT);
    moveToAnotherHost();
    site.commitEntries(0, 200);
    laggingNode.kill();

    commitAndReturnToFormerHost();
    laggingNode.start();

    assertWaitsForCurrentNode();
  }

  @Test
  void moveStaysRecordedWhenTheNodeIsRemovedAndRejoinsWithItsLog() {
    startSite(RaftConfig.DEFAULT);
    moveToAnotherHost();
    for (List<Integer> voters : List.of(List.of(0, 2), List.of(0, 1, 2))) {
      RaftGroup leader = site.waitForLeader(0).groups.getFirst();
      leader.changeMembership(new Membership(voters, List.of()));
      site.simulator.runFor(LONG_WAIT);
      assertThat(leader.getStatus().membership().voters()).isEqualTo(voters);
    }
    laggingNode.kill();

    commitAndReturnToFormerHost();
    laggingNode.start();

    assertWaitsForCurrentNode();
  }

  @Test
  void moveDuringAPowerLossIsRecorded() {
    startSite(RaftConfig.DEFAULT);
    movedNode.kill();
    List.of(currentNode, laggingNode).forEach(SimulatedNode::losePower);
    List.of(currentNode, laggingNode).forEach(SimulatedNode::start);
    moveToAnotherHost();
    laggingNode.kill();

    commitAndReturnToFormerHost();
    laggingNode.start();

    assertWaitsForCurrentNode();
  }

  @Test
  void outdatedDirectoryConfirmsNoDeposedLeader() {
    startSite(RaftConfig.DEFAULT);
    site.waitForLeader(0).groups.getFirst().transferLeadership(laggingNode.nodeId);
    site.simulator.runFor(LONG_WAIT);
    moveToAnotherHost();
    laggingNode.process.pause();
    site.messageFilter = (_, receiver, _) -> receiver != laggingNode.nodeId;
    site.simulator.runFor(LONG_WAIT);

    commitAndReturnToFormerHost();
    site.simulator.runFor(LONG_WAIT);
    site.messageFilter = (_, _, _) -> true;
    laggingNode.process.resume();

    assertThat(site.read(laggingNode, 0)).isEqualTo(RaftGroup.READ_FAILED);
    assertWaitsForCurrentNode();
  }

  /** The lagging node is down throughout, and the token's holder answers but sends no entry. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outdatedDirectoryWithAUsedStopTokenFormsNoMajority(boolean restarting) {
    startSite(RaftConfig.DEFAULT);
    laggingNode.kill();
    site.commitEntries(0, 1);
    site.simulator.runUntil(movedNode.host.close()::isDone, SimulatedSite.TIMEOUT);
    site.simulator.runFor(LONG_WAIT);
    moveToAnotherHost();

    commitAndReturnToFormerHost();
    site.messageFilter =
        (_, _, batch) -> !SimulatedSite.containsMessage(batch, Message.Append.class::isInstance);
    currentNode.start();
    site.simulator.runFor(LONG_WAIT);
    currentNode.kill();
    site.simulator.runFor(LONG_WAIT);
    site.messageFilter = (_, _, _) -> true;
    if (restarting) {
      movedNode.kill();
      movedNode.start();
    }
    laggingNode.start();

    assertWaitsForCurrentNode();
  }

  @Test
  void overrideAcceptsTheOutdatedDirectory() {
    startSite(RaftConfig.DEFAULT);
    moveToAnotherHost();
    returnToFormerHost();
    site.simulator.runFor(LONG_WAIT);
    assertThat(site.findLeader(0)).isNull();

    var _ = movedNode.host.overrideRecovery();

    site.commitEntries(0, 1);
  }

  private void startSite(RaftConfig config) {
    site = SimulatedSite.startSite(1, config, 3, 1);
    currentNode = site.getNode(0);
    movedNode = site.getNode(1);
    laggingNode = site.getNode(2);
    site.simulator.runFor(LONG_WAIT);
  }

  private void moveToAnotherHost() {
    movedNode.kill();
    formerData = movedNode.copyData();
    formerMark = movedNode.mark;
    movedNode.mark = new SimulatedHighWaterMark();
    movedNode.start();
    site.simulator.runFor(LONG_WAIT);
  }

  private void commitAndReturnToFormerHost() {
    site.commitEntries(0, 20);
    returnToFormerHost();
  }

  private void returnToFormerHost() {
    List.of(currentNode, movedNode).forEach(SimulatedNode::kill);
    movedNode.data = formerData;
    movedNode.mark = formerMark;
    movedNode.start();
  }

  private void assertWaitsForCurrentNode() {
    site.simulator.runFor(LONG_WAIT);
    assertThat(site.findLeader(0)).isNull();
    currentNode.start();
    site.commitEntries(0, 1);
    site.waitUntilConverged();
  }
}
