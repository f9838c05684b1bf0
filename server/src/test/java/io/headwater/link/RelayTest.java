package io.headwater.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.link.SiteLink.Traffic;
import io.headwater.link.gateway.LinkHub;
import io.headwater.record.Version;
import io.headwater.simulation.Seeds;
import io.headwater.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Site "a" sends to "c" through "b", over links of 8 Mbit/s. */
class RelayTest {
  private static final double MBPS = 8;
  private static final int PAYLOAD_BYTES = 1000;
  private static final int PACKET_STATEMENT_COUNT = 8;
  private static final Duration FALLBACK_TIMEOUT = Duration.ofMillis(2800);
  private static final Duration RETURN_TIMEOUT = Duration.ofSeconds(5);

  /** Sends the same endless statements as the partition's session with the other sink. */
  private static final class Session {
    long sentCount;
    long deliveredCount;
    boolean stalled;
  }

  private final Map<String, Session> sessions = new LinkedHashMap<>();
  private SimulatedSites sites;
  private Simulator simulator;
  private LinkHub hub;
  private SiteLink link;

  RelayTest() {
    restartSites(1);
  }

  private void restartSites(long seed) {
    sites = startSites(seed);
    simulator = sites.simulator;
    hub = sites.getNode("a1").hub();
    link = hub.getLink("c");
    sessions.clear();
  }

  @Test
  void deliversWithTheOriginAndSendsEachStatementOnce() {
    List<String> deliveries = new ArrayList<>();
    Packet packet = createPacket(2, 0);
    sites.deliveryListener =
        (host, origin, received) -> {
          assertThat(received).usingRecursiveComparison().isEqualTo(packet);
          deliveries.add(origin + " to " + host);
        };
    long startBytes = sites.getBottleneck("a").getTransferredBytes();
    hub.getLink("b").send(packet, Traffic.STREAM);
    link.send(packet, Traffic.STREAM);
    sites.getNode("c0").hub().getLink("b").send(packet, Traffic.STREAM);
    simulator.runUntil(() -> deliveries.size() == 3, Duration.ofSeconds(1));

    assertThat(deliveries).containsExactlyInAnyOrder("a to b2", "a to c2", "c to b2");
    assertThat(sites.getBottleneck("a").getTransferredBytes() - startBytes)
        .isLessThan(PACKET_STATEMENT_COUNT * PAYLOAD_BYTES * 5 / 4);
    assertThat(hub.getStatistics("c").relaySite()).isEqualTo("b");
    assertThat(sites.getNode("b0").hub().getStatistics("c").relaySite()).isNull();
  }

  @Test
  void givesBothSinksTheWholeLinkAlthoughOneStartsLater() {
    Seeds.assertMostSeedsPass(this::startOneSinkLater);
  }

  private void startOneSinkLater(long seed) {
    restartSites(seed);
    startSessions("b");
    simulator.runFor(Duration.ofSeconds(1));
    startSessions("c");
    simulator.runFor(Duration.ofSeconds(6));

    Map<String, Double> shares = measureLinkShares();
    assertThat(shares.get("b")).isGreaterThan(0.9);
    assertThat(shares.get("c")).isGreaterThan(0.9);
    assertThat(hub.getStatistics("c").outbound().bottleneck()).isEqualTo(Bottleneck.LINK);
    assertThat(sites.getNode("c1").hub().getStatistics("a").inbound().bottleneck())
        .isEqualTo(Bottleneck.LINK);
  }

  @Test
  void stalledSinkDoesNotSlowTheOther() {
    startSessions("b");
    startSessions("c");
    simulator.runFor(Duration.ofSeconds(3));
    sessions.forEach((name, session) -> session.stalled = name.startsWith("b"));
    simulator.runFor(Duration.ofSeconds(2));

    assertThat(measureLinkShares().get("c")).isGreaterThan(0.9);
  }

  @Test
  void slowSecondHopLimitsOnlyItsSinkAndKeepsTheRelayQueueShort() {
    sites.getBottleneck("b").setBytesPerSecond(SimulatedSites.toBytesPerSecond(MBPS / 4));
    startSessions("b");
    startSessions("c");
    simulator.runFor(Duration.ofSeconds(8));

    Map<String, Double> shares = measureLinkShares();
    assertThat(shares.get("b")).isGreaterThan(0.7);
    assertThat(shares.get("c")).isBetween(0.2, 0.26);
    assertThat(sites.getNode("b1").hub().getStatistics("c").queuedBytes()).isLessThan(256 << 10);
  }

  @Test
  void fallsBackWhileEitherHopIsCutAndReturnsAfterwards() {
    for (String otherSite : List.of("a", "c")) {
      long connectionNumber = link.getConnectionNumber();
      sites.network.partition(sites.getHosts("b"), sites.getHosts(otherSite));
      simulator.runUntil(() -> !isRelayed(), FALLBACK_TIMEOUT);
      assertThat(link.getConnectionNumber()).isGreaterThan(connectionNumber);
      assertDelivery();

      connectionNumber = link.getConnectionNumber();
      sites.network.healAll();
      simulator.runFor(Duration.ofSeconds(2));
      assertThat(isRelayed()).as("relayed before the return delay").isFalse();
      simulator.runUntil(this::isRelayed, RETURN_TIMEOUT);
      assertThat(link.getConnectionNumber()).isGreaterThan(connectionNumber);
      assertDelivery();
    }
  }

  @Test
  void fallsBackAtOnceWhenTheRelaySiteIsKilled() {
    sites.getHosts("b").forEach(host -> sites.getNode(host).process().crash());
    simulator.runUntil(() -> !isRelayed(), Duration.ofMillis(200));
    assertDelivery();
    sites.startNode("b", 0);
    simulator.runUntil(this::isRelayed, RETURN_TIMEOUT.multipliedBy(2));
  }

  @Test
  void reachesSinkWhoseDirectLinkIsCut() {
    sites.network.partition(sites.getHosts("a"), sites.getHosts("c"));
    simulator.runFor(Duration.ofSeconds(4));
    assertDelivery();
  }

  @Test
  void goesDirectIfEitherSinkHasTheRelayDisabled() {
    for (String sink : List.of("b", "c")) {
      restartSite(sink, false);
      assertThat(isRelayed()).isFalse();
      assertDelivery();
      restartSite(sink, true);
      assertThat(isRelayed()).isTrue();
    }
  }

  private void restartSite(String site, boolean relay) {
    sites.relay = relay;
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      sites.getNode(site + nodeId).process().crash();
      sites.startNode(site, nodeId);
    }
    simulator.runFor(Duration.ofSeconds(10));
  }

  private static SimulatedSites startSites(long seed) {
    var sites = new SimulatedSites(seed, MBPS, 3, 3, 3);
    sites.relay = true;
    return sites.startAll();
  }

  private boolean isRelayed() {
    return hub.getStatistics("c").relaySite() != null;
  }

  private void assertDelivery() {
    List<String> hosts = new ArrayList<>();
    sites.deliveryListener = (host, _, _) -> hosts.add(host);
    link.send(createPacket(0, 0), Traffic.STREAM);
    simulator.runUntil(() -> hosts.equals(List.of("c0")), Duration.ofSeconds(1));
  }

  /** Starts a session with a backlog for each of 12 partitions. */
  private void startSessions(String sink) {
    sites.deliveryListener =
        (host, _, packet) -> {
          Session session = sessions.get(host.substring(0, 1) + packet.partition());
          assertThat(packet.offset()).isEqualTo(session.deliveredCount++);
          assertThat(packet.statements().getLast().payload())
              .isEqualTo(
                  createPacket(packet.partition(), packet.offset())
                      .statements()
                      .getLast()
                      .payload());
        };
    for (int index = 0; index < 12; index++) {
      int partition = index;
      var session = new Session();
      sessions.put(sink + partition, session);
      SimulatedSites.Node node = sites.getNode("a" + partition % 3);
      SiteLink sinkLink = node.hub().getLink(sink);
      node.process()
          .createScheduler()
          .scheduleRepeatedly(
              Duration.ofMillis(25),
              () -> {
                while (!session.stalled && sinkLink.hasCapacity(partition, Traffic.STREAM)) {
                  sinkLink.send(createPacket(partition, session.sentCount++), Traffic.STREAM);
                }
              });
    }
  }

  /** Returns the payload that each sink receives in 6 s, as a share of the source's capacity. */
  private Map<String, Double> measureLinkShares() {
    int seconds = 6;
    double packetShare =
        (double) PACKET_STATEMENT_COUNT
            * PAYLOAD_BYTES
            / SimulatedSites.toBytesPerSecond(MBPS)
            / seconds;
    Map<String, Double> shares = new LinkedHashMap<>();
    sessions.forEach(
        (name, session) ->
            shares.merge(name.substring(0, 1), -packetShare * session.deliveredCount, Double::sum));
    simulator.runFor(Duration.ofSeconds(seconds));
    sessions.forEach(
        (name, session) ->
            shares.merge(name.substring(0, 1), packetShare * session.deliveredCount, Double::sum));
    System.out.println("link shares: " + shares);
    return shares;
  }

  private static Packet createPacket(int partition, long offset) {
    var random = new SplittableRandom(offset * SimulatedSites.PARTITION_COUNT + partition);
    List<Statement> statements = new ArrayList<>();
    for (int index = 0; index < PACKET_STATEMENT_COUNT; index++) {
      var version = new Version(1, offset * PACKET_STATEMENT_COUNT + index + 1);
      byte[] payload = new byte[PAYLOAD_BYTES];
      random.nextBytes(payload);
      statements.add(
          new Statement(Statement.Kind.PUT, null, version, null, OptionalInt.empty(), payload));
    }
    return new Packet(partition, 7, offset, new byte[] {1}, statements);
  }
}
