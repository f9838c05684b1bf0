package io.headwater.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.link.SiteLink.Traffic;
import io.headwater.link.gateway.LinkHub;
import io.headwater.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three sites with the default routing, in simulated time. */
class BrokenPathTest {
  private static final Duration FAILOVER_TIMEOUT = Duration.ofMillis(1100);

  private final SimulatedSites sites = new SimulatedSites(1, 8, 3, 3, 3).startAll();
  private final Simulator simulator = sites.simulator;
  private final LinkHub hub = sites.getNode("a1").hub();

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void routesBothDirectionsThroughTheOtherSinkAndReturns(boolean cutToSink, boolean cutToSource) {
    forEachHostPair(
        "a",
        "c",
        hosts -> {
          if (cutToSink) {
            sites.network.block(hosts.getFirst(), hosts.getLast());
          }
          if (cutToSource) {
            sites.network.block(hosts.getLast(), hosts.getFirst());
          }
        });

    simulator.runUntil(() -> isRelayed("a1", "c") && isRelayed("c1", "a"), FAILOVER_TIMEOUT);
    assertDelivery("a", "c");
    assertDelivery("c", "a");
    simulator.runFor(Duration.ofSeconds(10));
    LinkStatistics statistics = hub.getStatistics("c");
    assertThat(statistics.connected()).isTrue();
    assertThat(statistics.directConnected()).isFalse();
    assertThat(statistics.failure().kind()).isEqualTo(LinkFailure.Kind.UNREACHABLE);
    assertThat(statistics.roundTripMillis()).isBetween(230.0, 240.0);

    sites.network.healAll();
    simulator.runUntil(() -> !isRelayed("a1", "c") && !isRelayed("c1", "a"), Duration.ofSeconds(5));
    assertDelivery("a", "c");
  }

  /** The rate is that of a node at the benchmark's full load. */
  @Test
  void drainsTheBacklogOfAFailoverWithoutSlowStart() {
    sites.getBottleneck("a").setBytesPerSecond(SimulatedSites.toBytesPerSecond(25));
    sites.getBottleneck("b").setBytesPerSecond(SimulatedSites.toBytesPerSecond(25));
    LinkLoad.Sender sender = new LinkLoad(sites, 4000).startSender("a1", "c", Traffic.STREAM);
    sender.bytesPerSecond = 200_000;
    simulator.runFor(Duration.ofSeconds(10));
    cutPath("a", "c");
    simulator.runUntil(() -> isRelayed("a1", "c"), FAILOVER_TIMEOUT);
    long deliveredBytes = sender.deliveredBytes;

    sender.bytesPerSecond = Double.POSITIVE_INFINITY;
    simulator.runFor(Duration.ofMillis(500));

    assertThat(sender.deliveredBytes - deliveredBytes).isGreaterThan(200_000);
  }

  @Test
  void disconnectsIfTheRelayedPathFailsToo() {
    cutPath("a", "c");
    simulator.runFor(Duration.ofSeconds(5));
    long connectionNumber = hub.getLink("c").getConnectionNumber();

    cutPath("b", "c");

    simulator.runUntil(() -> !hub.getLink("c").isConnected(), Duration.ofMillis(2500));
    assertThat(hub.getLink("c").getConnectionNumber()).isGreaterThan(connectionNumber);
    assertThat(hub.getLink("c").hasCapacity(0, Traffic.STREAM)).isFalse();
    sites.network.heal(sites.getHosts("b"), sites.getHosts("c"));
    simulator.runUntil(hub.getLink("c")::isConnected, Duration.ofMillis(1500));
    assertDelivery("a", "c");
  }

  /**
   * The benchmark's cut. After one of under a second, TCP's backoff can stall the direct path
   * alone.
   */
  @ParameterizedTest
  @CsvSource({"a, 1700", "a, 3100", "a, 20130", "c, 1700", "c, 3100", "c, 20130"})
  void staysDirectThroughACutOfAWholeSite(String site, int cutMillis) {
    new LinkLoad(sites, 4000).startSite("a");
    assertDirectFor(Duration.ofSeconds(5));
    sites.getRemoteSites(site).forEach(other -> cutPath(site, other));
    assertDirectFor(Duration.ofMillis(cutMillis));
    sites.network.healAll();
    assertDirectFor(Duration.ofSeconds(15));
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 600, 800, 1200, 5000})
  void staysDirectThroughAPauseOfTheSink(int pauseMillis) {
    sites.getHosts("c").forEach(host -> sites.getNode(host).process().pause());
    assertDirectFor(Duration.ofMillis(pauseMillis));
    sites.getHosts("c").forEach(host -> sites.getNode(host).process().resume());
    assertDirectFor(Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150, 200})
  void awaitsTheReturnDelayAfterAShortFailure(int delayMillis) {
    simulator.runFor(Duration.ofMillis(delayMillis));
    cutPath("a", "c");
    simulator.runUntil(() -> isRelayed("a1", "c"), FAILOVER_TIMEOUT);
    sites.network.healAll();

    simulator.runFor(Duration.ofMillis(2900));
    assertThat(isRelayed("a1", "c")).isTrue();
  }

  @Test
  void returnsLessOftenToAFlappingPath() {
    int changeCount = 0;
    boolean relayed = false;
    for (int step = 0; step < 1200; step++) {
      if (step % 100 == 0) {
        cutPath("a", "c");
      } else if (step % 100 == 20) {
        sites.network.healAll();
      }
      simulator.runFor(Duration.ofMillis(100));
      changeCount += relayed == isRelayed("a1", "c") ? 0 : 1;
      relayed = isRelayed("a1", "c");
    }

    assertThat(changeCount).as("changes of path in 12 cuts").isBetween(1, 5);
  }

  @ParameterizedTest
  @CsvSource({"a, c", "c, a", "b, a", "b, c"})
  void routesNothingIfASiteHasRemovedAnother(String site, String removedSite) {
    cutPath("a", "c");
    simulator.runFor(Duration.ofSeconds(5));
    List<String> origins = new ArrayList<>();
    sites.deliveryListener = (_, origin, _) -> origins.add(origin);

    sites
        .getHosts(site)
        .forEach(host -> sites.getNode(host).hub().setLinkAddresses(removedSite, List.of()));
    simulator.runFor(Duration.ofMillis(260));
    hub.getLink("c").send(createPacket(), Traffic.STREAM);
    simulator.runFor(Duration.ofSeconds(3));

    assertThat(origins).isEmpty();
    assertThat(hub.getLink("c").isConnected()).isFalse();
  }

  private void cutPath(String site, String otherSite) {
    sites.network.partition(sites.getHosts(site), sites.getHosts(otherSite));
  }

  private void forEachHostPair(String site, String otherSite, Consumer<List<String>> action) {
    for (String host : sites.getHosts(site)) {
      sites.getHosts(otherSite).forEach(otherHost -> action.accept(List.of(host, otherHost)));
    }
  }

  private boolean isRelayed(String host, String remoteSite) {
    return sites.getNode(host).hub().getStatistics(remoteSite).relaySite() != null;
  }

  private void assertDirectFor(Duration duration) {
    for (long millis = 0; millis < duration.toMillis(); millis += 50) {
      simulator.runFor(Duration.ofMillis(50));
      for (String site : List.of("a", "b", "c")) {
        for (String remoteSite : sites.getRemoteSites(site)) {
          assertThat(sites.getHosts(site))
              .as("relayed to %s after %d ms", remoteSite, millis)
              .noneMatch(host -> isRelayed(host, remoteSite));
        }
      }
    }
  }

  private void assertDelivery(String site, String remoteSite) {
    List<String> deliveries = new ArrayList<>();
    sites.deliveryListener = (host, origin, _) -> deliveries.add(origin + " to " + host);
    sites.getNode(site + 1).hub().getLink(remoteSite).send(createPacket(), Traffic.STREAM);
    simulator.runFor(Duration.ofMillis(200));
    assertThat(deliveries).containsExactly(site + " to " + remoteSite + 2);
  }

  private static Packet createPacket() {
    return new Packet(2, 7, 0, new byte[] {1}, List.of());
  }
}
