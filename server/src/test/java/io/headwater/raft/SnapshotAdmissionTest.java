package io.headwater.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SnapshotAdmissionTest {
  private static final Duration HUNG_INSTALL_DURATION = Duration.ofDays(1);

  @Test
  void stalledReceiverDoesNotBlockAnotherFollowerOfItsGroup() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 5, 1);
    stallSnapshot(site.getNode(1), 0);
    site.simulator.runFor(Duration.ofSeconds(2));

    requestSnapshot(site.getNode(2), 0);

    waitUntilUsable(site, site.getNode(2), 0);
  }

  @Test
  void stalledReceiverDoesNotBlockTheSnapshotsOfOtherGroups() {
    int groupCount = 30;
    int lastGroupId = groupCount - 1;
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, groupCount);
    for (int groupId = 0; groupId < groupCount; groupId++) {
      SimulatedNode leader = site.waitForLeader(groupId);
      if (leader.nodeId != 0) {
        leader.groups.get(groupId).transferLeadership(0);
      }
    }
    site.simulator.runFor(Duration.ofSeconds(2));
    assertThat(site.getNode(0).machines).allMatch(machine -> machine.getLeaderTerm() > 0);
    for (int groupId = 0; groupId < lastGroupId; groupId++) {
      stallSnapshot(site.getNode(1), groupId);
    }
    site.simulator.runFor(Duration.ofSeconds(2));

    requestSnapshot(site.getNode(2), lastGroupId);

    waitUntilUsable(site, site.getNode(2), lastGroupId);
  }

  @Test
  void senderHoldsOneLargeChunkPerReceiver() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 4);
    SimulatedNode sender = site.getNode(0);
    SimulatedNode receiver = site.getNode(2);
    sender.machines.forEach(machine -> machine.largeChunks = true);
    for (int groupId : List.of(0, 3)) {
      assertThat(site.findLeader(groupId)).isEqualTo(sender);
      receiver.machines.get(groupId).chunkInstallDuration = Duration.ofSeconds(2);
      requestSnapshot(receiver, groupId);
    }

    site.simulator.runFor(Duration.ofMillis(1900));

    // The first chunk of a transfer is never large.
    assertThat(sender.machines.stream().mapToInt(machine -> machine.readChunkCount).sum())
        .isEqualTo(3);
    waitUntilUsable(site, receiver, 0);
    waitUntilUsable(site, receiver, 3);
  }

  @Test
  void receiverInstallsOnlyTheSnapshotsThatFitIntoItsFreeSpaceTogether() {
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 3, 8);
    SimulatedNode receiver = site.getNode(2);
    for (SimulatedNode node : site.nodes) {
      node.machines.forEach(machine -> machine.snapshotBytes = receiver.host.getFreeBytes() / 5);
    }
    for (int groupId = 0; groupId < 8; groupId++) {
      receiver.machines.get(groupId).chunkInstallDuration = Duration.ofSeconds(1);
      requestSnapshot(receiver, groupId);
    }

    var maxTransferCount = new AtomicLong();
    site.simulator.runUntil(
        () -> {
          long transferCount =
              receiver.machines.stream()
                  .filter(machine -> machine.getInstallCount() > 0 && !machine.isUsable())
                  .count();
          maxTransferCount.accumulateAndGet(transferCount, Math::max);
          return receiver.machines.stream().allMatch(HashingMachine::isUsable);
        },
        SimulatedSite.TIMEOUT);

    assertThat(maxTransferCount).hasValue(2);
  }

  @Test
  void refilledNodeReceivesFromAllLeadersAndEachOpensOneSnapshot() {
    int groupCount = 16;
    var site = SimulatedSite.startSite(1, RaftConfig.DEFAULT, 5, groupCount);
    SimulatedNode receiver = site.getNode(4);
    for (int groupId = 0; groupId < groupCount; groupId++) {
      SimulatedNode leader = site.waitForLeader(groupId);
      if (leader.nodeId != groupId / 4) {
        leader.groups.get(groupId).transferLeadership(groupId / 4);
      }
    }
    site.simulator.runFor(Duration.ofSeconds(2));
    for (int groupId = 0; groupId < groupCount; groupId++) {
      receiver.machines.get(groupId).chunkInstallDuration = Duration.ofSeconds(3);
      requestSnapshot(receiver, groupId);
    }

    site.simulator.runUntil(
        () ->
            receiver.machines.stream().filter(machine -> machine.getInstallCount() > 0).count()
                >= 8,
        Duration.ofMinutes(10));
    assertThat(
            IntStream.range(0, groupCount)
                .filter(groupId -> receiver.machines.get(groupId).getInstallCount() > 0)
                .map(groupId -> groupId / 4)
                .distinct())
        .hasSize(4);

    site.simulator.runUntil(
        () -> receiver.machines.stream().allMatch(HashingMachine::isUsable),
        Duration.ofMinutes(10));
    assertThat(
            site.nodes.stream()
                .flatMap(node -> node.machines.stream())
                .mapToInt(machine -> machine.openedSnapshotCount)
                .sum())
        .isEqualTo(groupCount);
  }

  private static void stallSnapshot(SimulatedNode node, int groupId) {
    node.machines.get(groupId).chunkInstallDuration = HUNG_INSTALL_DURATION;
    requestSnapshot(node, groupId);
  }

  private static void requestSnapshot(SimulatedNode node, int groupId) {
    node.machines.get(groupId).markDamaged();
    node.groups.get(groupId).requestSnapshot();
  }

  private static void waitUntilUsable(SimulatedSite site, SimulatedNode node, int groupId) {
    site.simulator.runUntil(node.machines.get(groupId)::isUsable, SimulatedSite.TIMEOUT);
  }
}
