package io.headwater.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.headwater.transport.LoopbackAddresses;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftOverSocketsTest {
  private static final Membership MEMBERSHIP = new Membership(List.of(0, 1, 2), List.of());

  @TempDir Path directory;
  private final List<String> addresses =
      Stream.generate(LoopbackAddresses::findFreeAddress).limit(3).toList();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final List<SocketNode> nodes = new ArrayList<>();
  private final List<CountingMachine> machines = new ArrayList<>();
  private final List<RaftGroup> groups = new ArrayList<>();

  @Test
  void replicatesEntryLargerThanSegmentAndReplaysItAfterRestart() {
    int payloadBytes = Integer.getInteger("raft.payloadMebibytes", 20) << 20;
    startNodes(3);
    waitUntil(() -> machines.getFirst().getLeaderTerm() > 0);
    waitUntil(() -> groups.stream().noneMatch(group -> group.getStatus().recovering()));
    groups.getFirst().propose(machines.getFirst().getLeaderTerm(), new byte[payloadBytes]);
    groups.getFirst().propose(machines.getFirst().getLeaderTerm(), new byte[1]);
    waitUntil(
        () -> machines.stream().allMatch(machine -> machine.getPayloadBytes() == payloadBytes + 1));

    stopNodes();
    startNodes(2);

    waitUntil(
        () -> machines.stream().allMatch(machine -> machine.getPayloadBytes() == payloadBytes + 1));
    assertFalse(groups.getFirst().getStatus().recovering());
  }

  private void startNodes(int nodeCount) {
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      var node = new SocketNode(nodeId, addresses, directory, RaftConfig.DEFAULT, failures::add);
      var machine = new CountingMachine(_ -> {});
      nodes.add(node);
      machines.add(machine);
      groups.add(
          node.host.startGroup(0, MEMBERSHIP, LogPosition.START, machine, node.machineScheduler));
    }
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(SocketNode::close);
    nodes.clear();
    machines.clear();
    groups.clear();
    assertEquals(List.of(), failures);
  }

  private void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    while (!condition.getAsBoolean()) {
      assertEquals(List.of(), failures);
      assertTrue(System.nanoTime() < deadlineNanos, "condition is still false after 60 s");
      LockSupport.parkNanos(1_000_000);
    }
  }
}
