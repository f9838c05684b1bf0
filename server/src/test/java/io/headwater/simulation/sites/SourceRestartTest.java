package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.partition.Role;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source that was down asks its sinks before it answers a client, for a bounded time. */
final class SourceRestartTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void restartedFormerSourceAcknowledgesNoWrite(int nodeCount) {
    var sites = ScriptedSites.startSites(nodeCount);
    sites.siteA.nodes.forEach(SiteNode::killProcess);
    sites.promoteSite(sites.siteB, 0);
    sites.deployment.setLatency(sites.siteA, sites.siteB, 150);
    sites.deployment.setLatency(sites.siteA, sites.siteC, 150);
    sites.runForSeconds(1);

    sites.siteA.nodes.forEach(SiteNode::startProcess);

    do {
      SiteNode leader = sites.findLeader(sites.siteA);
      assertThat(sites.tryOperation(leader, Kind.UPDATE, sites.getKey(0)).succeeded).isFalse();
      sites.runForSeconds(0.02);
    } while (sites.getLog(sites.siteA).role == Role.SOURCE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void sourceOnOlderDisksAnswersNoRead(int nodeCount) {
    var sites = ScriptedSites.startSites(nodeCount);
    sites.rollBackWrite(sites.siteA, sites.getKey(0));
    sites.deployment.setLatency(sites.siteA, sites.siteB, 150);
    sites.deployment.setLatency(sites.siteA, sites.siteC, 150);

    sites.deployment.startNodes();

    assertNoOperationSucceeds(sites, Kind.READ);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void resumedFormerSourceAcknowledgesNoWrite(int nodeCount) {
    var sites = ScriptedSites.startSites(nodeCount);
    sites.siteA.nodes.forEach(node -> node.process.pause());
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.runForSeconds(6);

    sites.deployment.network.healAll();
    sites.siteA.nodes.forEach(node -> node.process.resume());

    assertNoOperationSucceeds(sites, Kind.UPDATE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60_000})
  void isolatedSourceAnswersReadsAfterARestart(int clockSkewMillis) {
    var sites = ScriptedSites.startSites(3);
    sites.isolateSite(sites.siteA);
    sites.siteA.nodes.forEach(SiteNode::killProcess);
    sites.siteA.nodes.forEach(node -> node.jumpClock((long) node.nodeId * clockSkewMillis));
    sites.runForSeconds(1);

    sites.deployment.startNodes();
    sites.findLeader(sites.siteA);

    for (SiteNode node : sites.siteA.nodes) {
      assertThat(sites.tryOperation(node, Kind.READ, sites.getKey(0)).succeeded).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitEndsWithTheLastAnswerOrATimeout(boolean sinkUnreachable) {
    var sites = ScriptedSites.startSites(1);
    sites.runCommand(sites.siteA, site -> site.setSinkPaused(sites.siteB.name, true));
    sites.siteA.nodes.forEach(SiteNode::killProcess);
    if (sinkUnreachable) {
      sites.isolateSite(sites.siteC);
    }
    sites.runForSeconds(1);

    sites.siteA.nodes.forEach(SiteNode::startProcess);

    assertThat(measureWrite(sites).toSeconds()).isEqualTo(sinkUnreachable ? 1 : 0);
  }

  @Test
  void leaderChangeDoesNotWaitForAnUnreachableSink() {
    var sites = ScriptedSites.startSites(3);
    sites.isolateSite(sites.siteC);
    sites.runForSeconds(5);

    sites.findLeader(sites.siteA).killProcess();

    assertThat(measureWrite(sites)).isLessThan(Duration.ofMillis(1500));
  }

  /** Submits an operation to each node of the first site every 50 ms for 10 s. */
  private static void assertNoOperationSucceeds(ScriptedSites sites, Kind kind) {
    List<ClientOperation> operations = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      for (SiteNode node : sites.siteA.nodes) {
        operations.add(
            sites.deployment.clients.submitOperation(node, kind, List.of(sites.getKey(0))));
      }
      sites.runForSeconds(0.05);
    }
    assertThat(operations).noneMatch(operation -> operation.succeeded);
  }

  /** Returns the simulated time until the first site has acknowledged a write. */
  private static Duration measureWrite(ScriptedSites sites) {
    long startNanos = sites.deployment.simulator.getNanoTime();
    sites.writeKey(sites.siteA, sites.getKey(0));
    return Duration.ofNanos(sites.deployment.simulator.getNanoTime() - startNanos);
  }
}
