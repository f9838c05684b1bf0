package io.headwater.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.config.Routing;
import io.headwater.link.SiteLink.Traffic;
import io.headwater.link.gateway.LinkHub;
import io.headwater.record.Version;
import io.headwater.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site "a" sends to fewer sites than it has sinks, over links of 8 Mbit/s in simulated time. */
class RelayTreeTest {
  private static final double MBPS = 8;
  private static final int PAYLOAD_BYTES = 1000;
  private static final int PACKET_STATEMENT_COUNT = 8;
  private static final Duration FALLBACK_TIMEOUT = Duration.ofMillis(1100);
  private static final Duration RETURN_TIMEOUT = Duration.ofSeconds(6);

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

  RelayTreeTest() {
    restartSites(1, 3, 1);
  }

  private void restartSites(long seed, int siteCount, int maxDirectSinks) {
    sites = new SimulatedSites(seed, MBPS, IntStream.range(0, siteCount).map(_ -> 3).toArray());
    sites.routing = new Routing(true, maxDirectSinks);
    sites.startAll();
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

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void givesBothSinksTheWholeLinkAlthoughOneStartsLater(long seed) {
    restartSites(seed, 3, 1);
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
    sites.network.partition(sites.getHosts("a"), sites.getHosts("c"));
    sites.getBottleneck("b").setBytesPerSecond(SimulatedSites.toBytesPerSecond(MBPS / 4));
    startSessions("b");
    startSessions("c");
    simulator.runFor(Duration.ofSeconds(8));

    Map<String, Double> shares = measureLinkShares(6);
    assertThat(shares.get("b")).isGreaterThan(0.7);
    assertThat(shares.get("c")).isBetween(0.2, 0.26);
    assertThat(sites.getNode("b1").hub().getStatistics("c").queuedBytes()).isLessThan(256 << 10);
  }

  @Test
  void bypassesARelayThatAloneLimitsASink() {
    sites.getBottleneck("b").setBytesPerSecond(SimulatedSites.toBytesPerSecond(MBPS / 8));
    startSessions("c");

    simulator.runUntil(() -> !isRelayed(), Duration.ofSeconds(30));

    sessions.values().forEach(session -> session.stalled = true);
    sites.deliveryListener = (_, _, _) -> {};
    simulator.runFor(Duration.ofSeconds(60));
    assertThat(isRelayed()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "link-encode-c, 100000",
    "link-encode-c, 500",
    "link-decode-a, 100000",
    "link-decode-a, 500"
  })
  void bypassesARelayThatAnswersProbesButPassesNoPacketOn(
      String stalledThread, int bytesPerSecond) {
    sites.stallThread("b1", stalledThread, Duration.ofMinutes(10));
    new LinkLoad(sites, 4000).startSender("a1", "c", Traffic.STREAM).bytesPerSecond =
        bytesPerSecond;
    simulator.runUntil(() -> !isRelayed(), Duration.ofSeconds(15));

    simulator.runFor(Duration.ofSeconds(60));
    assertThat(isRelayed()).isFalse();
  }

  /** Each case names the pair of sites whose path is cut, or none. */
  @ParameterizedTest
  @ValueSource(strings = {"", "ab", "ac", "ad", "bd", "bf", "ce", "bc"})
  void noneOfSixSitesSendsOverTwoCopies(String cutPair) {
    restartSites(1, 6, Routing.DEFAULT.maxDirectSinks());
    if (!cutPair.isEmpty()) {
      sites.network.partition(
          sites.getHosts(cutPair.substring(0, 1)), sites.getHosts(cutPair.substring(1)));
      simulator.runFor(Duration.ofSeconds(3));
    }
    List<String> siteNames = List.of("a", "b", "c", "d", "e", "f");
    Map<String, Long> startBytes = new LinkedHashMap<>();
    siteNames.forEach(
        site -> startBytes.put(site, sites.getBottleneck(site).getTransferredBytes()));
    List<String> hosts = new ArrayList<>();
    sites.deliveryListener = (host, _, _) -> hosts.add(host);
    int packetCount = 300;

    for (int offset = 0; offset < packetCount; offset++) {
      for (String sink : sites.getRemoteSites("a")) {
        hub.getLink(sink).send(createPacket(0, offset), Traffic.STREAM);
      }
      simulator.runFor(Duration.ofMillis(25));
    }
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(hosts).hasSize(5 * packetCount);
    double copyBytes = (double) packetCount * PACKET_STATEMENT_COUNT * PAYLOAD_BYTES;
    for (String site : siteNames) {
      assertThat(
              (sites.getBottleneck(site).getTransferredBytes() - startBytes.get(site)) / copyBytes)
          .as("copies that %s has sent", site)
          .isLessThan(2.1);
    }
  }

  @Test
  void keepsItsRoutesThroughACutOfTheSource() {
    restartSites(1, 6, 2);
    Supplier<List<String>> relays =
        () ->
            sites.getRemoteSites("a").stream()
                .map(sink -> hub.getStatistics(sink).relaySite())
                .toList();
    assertThat(relays.get()).containsExactly(null, null, "b", "c", "b");

    sites
        .getRemoteSites("a")
        .forEach(sink -> sites.network.partition(sites.getHosts("a"), sites.getHosts(sink)));
    for (int step = 0; step < 400; step++) {
      if (step == 200) {
        assertThat(hub.getLink("d").isConnected()).isFalse();
        sites.network.healAll();
      }
      simulator.runFor(Duration.ofMillis(50));
      assertThat(relays.get()).containsExactly(null, null, "b", "c", "b");
    }
    assertThat(hub.getLink("d").isConnected()).isTrue();
  }

  @Test
  void fallsBackWhileTheSecondHopIsCutAndReturnsAfterwards() {
    long connectionNumber = link.getConnectionNumber();
    sites.network.partition(sites.getHosts("b"), sites.getHosts("c"));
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

  @Test
  void exchangesTheRolesOfTheSinksIfTheFirstHopIsCut() {
    sites.network.partition(sites.getHosts("a"), sites.getHosts("b"));

    simulator.runUntil(
        () -> !isRelayed() && "c".equals(hub.getStatistics("b").relaySite()), FALLBACK_TIMEOUT);
    assertDelivery();
  }

  @Test
  void fallsBackWhenTheRelaySiteIsKilled() {
    sites.getHosts("b").forEach(host -> sites.getNode(host).process().crash());
    simulator.runUntil(() -> !isRelayed(), FALLBACK_TIMEOUT);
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
  void goesDirectIfEitherSinkHasRoutingDisabled() {
    for (String sink : List.of("b", "c")) {
      restartSite(sink, false);
      assertThat(isRelayed()).isFalse();
      assertDelivery();
      restartSite(sink, true);
      assertThat(isRelayed()).isTrue();
    }
  }

  private void restartSite(String site, boolean routing) {
    sites.routing = new Routing(routing, 1);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      sites.getNode(site + nodeId).process().crash();
      sites.startNode(site, nodeId);
    }
    simulator.runFor(Duration.ofSeconds(10));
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

  /**
   * Returns the payload that each sink receives in four drain periods, as a share of the source's
   * capacity.
   */
  private Map<String, Double> measureLinkShares() {
    return measureLinkShares(16);
  }

  private Map<String, Double> measureLinkShares(int seconds) {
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
