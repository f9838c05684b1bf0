package io.headwater.raft;

import static io.headwater.raft.SimulatedSite.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.headwater.binary.ByteWriter;
import io.headwater.raft.Message.VoteRequest;
import io.headwater.raft.SimulatedNode.DataDirectory;
import io.headwater.simulation.SimulatedDisk;
import io.headwater.wal.GroupLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Nodes that return with less than they acknowledged. {@link HistoryChecker} finds lost entries.
 */
class DiskRollbackTest {
  private static final Duration LONG_WAIT = Duration.ofSeconds(20);
  private static final String FIRST_SEGMENT = "0000000001.log";

  enum Loss {
    EMPTY,
    OLDER_COPY,
    OLDER_LOG_WITH_CURRENT_STATE,
    TRUNCATED,
    CORRUPT,
    REBOOT_ONLY
  }

  private SimulatedSite site;

  @ParameterizedTest
  @EnumSource
  void formsNoMajorityWithLaggingReplica(Loss loss) {
    startWithLossOnOnlyCurrentFollower(loss);

    site.simulator.runFor(LONG_WAIT);
    assertNull(site.findLeader(0));
    assertEquals(RaftGroup.READ_FAILED, site.read(site.getNode(1), 0));

    site.getNode(0).process.resume();
    site.commitEntries(0, 1);
    site.waitUntilConverged();
  }

  @Test
  void overrideRestoresAvailabilityWithoutTheMissingNode() {
    startWithLossOnOnlyCurrentFollower(Loss.REBOOT_ONLY);

    var overridden = site.getNode(1).host.overrideRecovery();

    assertEquals(1, site.waitForLeader(0).nodeId);
    assertEquals(List.of(0), overridden.join());
    site.commitEntries(0, 1);
  }

  /** Node 0 alone has the entries of several terms, and returns after others replaced them. */
  @ParameterizedTest
  @CsvSource({"false, 2", "false, 100", "true, 2", "true, 100"})
  void replicaThatMissedAnOverrideNeitherErasesNorHidesLaterEntries(
      boolean compacting, int laterEntryCount) {
    site =
        SimulatedSite.startSite(
            1, compacting ? SimulatedSite.TINY_CONFIG : RaftConfig.DEFAULT, 3, 1);
    HistoryChecker checker = site.checkers.getFirst();
    SimulatedNode absentNode = site.getNode(0);
    SimulatedNode restoredNode = site.getNode(1);
    int sharedIndex = (int) checker.getLastIndex();
    DataDirectory olderCopy = restoredNode.copyData();
    site.getNode(2).kill();
    for (int termCount = 0; termCount < 4; termCount++) {
      List.of(absentNode, restoredNode).forEach(SimulatedNode::kill);
      List.of(absentNode, restoredNode).forEach(SimulatedNode::start);
      site.commitEntries(0, 20);
    }
    site.simulator.runFor(LONG_WAIT);
    restoredNode.kill();
    site.simulator.runFor(LONG_WAIT);
    absentNode.process.pause();
    restoredNode.data = olderCopy;
    checker.discardEntriesAfter(sharedIndex);
    List.of(restoredNode, site.getNode(2)).forEach(SimulatedNode::start);
    site.simulator.runFor(LONG_WAIT);
    var _ = restoredNode.host.overrideRecovery();
    site.commitEntries(0, laterEntryCount);

    absentNode.process.resume();

    List<HashingMachine.State> readStates = new ArrayList<>();
    for (int readCount = 0; readCount < 5000; readCount++) {
      absentNode
          .groups
          .getFirst()
          .requestReadIndex(
              readIndex -> {
                var state = absentNode.machines.getFirst().getState();
                if (readIndex != RaftGroup.READ_FAILED && state.position().index() >= readIndex) {
                  readStates.add(state);
                }
              });
      site.simulator.runFor(Duration.ofMillis(1));
    }
    site.waitUntilConverged();
    assertFalse(readStates.isEmpty());
    for (HashingMachine.State state : readStates) {
      assertTrue(state.position().index() <= checker.getLastIndex(), "read at " + state);
      checker.checkState(state.position(), state.hash());
    }
  }

  @Test
  void overrideLeavesRecoveryToALiveLeader() {
    site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    site.commitEntries(0, 5);
    SimulatedNode node = site.getNode(1);
    node.losePower();
    site.messageFilter = (sender, _, _) -> sender != 1;
    node.start();
    site.simulator.runFor(LONG_WAIT);

    var overridden = node.host.overrideRecovery();
    site.simulator.runFor(LONG_WAIT);

    assertEquals(List.of(), overridden.join());
    assertTrue(node.groups.getFirst().getStatus().recovering());
  }

  @Test
  void killedProcessVotesAtOnceAfterRestart() {
    site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    site.commitEntries(0, 5);
    site.nodes.forEach(SimulatedNode::kill);
    site.getNode(1).start();
    site.getNode(2).start();

    site.commitEntries(0, 1);
    assertTrue(site.read(site.getNode(2), 0) > 6);
  }

  @Test
  void wholeSiteRecoversFromPowerLossOnceAllNodesAreBack() {
    site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 5, 1);
    site.commitEntries(0, 5);
    site.nodes.forEach(SimulatedNode::losePower);
    site.getNode(0).wipeData();
    site.getNode(1).wipeData();
    site.nodes.subList(0, 4).forEach(SimulatedNode::start);
    site.simulator.runFor(LONG_WAIT);
    assertNull(site.findLeader(0));

    site.getNode(4).start();
    site.waitUntilConverged();

    assertTrue(site.read(site.getNode(0), 0) > 6);
  }

  @Test
  void remembersLostMajorityWhenEmptiedNodeRebootsWithOlderCopy() {
    site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    site.commitEntries(0, 5);
    site.waitUntilConverged();
    DataDirectory olderCopy = site.getNode(1).copyData();
    site.getNode(2).kill();
    site.commitEntries(0, 20);
    for (SimulatedNode node : site.nodes.subList(0, 2)) {
      node.kill();
      node.wipeData();
    }
    site.nodes.forEach(SimulatedNode::start);
    site.simulator.runFor(LONG_WAIT);

    site.nodes.forEach(SimulatedNode::losePower);
    site.getNode(1).data = olderCopy;
    site.nodes.forEach(SimulatedNode::start);
    site.simulator.runFor(LONG_WAIT);

    assertNull(site.findLeader(0));
    assertNotNull(site.getNode(2).groups.getFirst().getStatus().findMajorityLoss());
  }

  @Test
  void forgetsLostMajorityAfterOverride() {
    site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    site.commitEntries(0, 5);
    site.waitUntilConverged();
    site.nodes.forEach(SimulatedNode::kill);
    site.nodes.subList(0, 2).forEach(SimulatedNode::wipeData);
    site.nodes.forEach(SimulatedNode::start);
    site.simulator.runFor(LONG_WAIT);
    var _ = site.getNode(2).host.overrideRecovery();
    site.commitEntries(0, 1);
    site.simulator.runFor(LONG_WAIT);

    site.nodes.forEach(SimulatedNode::losePower);
    site.nodes.forEach(SimulatedNode::start);

    site.commitEntries(0, 1);
    assertTrue(site.read(site.getNode(0), 0) > 7);
  }

  @Test
  void singleVoterWithCorruptLogWaitsForOverride() {
    site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 1, 1);
    site.commitEntries(0, 20);
    SimulatedNode node = site.getNode(0);
    var state = node.machines.getFirst().getState();
    node.kill();
    node.data.disk().corruptByte(FIRST_SEGMENT, 1000);
    node.data = new DataDirectory(node.data.disk(), List.of(state));
    node.start();
    site.simulator.runFor(LONG_WAIT);
    assertNull(site.findLeader(0));

    var _ = node.host.overrideRecovery();

    assertEquals(state.position().index() + 1, site.read(node, 0));
  }

  /**
   * Node 4 holds node 1's vote for term 2. Node 1 forgets it and recovers from node 0 in term 1.
   * Node 2's late vote must not complete node 4's majority, or nodes 0, 1 and 3 would commit
   * entries that node 4 overwrites.
   */
  @Test
  void forgottenVoteCannotElectCandidateAfterRecovery() {
    site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 5, 1);
    DataDirectory olderCopy = site.getNode(1).copyData();
    List<byte[]> delayedRequests = new ArrayList<>();
    var voteGranted = new AtomicBoolean();
    site.messageFilter =
        (sender, receiver, batch) -> {
          if (sender == 4 && SimulatedSite.containsMessage(batch, VoteRequest.class::isInstance)) {
            delayedRequests.add(batch);
            return receiver == 1;
          }
          if (SimulatedSite.containsMessage(batch, Message.VoteResponse.class::isInstance)) {
            voteGranted.set(true);
            return true;
          }
          return !voteGranted.get() || (sender != 4 && receiver != 4);
        };
    site.getNode(0).process.pause();
    site.getNode(4).deliverBatch(0, encodeBatch(1, new Message.TimeoutNow(null)));
    site.simulator.runUntil(voteGranted::get, TIMEOUT);
    site.simulator.runFor(Duration.ofMillis(10));
    site.getNode(4).process.pause();
    site.getNode(1).kill();
    site.getNode(1).data = olderCopy;
    site.getNode(1).start();
    site.getNode(0).process.resume();
    site.simulator.runFor(Duration.ofMillis(10));
    site.simulator.runUntil(
        () -> !site.getNode(1).groups.getFirst().getStatus().recovering(), TIMEOUT);
    assertEquals(1, site.getNode(1).groups.getFirst().getStatus().term());

    site.getNode(4).process.resume();
    site.getNode(2).deliverBatch(4, delayedRequests.getFirst());
    site.simulator.runFor(Duration.ofMillis(50));

    assertEquals(RaftGroup.NO_LEADER, site.getNode(4).groups.getFirst().getStatus().leaderNodeId());
  }

  private static byte[] encodeBatch(long term, Message message) {
    var writer = new ByteWriter().writeByte(MessageCodec.FORMAT_VERSION);
    MessageCodec.writeMessage(writer, 0, GroupLog.NO_INCARNATION, term, LogPosition.START, message);
    return writer.toByteArray();
  }

  /** Commits on nodes 0 and 1 only, pauses node 0, and restarts node 1 with {@code loss}. */
  private void startWithLossOnOnlyCurrentFollower(Loss loss) {
    site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    SimulatedNode node = site.getNode(1);
    DataDirectory olderCopy = node.copyData();
    site.getNode(2).kill();
    site.commitEntries(0, 20);
    site.getNode(0).process.pause();
    var state = node.machines.getFirst().getState();
    node.kill();
    SimulatedDisk disk = node.data.disk();
    switch (loss) {
      case EMPTY -> node.wipeData();
      case OLDER_COPY -> node.data = olderCopy;
      case OLDER_LOG_WITH_CURRENT_STATE ->
          node.data = new DataDirectory(olderCopy.disk(), List.of(state));
      case TRUNCATED -> disk.truncateFile(FIRST_SEGMENT, 1000);
      case CORRUPT -> disk.corruptByte(FIRST_SEGMENT, 1000);
      case REBOOT_ONLY -> node.losePower();
    }
    node.start();
    site.getNode(2).start();
  }
}
