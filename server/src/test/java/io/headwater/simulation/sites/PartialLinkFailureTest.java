package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.Operation;
import io.headwater.record.Key;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink stays current while any path to it works. */
final class PartialLinkFailureTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movesLeadershipOffANodeWhileItLacksItsLink(boolean atSource) {
    ScriptedSites sites = ScriptedSites.startSitesWithoutRouting(3);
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movesAnotherPartitionAsFastAsPartitionZeroIfMostNodesAreConnected(boolean atSource) {
    ScriptedSites sites =
        ScriptedSites.startSitesWithoutRouting(RunParameters.createDefault(3, 2, 12));
    Site site = atSource ? sites.siteA : sites.siteB;
    Site remoteSite = atSource ? sites.siteB : sites.siteA;
    sites.runForSeconds(5);
    SiteNode leader = site.findLeader(1, sites.deployment.random);
    sites.deployment.network.partition(
        List.of(leader.name), remoteSite.nodes.stream().map(node -> node.name).toList());

    runReads(sites, leader, /* readsPerSecond= */ 8000, /* durationSeconds= */ 8);

    assertThat(site.findLeader(1, sites.deployment.random)).isNotNull().isNotEqualTo(leader);
    assertCurrent(sites, sites.siteB, 5);
  }

  @ParameterizedTest
  @CsvSource({
    "10, 0, false",
    "10, 0.5, false",
    "8000, 0.2, false",
    "8000, 0.5, true",
    "8000, 0, true"
  })
  void delaysTheMoveToTheOnlyConnectedNodeOnlyIfItMaySaturate(
      int readsPerSecond, double cpuLoad, boolean delayed) {
    ScriptedSites sites =
        ScriptedSites.startSitesWithoutRouting(RunParameters.createDefault(3, 2, 12));
    sites.siteA.nodes.forEach(node -> node.cpuLoad = cpuLoad);
    sites.runForSeconds(5);
    SiteNode first = sites.siteA.findLeader(0, sites.deployment.random);
    SiteNode second = sites.siteA.findLeader(1, sites.deployment.random);
    assertThat(first).isNotEqualTo(second);
    sites.deployment.network.partition(
        List.of(first.name, second.name),
        sites.siteB.nodes.stream().map(node -> node.name).toList());

    runReads(sites, second, readsPerSecond, 8);
    SiteNode connected = sites.findLeader(sites.siteA);
    assertThat(connected).isNotIn(first, second);
    if (delayed) {
      runReads(sites, second, readsPerSecond, 10);
      assertThat(sites.siteA.findLeader(1, sites.deployment.random)).isEqualTo(second);
      runReads(sites, second, readsPerSecond, 5);
    }
    assertThat(sites.siteA.findLeader(1, sites.deployment.random)).isEqualTo(connected);
    assertCurrent(sites, sites.siteB, 5);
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

  /**
   * Seeds divisible by four have the default routing, and each has other delays between the sites.
   */
  @ParameterizedTest
  @CsvSource({
    "4, true, true, 3", "8, true, false, 3", "12, false, true, 3", "16, true, true, 6",
    "20, true, false, 6", "24, false, true, 6", "28, true, true, 3", "32, true, true, 4"
  })
  void sinkStaysWithinTwoSecondsWhileItsPathFailsAndReturns(
      long seed, boolean cutToSink, boolean cutToSource, int siteCount) {
    var sites =
        new ScriptedSites(seed, RunParameters.createDefault(3, 2, 12).withSiteCount(siteCount));
    Deployment deployment = sites.deployment;
    deployment.setLatency(sites.siteA, sites.siteB, 40);
    deployment.setLatency(sites.siteA, sites.siteC, 75);
    deployment.setLatency(sites.siteB, sites.siteC, 75);
    sites.startNodes();
    sites.runForSeconds(8);

    if (cutToSink) {
      deployment.forEachHostPair(sites.siteA, sites.siteC, deployment.network::block);
    }
    if (cutToSource) {
      deployment.forEachHostPair(sites.siteC, sites.siteA, deployment.network::block);
    }
    assertLagBelowTwoSeconds(sites);
    assertThat(sites.getStatus(sites.siteA).listLinks(sites.siteC.name))
        .allMatch(link -> link.connected() && link.relay() != null && !link.directConnected());
    assertCurrent(sites, sites.siteC, 3);
    deployment.network.healAll();
    assertLagBelowTwoSeconds(sites);

    assertThat(sites.getStatus(sites.siteA).listLinks(sites.siteC.name))
        .allMatch(SiteStatus.Link::directConnected);
    sites.checkConvergence();
  }

  @Test
  void switchesOverWithoutLossToASinkWhosePathIsCut() {
    ScriptedSites sites = ScriptedSites.startSites(1);
    sites.deployment.cutLink(sites.siteA, sites.siteB);
    sites.runForSeconds(4);
    int writeId = sites.writeKey(sites.siteA, sites.getKey(0));

    sites.promoteSite(sites.siteB, 0);

    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(writeId);
    sites.replicateWrite(sites.siteB, sites.getKey(1), sites.siteA, sites.siteC);
    sites.checkConvergence();
  }

  /** Writes for about 10 s, and checks the lag that both ends report for every sink. */
  private static void assertLagBelowTwoSeconds(ScriptedSites sites) {
    for (int step = 0; step < 80; step++) {
      sites.writeKey(sites.siteA, sites.getKey(step % 2, 0));
      for (Site sink : sites.deployment.getOtherSites(sites.siteA)) {
        assertThat(sites.getSinkProgress(sites.siteA, sink).lagSeconds())
            .as("lag of %s", sink)
            .isLessThan(2);
      }
      assertThat(sites.getStatus(sites.siteC).upstream().lagSeconds())
          .as("lag that the sink reports")
          .isLessThan(2);
    }
  }

  /** Sends replica reads of partition 1 to {@code node}. */
  private static void runReads(
      ScriptedSites sites, SiteNode node, int readsPerSecond, int durationSeconds) {
    List<Operation> reads = Collections.nCopies(readsPerSecond / 10, new EmptyRead());
    for (int step = 0; step < 10 * durationSeconds; step++) {
      node.submitRequest(core -> core.submitReads(1, true, reads));
      sites.runForSeconds(0.1);
    }
  }

  private record EmptyRead() implements Operation {
    @Override
    public List<Key> getKeys() {
      return List.of();
    }

    @Override
    public void execute(Keyspace keyspace) {}

    @Override
    public void onSuccess() {}

    @Override
    public void onFailure(Failure failure) {}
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
