package io.headwater.link.gateway;

import static io.headwater.transport.ClusterVersionRange.SUPPORTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.link.Packet;
import io.headwater.link.SimulatedSites;
import io.headwater.link.SiteLink;
import io.headwater.link.SiteLink.Traffic;
import io.headwater.link.Statement;
import io.headwater.link.compression.FrameEncoder;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.simulation.Simulator;
import io.headwater.transport.Network;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Routing, failure detection and failover, between a site of 3 nodes and a site of 5. */
class LinkHubTest {
  private static final Duration ONE_SECOND = Duration.ofSeconds(1);

  private record Delivery(String hostName, String remoteSite, Packet packet) {}

  private final SimulatedSites sites = new SimulatedSites(1, 47, 3, 5).startAll();
  private final Simulator simulator = sites.simulator;
  private final List<Delivery> deliveries = new ArrayList<>();
  private final LinkHub hub = sites.getNode("a1").hub();
  private final SiteLink link = hub.getLink("b");

  @BeforeEach
  void recordDeliveries() {
    sites.deliveryListener =
        (host, site, packet) -> deliveries.add(new Delivery(host, site, packet));
  }

  private static Packet createPacket(int partition, long offset) {
    return new Packet(partition, 7, offset, new byte[] {1, 2}, List.of());
  }

  private String getGateway() {
    return hub.getStatistics("b").gatewayAddress();
  }

  @Test
  void deliversEveryFieldToThePartitionLeader() {
    var version = new Version(3, 9);
    var key = new Key("player:7".getBytes(StandardCharsets.UTF_8));
    List<Statement> statements =
        List.of(
            new Statement(Statement.Kind.PUT, key, version, null, OptionalInt.empty(), new byte[9]),
            new Statement(
                Statement.Kind.DELTA,
                null,
                version.getNext(),
                new Version(3, 1),
                OptionalInt.of(-5),
                new byte[] {4}));
    List<Delivery> expected = new ArrayList<>();
    for (int partition = 0; partition < 5; partition++) {
      var packet = new Packet(partition, -7, 3, new byte[] {1}, statements);
      link.send(packet, Traffic.STREAM);
      expected.add(new Delivery("b" + partition, "a", packet));
    }
    simulator.runFor(Duration.ofMillis(100));
    assertThat(deliveries).usingRecursiveComparison().ignoringCollectionOrder().isEqualTo(expected);
    assertThat(hub.getStatistics("b").statementsSent()).isEqualTo(10);
    assertThat(sites.getNode("b1").hub().getStatistics("a").statementsReceived()).isEqualTo(10);
    assertThat(hub.getStatistics("b").roundTripMillis()).isBetween(80.0, 85.0);
  }

  @Test
  void dropsAPacketAboveTheFrameLimitAndDeliversTheNext() {
    link.send(
        new Packet(0, 7, 0, new byte[FrameEncoder.MAX_FRAME_BYTES + 1], List.of()), Traffic.STREAM);
    link.send(createPacket(0, 1), Traffic.STREAM);
    simulator.runFor(ONE_SECOND);
    assertThat(deliveries).map(delivery -> delivery.packet().offset()).containsExactly(1L);
  }

  @Test
  void spreadsGatewaysByNodeId() {
    assertThat(sites.getHosts("b"))
        .map(host -> sites.getNode(host).hub().getStatistics("a").gatewayAddress())
        .containsExactly("a0:link", "a1:link", "a2:link", "a0:link", "a1:link");
  }

  @Test
  void deliversPacketWithoutLeaderAtTheGatewayAndForwardsOnlyOnce() {
    sites.leaderOverrides.put("b1", leader -> leader == 0 ? -1 : leader);
    sites.leaderOverrides.put("b2", _ -> 3);
    link.send(createPacket(0, 0), Traffic.STREAM);
    link.send(createPacket(2, 0), Traffic.STREAM);
    link.send(createPacket(4, 0), Traffic.STREAM);
    simulator.runFor(ONE_SECOND);
    assertThat(deliveries)
        .map(delivery -> delivery.packet().partition() + " at " + delivery.hostName())
        .containsExactlyInAnyOrder("0 at b1", "2 at b2", "4 at b4");
  }

  @Test
  void leavesAGatewayThatReachesNoLeaderUntilItDoesAgain() {
    sites.leaderOverrides.put("b1", _ -> -1);
    simulator.runFor(Duration.ofSeconds(4));

    for (int offset = 0; offset < 100; offset++) {
      link.send(createPacket(0, offset), Traffic.STREAM);
      simulator.runFor(Duration.ofMillis(200));
    }

    assertThat(deliveries).map(Delivery::hostName).hasSize(100).containsOnly("b0");
    sites.leaderOverrides.remove("b1");
    simulator.runUntil(() -> getGateway().equals("b1:link"), Duration.ofSeconds(6));
  }

  @Test
  void keepsItsGatewayIfNoneReachesALeader() {
    sites.getHosts("b").forEach(host -> sites.leaderOverrides.put(host, _ -> -1));
    simulator.runFor(Duration.ofSeconds(20));

    assertThat(getGateway()).isEqualTo("b1:link");
  }

  @Test
  void detectsSilentCutAndReconnectsAfterHeal() {
    for (int cutMillis : new int[] {100, 1730, 20_410, 5_000}) {
      long connectionNumber = link.getConnectionNumber();
      sites.network.partition(sites.getHosts("a"), sites.getHosts("b"));
      simulator.runUntil(() -> !link.isConnected(), Duration.ofMillis(2100));
      assertThat(link.getConnectionNumber()).isNotEqualTo(connectionNumber);
      assertThat(link.hasCapacity(0, Traffic.STREAM)).isFalse();
      link.send(createPacket(0, 0), Traffic.STREAM);
      simulator.runFor(Duration.ofMillis(cutMillis));
      sites.network.healAll();
      simulator.runUntil(link::isConnected, Duration.ofMillis(500));
      simulator.runFor(ONE_SECOND);
      assertThat(getGateway()).isEqualTo("b1:link");
    }
    assertThat(deliveries).isEmpty();
  }

  @Test
  void detectsCutOfOnlyTheForwardDirection() {
    sites.getHosts("b").forEach(host -> sites.network.block("a1", host));
    simulator.runUntil(() -> !link.isConnected(), Duration.ofMillis(5500));
  }

  @Test
  void replacesAHungGatewayWithinOneSecond() {
    sites.getNode("b1").process().pause();
    simulator.runUntil(() -> getGateway().equals("b2:link"), ONE_SECOND);
  }

  @Test
  void survivesShortPausesOfTheGatewayOfItsSiteAndItsOwn() {
    for (var pause :
        List.of(
            Map.entry(List.of("b1"), 500),
            Map.entry(sites.getHosts("b"), 1200),
            Map.entry(List.of("a1"), 4000))) {
      long connectionNumber = link.getConnectionNumber();
      pause.getKey().forEach(host -> sites.getNode(host).process().pause());
      simulator.runFor(Duration.ofMillis(pause.getValue()));
      pause.getKey().forEach(host -> sites.getNode(host).process().resume());
      simulator.runFor(ONE_SECOND);
      assertThat(link.getConnectionNumber()).isEqualTo(connectionNumber);
    }
  }

  @Test
  void failsOverAtOnceWhenGatewayProcessesAreKilled() {
    sites.getNode("b1").process().crash();
    sites.getNode("b2").process().crash();
    simulator.runUntil(() -> List.of("b3:link", "b4:link").contains(getGateway()), ONE_SECOND);
  }

  @Test
  void failsOverAfterPowerLossAndReturnsWithoutLosingPackets() {
    sites.network.powerOff(sites.getNode("b1").process());
    simulator.runUntil(() -> getGateway().equals("b2:link"), Duration.ofMillis(2400));
    long connectionNumber = link.getConnectionNumber();
    sites.startNode("b", 1);
    for (int offset = 0; offset < 800; offset++) {
      link.send(createPacket(4, offset), Traffic.STREAM);
      simulator.runFor(Duration.ofMillis(10));
    }
    simulator.runFor(ONE_SECOND);
    assertThat(getGateway()).isEqualTo("b1:link");
    assertThat(link.getConnectionNumber()).isEqualTo(connectionNumber);
    assertThat(deliveries.stream().map(delivery -> delivery.packet.offset()).toList())
        .isEqualTo(LongStream.range(0, 800).boxed().toList());
  }

  @Test
  void staysConnectedDuringPacketOf70MiB() {
    long connectionNumber = link.getConnectionNumber();
    byte[] control = new byte[70 << 20];
    simulator.getRandom().nextBytes(control);
    link.send(new Packet(3, 7, 0, control, List.of()), Traffic.REPAIR);
    simulator.runUntil(() -> !deliveries.isEmpty(), Duration.ofSeconds(20));
    assertThat(Arrays.mismatch(deliveries.getFirst().packet.control(), control)).isNegative();
    assertThat(link.getConnectionNumber()).isEqualTo(connectionNumber);
  }

  @Test
  void refusesHandshakeWithTheCause() {
    int count = SimulatedSites.PARTITION_COUNT;
    assertThat(sendUntilClosed(new LinkProtocol.Handshake(SUPPORTED, "a", "x", count).encode()))
        .contains("this is site b", "expected site x");
    assertThat(sendUntilClosed(new LinkProtocol.Handshake(SUPPORTED, "x", "b", count).encode()))
        .contains("does not list site x");
    assertThat(sendUntilClosed(new LinkProtocol.Handshake(SUPPORTED, "a", "b", 3).encode()))
        .contains("partition_count is 120 at site b but 3 at site a");
    assertThat(sendUntilClosed(new byte[20])).contains("expected a link handshake");
  }

  @Test
  void reportsAnUnlistedSiteWhileItDials() {
    LinkHub hub = sites.getNode("b1").hub();
    int count = SimulatedSites.PARTITION_COUNT;
    sendUntilClosed(new LinkProtocol.Handshake(SUPPORTED, "x", "b", count).encode());
    sendUntilClosed(new LinkProtocol.Handshake(SUPPORTED, "y", "z", count).encode());
    assertThat(hub.getUnlistedSites()).containsExactly("x");

    simulator.runFor(Duration.ofSeconds(31));
    assertThat(hub.getUnlistedSites()).isEmpty();
  }

  @Test
  void malformedInputClosesOnlyItsConnection() {
    byte[] handshake =
        new LinkProtocol.Handshake(SUPPORTED, "a", "b", SimulatedSites.PARTITION_COUNT).encode();
    byte[] badFrame = {-1, -1, -1};
    sendUntilClosed(handshake, LinkProtocol.encodeChunk(badFrame, 0, badFrame.length));
    sendUntilClosed(handshake, LinkProtocol.encodeChunk(new byte[0], 0, 0));
    sendUntilClosed(handshake, new byte[0]);
    link.send(createPacket(1, 0), Traffic.STREAM);
    simulator.runFor(ONE_SECOND);
    assertThat(deliveries).hasSize(1);
  }

  /** Sends {@code messages} to a gateway, and returns its replies as text once it closes. */
  private String sendUntilClosed(byte[]... messages) {
    var replies = new StringBuilder();
    List<String> closeCauses = new ArrayList<>();
    SimulatedSites.Node node = sites.getNode("a0");
    var listener =
        new Network.Listener() {
          @Override
          public void onMessage(byte[] message) {
            replies.append(new String(message, StandardCharsets.UTF_8));
          }

          @Override
          public void onClose(String cause) {
            closeCauses.add(cause);
          }
        };
    var connection = node.network().connect("b1:link", node.process().createScheduler(), listener);
    List.of(messages).forEach(connection::send);
    simulator.runUntil(() -> !closeCauses.isEmpty(), ONE_SECOND);
    return replies.toString();
  }
}
