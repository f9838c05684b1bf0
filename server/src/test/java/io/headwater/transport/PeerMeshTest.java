package io.headwater.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.runtime.Scheduler;
import io.headwater.simulation.SimulatedNetwork;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.Simulator;
import io.headwater.transport.PeerNetwork.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerMeshTest {
  private static final Duration ONE_SECOND = Duration.ofSeconds(1);

  private Simulator simulator = new Simulator(1);
  private SimulatedNetwork network = new SimulatedNetwork(simulator);
  private final List<Integer> receivedNumbers = new ArrayList<>();

  private record Node(SimulatedProcess process, Scheduler scheduler, PeerMesh mesh) {
    void sendNumber(int nodeId, int number) {
      mesh.send(nodeId, Channel.RAFT, new ByteWriter().writeInt(number).toByteArray());
    }
  }

  private Node startNode(String siteName, int nodeId) {
    var process = new SimulatedProcess(simulator, "host" + nodeId);
    Scheduler scheduler = process.createScheduler();
    var mesh = new PeerMesh(siteName, nodeId, network.attach(process), scheduler);
    mesh.setNodeAddress(0, "host0:1");
    mesh.setNodeAddress(1, "host1:1");
    mesh.setReceiver(
        Channel.RAFT, (_, message) -> receivedNumbers.add(new ByteReader(message).readInt()));
    mesh.listen("host" + nodeId + ":1");
    return new Node(process, scheduler, mesh);
  }

  @Test
  void deliversInOrderToRemoteAndLocalNode() {
    Node sender = startNode("a", 0);
    startNode("a", 1);
    IntStream.range(0, 50).forEach(number -> sender.sendNumber(1, number));
    simulator.runFor(ONE_SECOND);
    IntStream.range(50, 100).forEach(number -> sender.sendNumber(0, number));
    simulator.runFor(ONE_SECOND);
    assertThat(receivedNumbers).isEqualTo(IntStream.range(0, 100).boxed().toList());
  }

  @Test
  void directSendDoesNotOvertakeSubmittedMessage() {
    Node sender = startNode("a", 0);
    startNode("a", 1);
    sender.scheduler.execute(() -> sender.sendNumber(1, 2));
    sender.sendNumber(1, 1);
    simulator.runFor(ONE_SECOND);
    assertThat(receivedNumbers).containsExactly(1, 2);
  }

  @Test
  void refusesOtherSiteWrongNodeIdAndUnknownSender() {
    Node receiver = startNode("a", 1);
    startNode("b", 0).sendNumber(1, 1);
    Node unknown = startNode("a", 2);
    unknown.sendNumber(1, 2);
    simulator.runFor(ONE_SECOND);
    receiver.mesh.setNodeAddress(2, "host2:1");
    unknown.mesh.setNodeAddress(5, "host1:1");
    unknown.sendNumber(5, 3);
    simulator.runFor(ONE_SECOND);
    unknown.sendNumber(1, 4);
    simulator.runFor(ONE_SECOND);
    receiver.mesh.removeNode(2);
    simulator.runFor(ONE_SECOND);
    unknown.sendNumber(1, 5);
    simulator.runFor(ONE_SECOND);
    assertThat(receivedNumbers).containsExactly(4);
  }

  @Test
  void malformedMessageClosesOnlyTheConnection() {
    Node sender = startNode("a", 0);
    startNode("a", 1);
    sender.mesh.send(1, Channel.RAFT, new byte[1]);
    simulator.runFor(ONE_SECOND);
    sender.sendNumber(1, 7);
    simulator.runFor(ONE_SECOND);
    assertThat(receivedNumbers).containsExactly(7);
  }

  @Test
  void fullBulkQueueDropsMessagesButPassesOversizedMessageAndRaft() {
    Node sender = startNode("a", 0);
    List<Integer> receivedSizes = new ArrayList<>();
    startNode("a", 1)
        .mesh
        .setReceiver(Channel.SNAPSHOT, (_, message) -> receivedSizes.add(message.length));
    int oversizedBytes = (int) PeerMesh.MAX_QUEUED_BYTES + (8 << 20);
    sender.mesh.send(1, Channel.SNAPSHOT, new byte[oversizedBytes]);
    sender.mesh.send(1, Channel.SNAPSHOT, new byte[1]);
    sender.sendNumber(1, 7);
    simulator.runFor(ONE_SECOND);
    assertThat(receivedSizes).containsExactly(oversizedBytes);
    assertThat(receivedNumbers).containsExactly(7);
  }

  @Test
  void neverReordersAndRecoversAfterRandomFaults() {
    for (long seed = 0; seed < 100; seed++) {
      runWithFaults(seed);
      assertThat(receivedNumbers).as("seed=%d", seed).isSorted().doesNotHaveDuplicates();
    }
  }

  @Test
  void sameSeedGivesSameTrace() {
    assertThat(runWithFaults(5)).isEqualTo(runWithFaults(5)).isNotEqualTo(runWithFaults(6));
  }

  private long runWithFaults(long seed) {
    simulator = new Simulator(seed);
    network = new SimulatedNetwork(simulator);
    network.setDefaultLatency(Duration.ofMillis(1), Duration.ofMillis(20));
    receivedNumbers.clear();
    Node sender = startNode("a", 0);
    Node receiver = startNode("a", 1);
    int[] nextNumber = {0};
    sender.scheduler.scheduleRepeatedly(
        Duration.ofMillis(20), () -> sender.sendNumber(1, nextNumber[0]++));
    for (int step = 0; step < 20; step++) {
      switch (simulator.getRandom().nextInt(8)) {
        case 0 -> network.block("host0", "host1");
        case 1 -> network.block("host1", "host0");
        case 2 -> network.resetConnections("host0", "host1");
        case 3 -> receiver.process.pause();
        case 4 -> {
          network.powerOff(receiver.process);
          simulator.runFor(ONE_SECOND);
          receiver = startNode("a", 1);
        }
        default -> {
          network.healAll();
          receiver.process.resume();
        }
      }
      simulator.runFor(Duration.ofMillis(simulator.getRandom().nextInt(3000)));
    }
    network.healAll();
    receiver.process.resume();
    int firstAfterHeal = nextNumber[0];
    simulator.runUntil(
        () -> !receivedNumbers.isEmpty() && receivedNumbers.getLast() >= firstAfterHeal,
        Duration.ofSeconds(4));
    return simulator.getTraceHash();
  }
}
