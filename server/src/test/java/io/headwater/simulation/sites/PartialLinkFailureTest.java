package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.protocol.SourceMessage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink stays current while any path to it works. */
final class PartialLinkFailureTest {
  private static final long RELAY_SEED = 3;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movesLeadershipOffANodeWhileItLacksItsLink(boolean atSource) {
    ScriptedSites sites = ScriptedSites.startSites(3);
    Site site = atSource ? sites.siteA : sites.siteB;
    Site remoteSite = atSource ? sites.siteB : sites.siteA;
    sites.runForSeconds(3);
    SiteNode leader = sites.findLeader(site);
    sites.deployment.network.partition(
        List.of(leader.name), remoteSite.nodes.stream().map(node -> node.name).toList());
    sites.runForSeconds(8);

    assertThat(sites.findLeader(site)).isNotEqualTo(leader);
    assertCurrent(sites, sites.siteB, 20);

    sites.deployment.network.healAll();
    sites.waitUntil(() -> leader.equals(sites.findLeader(site)));
    sites.checkConvergence();
  }

  @Test
  void keepsLeadersThroughACutOfTheWholeSite() {
    ScriptedSites sites = ScriptedSites.startSites(3);
    sites.runForSeconds(3);
    SiteNode leader = sites.findLeader(sites.siteA);

    sites.deployment.isolateSite(sites.siteA);
    for (int step = 0; step < 400; step++) {
      if (step == 200) {
        sites.deployment.network.healAll();
      }
      sites.runForSeconds(0.05);
      assertThat(sites.findLeader(sites.siteA)).isEqualTo(leader);
    }
  }

  /** The relay loses every packet, or all but those of the handshake. */
  @ParameterizedTest
  @ValueSource(classes = {SourceMessage.class, SourceMessage.Stream.class})
  void bypassesARelayThatLosesPackets(Class<?> droppedType) {
    ScriptedSites sites =
        new ScriptedSites(RELAY_SEED, RunParameters.createDefault(1, 1, 12)).startNodes();
    sites.runForSeconds(10);
    boolean[] relayed = {isRelayed(sites)};
    assertThat(relayed[0]).isTrue();
    sites.deployment.packets.filter =
        (_, toSite, _, message) ->
            relayed[0] && toSite.equals(sites.siteC) && droppedType.isInstance(message);
    for (int step = 0; step < 60; step++) {
      sites.runForSeconds(0.1);
      relayed[0] = isRelayed(sites);
    }

    assertCurrent(sites, sites.siteC, 20);

    relayed[0] = false;
    sites.runForSeconds(60);
    assertThat(isRelayed(sites)).isTrue();
    sites.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(doubles = {2, 3, 3.6, 4.2, 5, 6, 7.5, 10, 14})
  void keepsTheRelayAfterAnOutageOfTheSink(double outageSeconds) {
    ScriptedSites sites =
        new ScriptedSites(RELAY_SEED, RunParameters.createDefault(1, 1, 12)).startNodes();
    sites.runForSeconds(10);
    sites.deployment.packets.filter = (_, toSite, _, _) -> toSite.equals(sites.siteC);
    sites.runForSeconds(outageSeconds);
    sites.deployment.packets.filter = (_, _, _, _) -> false;
    sites.runForSeconds(15);

    assertThat(isRelayed(sites)).as("the relay is in use").isTrue();
  }

  @ParameterizedTest
  @ValueSource(doubles = {2, 3, 3.6, 4.2, 5, 6, 7.5, 10, 14})
  void keepsTheRelayAfterADiskStallAtTheSink(double stallSeconds) {
    ScriptedSites sites =
        new ScriptedSites(RELAY_SEED, RunParameters.createDefault(1, 1, 12)).startNodes();
    sites.runForSeconds(10);
    SiteNode sink = sites.findLeader(sites.siteC);
    sink.process.stallScheduler(
        sink.syncScheduler, Duration.ofMillis((long) (stallSeconds * 1000)));
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(stallSeconds + 15);

    assertThat(isRelayed(sites)).as("the relay is in use").isTrue();
  }

  private static boolean isRelayed(ScriptedSites sites) {
    return sites.getStatus(sites.siteA).nodes().getFirst().report().links().stream()
        .anyMatch(link -> link.relay() != null);
  }

  private static void assertCurrent(ScriptedSites sites, Site sink, int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      int writeId = sites.writeKey(sites.siteA, sites.getKey(0));
      sites.runForSeconds(1);
      assertThat(sites.readKey(sink, sites.getKey(0))).isEqualTo(writeId);
      assertThat(sites.getSinkProgress(sites.siteA, sink).lagSeconds()).isLessThan(2);
    }
  }
}
