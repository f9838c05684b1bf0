package io.headwater.raft;

import static io.headwater.raft.SimulatedSite.TIMEOUT;
import static io.headwater.raft.SimulatedSite.TINY_CONFIG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.headwater.simulation.SimulatedProcess;
import io.headwater.wal.FlushRotation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Elections, reads, snapshots and membership, in virtual time. */
class RaftGroupTest {
  @Test
  void firstLeadersAreBalancedEvenIfNodesStartApart() {
    var site = new SimulatedSite(1, RaftConfig.DEFAULT, 3, 3, 12);
    for (SimulatedNode node : site.nodes) {
      site.simulator.runFor(Duration.ofSeconds(3));
      node.start();
    }
    site.simulator.runFor(Duration.ofSeconds(1));

    for (int groupId = 0; groupId < 12; groupId++) {
      assertEquals(groupId % 3, site.findLeader(groupId).nodeId);
    }
  }

  @Test
  void singleVoterCommitsReadsAndSurvivesPowerLoss() {
    var site = SimulatedSite.startSite(1, TINY_CONFIG, 1, 1);
    site.commitEntries(0, 300);
    site.getNode(0).losePower();
    site.getNode(0).start();
    site.commitEntries(0, 1);

    assertEquals(303, site.read(site.getNode(0), 0));
  }

  @Test
  void electsLeaderWithinOneAndAHalfSecondsOfPowerLossInMostRuns() {
    int lateCount = 0;
    for (long seed = 0; seed < 200; seed++) {
      var site = SimulatedSite.startSite(seed, RaftConfig.DEFAULT, 3, 1);
      site.getNode(0).losePower();
      if (!site.simulator.tryRunUntil(() -> site.findLeader(0) != null, Duration.ofMillis(1500))) {
        lateCount++;
      }
    }
    assertTrue(lateCount <= 2, "lateCount=" + lateCount);
  }

  @Test
  void electsLeaderBeforeTheElectionTimeoutAfterKill() {
    for (long seed = 0; seed < 200; seed++) {
      var site = SimulatedSite.startSite(seed, RaftConfig.DEFAULT, seed % 2 == 0 ? 3 : 5, 1);
      site.commitEntries(0, 1);
      site.getNode(0).kill();
      assertTrue(
          site.simulator.tryRunUntil(() -> site.findLeader(0) != null, Duration.ofMillis(400)),
          "seed=" + seed);
    }
  }

  @Test
  void closedConnectionToOneFollowerDoesNotChangeTheTerm() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    site.commitEntries(0, 1);
    site.network.block("node0", "node1");
    site.getNode(1).reportClosedConnection(0);
    site.simulator.runFor(Duration.ofMillis(500));
    site.network.healAll();
    site.waitUntilConverged();

    assertEquals(1, site.getNode(0).machines.getFirst().getLeaderTerm());
  }

  @Test
  void pausedOrIsolatedFollowerDoesNotChangeTheTerm() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    site.getNode(1).process.pause();
    site.network.block("node0", "node2");
    site.simulator.runFor(Duration.ofMillis(1500));
    site.getNode(1).process.resume();
    site.simulator.runFor(Duration.ofSeconds(10));
    site.network.healAll();
    site.waitUntilConverged();

    assertEquals(1, site.getNode(0).machines.getFirst().getLeaderTerm());
  }

  @Test
  void pauseOfAllNodesCausesNoElection() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    site.nodes.forEach(node -> node.process.pause());
    site.simulator.runFor(Duration.ofSeconds(10));
    site.nodes.forEach(node -> node.process.resume());
    site.simulator.runFor(Duration.ofSeconds(5));

    assertEquals(1, site.getNode(0).machines.getFirst().getLeaderTerm());
  }

  @Test
  void deposedLeaderAndItsFollowerConfirmNoRead() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 5, 1);
    site.network.partition(List.of("node0", "node1"), List.of("node2", "node3", "node4"));
    site.simulator.runUntil(() -> site.findLeader(0).nodeId > 1, TIMEOUT);
    assertEquals(1, site.getNode(0).machines.getFirst().getLeaderTerm());

    AtomicLong leaderRead = site.startRead(site.getNode(0), 0);

    assertEquals(RaftGroup.READ_FAILED, site.read(site.getNode(1), 0));
    site.simulator.runUntil(() -> leaderRead.get() == RaftGroup.READ_FAILED, TIMEOUT);
    assertEquals(0, site.getNode(0).machines.getFirst().getLeaderTerm());
  }

  @Test
  void noReadWaitsForATickDuringAHandover() {
    for (int delayMicros = 0; delayMicros < 10_000; delayMicros += 100) {
      var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
      site.commitEntries(0, 1);
      RaftGroup formerLeader = site.getNode(0).groups.getFirst();
      var leaderRead = new AtomicLong();

      formerLeader.transferLeadership(1);
      site.simulator.runFor(Duration.ofNanos(1000L * delayMicros));
      formerLeader.requestLeaderReadIndex(leaderRead::set);
      AtomicLong followerRead = site.startRead(site.getNode(2), 0);

      assertTrue(
          site.simulator.tryRunUntil(
              () -> leaderRead.get() != 0 && followerRead.get() > 0, Ticks.PERIOD),
          "delayMicros=" + delayMicros);
    }
  }

  @Test
  void appliesTheBacklogOfAnInstallationInSmallBatches() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    HashingMachine machine = site.getNode(2).machines.getFirst();
    machine.chunkInstallDuration = Duration.ofSeconds(2);
    machine.markDamaged();
    site.getNode(2).groups.getFirst().requestSnapshot();
    site.simulator.runFor(Duration.ofSeconds(1));
    for (int count = 0; count < 1000; count++) {
      site.propose(site.getNode(0), 0, 1000);
    }
    site.commitEntries(0, 1);

    site.waitUntilConverged();

    assertThat(machine.maxBatchEntryCount).isBetween(2, 33);
  }

  @Test
  void learnerGetsOldEntriesAtTheSnapshotRate() {
    var site = new SimulatedSite(1, RaftConfig.DEFAULT, 4, 3, 1);
    site.nodes.forEach(SimulatedNode::start);
    site.commitEntries(0, 1);
    for (int count = 0; count < 80; count++) {
      site.propose(site.getNode(0), 0, 100_000);
    }
    site.commitEntries(0, 1);
    RaftGroup leader = site.getNode(0).groups.getFirst();
    site.getNode(0).host.setSnapshotRate(1_000_000);

    leader.changeMembership(new Membership(List.of(0, 1, 2, 3), List.of()));

    BooleanSupplier promoted = () -> leader.getStatus().membership().voters().contains(3);
    assertFalse(site.simulator.tryRunUntil(promoted, Duration.ofSeconds(6)), "8 MB at 1 MB/s");
    assertTrue(site.simulator.tryRunUntil(promoted, Duration.ofSeconds(4)));
  }

  @Test
  void learnerReplacesNoVoterBeforeItHasAppliedTheLog() {
    var site = new SimulatedSite(1, RaftConfig.DEFAULT, 2, 1, 1);
    SimulatedNode learner = site.getNode(1);
    learner.machineProcess = new SimulatedProcess(site.simulator, "machine");
    learner.machineProcess.pause();
    site.nodes.forEach(SimulatedNode::start);
    site.commitEntries(0, 5);
    var target = new Membership(List.of(1), List.of());

    site.getNode(0).groups.getFirst().changeMembership(target);

    site.simulator.runFor(Duration.ofSeconds(20));
    assertEquals(List.of(0), learner.groups.getFirst().getStatus().membership().voters());
    learner.machineProcess.resume();
    site.simulator.runUntil(
        () -> learner.groups.getFirst().getStatus().membership().equals(target), TIMEOUT);
  }

  /** Bug 380: such a voter restarts as one that has lost its log. */
  @Test
  void learnerBecomesNoVoterBeforeTheEndOfItsRecoveryIsDurable() {
    var site = new SimulatedSite(1, RaftConfig.DEFAULT, 4, 3, 1);
    site.nodes.forEach(SimulatedNode::start);
    site.commitEntries(0, 5);
    SimulatedNode learner = site.getNode(3);
    site.messageFilter =
        (_, receiverNodeId, batch) -> {
          if (receiverNodeId == learner.nodeId
              && SimulatedSite.containsMessage(
                  batch,
                  message ->
                      message instanceof Message.Append append && append.recoveredId() != 0)) {
            learner.data.disk().setFull(true);
          }
          return true;
        };
    RaftGroup leader = site.getNode(0).groups.getFirst();
    var target = new Membership(List.of(0, 1, 3), List.of());

    leader.changeMembership(target);

    site.simulator.runFor(Duration.ofSeconds(5));
    assertEquals(List.of(0, 1, 2), leader.getStatus().membership().voters());
    site.messageFilter = (_, _, _) -> true;
    learner.data.disk().setFull(false);
    site.simulator.runUntil(() -> leader.getStatus().membership().equals(target), TIMEOUT);
  }

  @Test
  void readsOfAllGroupsShareOneRoundAndWaitForNoSync() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 24);
    site.nodes.forEach(node -> node.data.disk().setSyncFailing(true));
    var probeBatchCount = new AtomicInteger();
    site.messageFilter =
        (_, _, batch) -> {
          probeBatchCount.addAndGet(
              SimulatedSite.containsMessage(batch, Message.ReadProbe.class::isInstance) ? 1 : 0);
          return true;
        };
    AtomicLong[] reads = new AtomicLong[240];
    for (int index = 0; index < reads.length; index++) {
      reads[index] = site.startRead(site.getNode(0), index % 24);
    }
    site.simulator.runUntil(
        () -> List.of(reads).stream().allMatch(read -> read.get() > 0), TIMEOUT);

    assertEquals(2, probeBatchCount.get());
  }

  /**
   * Figure 8 of the Raft paper: the leader of term 2 could still win and overwrite the entries of
   * term 1.
   */
  @Test
  void commitsNoEntryOfEarlierTermByCountingReplicas() {
    var site = SimulatedSite.startSite(1, TINY_CONFIG, 3, 1);
    site.messageFilter = (_, _, batch) -> !containsEntryFromTerm(batch, 1);
    for (int count = 0; count < 20; count++) {
      site.propose(site.getNode(0), 0, 100);
    }
    site.simulator.runFor(Duration.ofMillis(50));
    site.getNode(0).kill();
    RaftGroup observer = site.getNode(1).groups.getFirst();
    site.simulator.runUntil(() -> observer.getStatus().leaderNodeId() > 0, TIMEOUT);
    site.getNode(observer.getStatus().leaderNodeId()).kill();

    site.messageFilter = (_, _, batch) -> !containsEntryFromTerm(batch, 2);
    site.getNode(0).start();
    site.simulator.runFor(Duration.ofSeconds(10));

    assertEquals(0, site.getNode(0).groups.getFirst().getStatus().leaderNodeId());
    assertEquals(1, site.checkers.getFirst().getLastIndex());
  }

  private static boolean containsEntryFromTerm(byte[] batch, long minTerm) {
    return SimulatedSite.containsMessage(
        batch,
        message ->
            message instanceof Message.Append append
                && append.entries().stream().anyMatch(entry -> entry.term() >= minTerm));
  }

  @Test
  void reportsReplayUntilMachineHasCaughtUp() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    SimulatedNode node = site.getNode(2);
    site.commitEntries(0, 2000);
    assertFalse(node.groups.getFirst().getStatus().replaying());
    node.kill();
    node.data =
        new SimulatedNode.DataDirectory(node.data.disk(), List.of(HashingMachine.State.EMPTY));
    node.logReadDelay = Duration.ofSeconds(1);
    node.start();

    site.simulator.runUntil(() -> node.groups.getFirst().getStatus().replaying(), TIMEOUT);
    site.simulator.runUntil(() -> !node.groups.getFirst().getStatus().replaying(), TIMEOUT);

    assertTrue(node.machines.getFirst().getState().position().index() >= 2000);
  }

  @Test
  void transfersLeadership() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    site.getNode(0).groups.getFirst().transferLeadership(2);
    site.simulator.runFor(Duration.ofMillis(100));

    assertEquals(2, site.findLeader(0).nodeId);
  }

  @Test
  void movesGroupOffItsLeader() {
    var site = new SimulatedSite(1, TINY_CONFIG, 6, 3, 1);
    site.nodes.forEach(SimulatedNode::start);
    site.commitEntries(0, 300);
    var target = new Membership(List.of(3, 4, 5), List.of());

    site.findLeader(0).groups.getFirst().changeMembership(target);
    site.simulator.runUntil(
        () -> site.getNode(3).groups.getFirst().getStatus().membership().equals(target), TIMEOUT);
    site.nodes.subList(0, 3).forEach(node -> node.host.removeGroup(0));
    site.commitEntries(0, 10);
    site.waitUntilConverged();

    assertEquals(RaftGroup.READ_FAILED, site.read(site.getNode(0), 0));
    assertTrue(site.findLeader(0).nodeId >= 3);
  }

  @Test
  void flushesAfterARotationOfKeyChanges() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    site.commitEntries(0, 3);
    site.waitUntilConverged();
    SimulatedNode node = site.getNode(0);
    int flushCount = node.machines.getFirst().getFlushCount();

    node.host.setChangeCounter(() -> FlushRotation.CHANGES_PER_ROTATION);
    site.simulator.runFor(Duration.ofSeconds(1));

    assertEquals(flushCount + 1, node.machines.getFirst().getFlushCount());
  }

  @Test
  void restartedReplicaLearnsItsFlushedPositionBeforeItsLogIsFull() {
    var site = SimulatedSite.startSite(1, TINY_CONFIG, 3, 1);
    site.commitEntries(0, 200);
    site.waitUntilConverged();
    SimulatedNode node = site.getNode(2);
    node.kill();

    node.start();
    site.simulator.runFor(Duration.ofMillis(1));

    assertEquals(1, node.machines.getFirst().getFlushCount());
  }

  @Test
  void laggingFollowerGetsEntriesFromDiskOrElseSnapshotDespiteLoss() {
    var site = SimulatedSite.startSite(1, TINY_CONFIG, 3, 1);
    SimulatedNode follower = site.getNode(2);
    follower.kill();
    site.commitEntries(0, 30);
    follower.start();
    site.waitUntilConverged();
    assertEquals(0, follower.machines.getFirst().getInstallCount());

    follower.kill();
    site.commitEntries(0, 500);
    site.lossProbability = 0.1;
    follower.start();
    site.waitUntilConverged();
    assertEquals(1, follower.machines.getFirst().getInstallCount());
    assertTrue(site.getNode(0).data.disk().getUsedBytes() < 2 * TINY_CONFIG.log().maxLogBytes());
    assertTrue(site.getNode(0).machines.getFirst().getFlushCount() < 20);
  }

  @Test
  void damagedLeaderHandsOverAndGetsSnapshot() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    site.commitEntries(0, 5);
    site.getNode(0).machines.getFirst().markDamaged();
    site.getNode(0).groups.getFirst().requestSnapshot();
    site.waitUntilConverged();

    assertNotEquals(0, site.findLeader(0).nodeId);
    assertEquals(1, site.getNode(0).machines.getFirst().getInstallCount());
  }

  @Test
  void replicaWithoutStatePassesOnTheOnlyCompleteLog() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    site.getNode(2).kill();
    site.commitEntries(0, 5);
    site.getNode(0).kill();
    site.getNode(1).machines.getFirst().markDamaged();
    site.getNode(1).groups.getFirst().requestSnapshot();
    assertNull(site.findLeader(0));
    site.getNode(2).start();

    assertEquals(2, site.waitForLeader(0).nodeId);
  }

  @Test
  void reportsFullDiskUntilSpaceReturns() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 1);
    SimulatedNode node = site.getNode(1);
    assertFalse(node.host.isDiskFull());
    node.data.disk().setFull(true);
    site.simulator.runUntil(node.host::isDiskFull, TIMEOUT);
    site.commitEntries(0, 5);
    node.data.disk().setFull(false);

    site.simulator.runUntil(() -> !node.host.isDiskFull(), TIMEOUT);
    site.waitUntilConverged();
  }

  @Test
  void refusesEmptyPayloadAndMembershipWithoutVoters() {
    RaftGroup group =
        SimulatedSite.startSite(1, RaftConfig.DEFAULT, 1, 1).getNode(0).groups.getFirst();

    assertThrows(IllegalArgumentException.class, () -> group.propose(1, new byte[0]));
    assertThrows(
        IllegalArgumentException.class,
        () -> group.changeMembership(new Membership(List.of(), List.of(0))));
  }
}
