package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.keyspace.Failure;
import io.headwater.partition.log.PartitionRole;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    } while (sites.getLog(sites.siteA).role == PartitionRole.SOURCE);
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
  @CsvSource({
    "1, false, UPDATE", "3, false, UPDATE", "1, true, UPDATE", "3, true, UPDATE",
    "1, false, READ", "3, false, READ", "1, true, READ", "3, true, READ"
  })
  void resumedFormerSourceRunsNoOperation(int nodeCount, boolean sinksPaused, Kind kind) {
    var sites = ScriptedSites.startSites(nodeCount);
    setSinksPaused(sites, sinksPaused);
    sites.isolateSite(sites.siteA);
    // With an unreplicated write, the former source answers no read until it has rejoined.
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.siteA.nodes.forEach(node -> node.process.pause());
    sites.promoteSite(sites.siteB, 0);
    sites.runForSeconds(6);
    sites.deployment.packets.filter =
        (_, target, _, message) -> target == sites.siteA && message instanceof SourceMessage.Start;

    sites.deployment.network.healAll();
    sites.siteA.nodes.forEach(node -> node.process.resume());

    assertNoOperationSucceeds(sites, kind);
  }

  @ParameterizedTest
  @CsvSource({"1, UPDATE", "3, UPDATE", "1, READ", "3, READ"})
  void formerSourceRunsNoOperationAfterASuspend(int nodeCount, Kind kind) {
    var sites = ScriptedSites.startSites(nodeCount);
    sites.deployment.setLatency(sites.siteA, sites.siteB, 150);
    sites.deployment.setLatency(sites.siteA, sites.siteC, 150);
    sites.isolateSite(sites.siteA);
    sites.writeKey(sites.siteA, sites.getKey(0));
    long startNanos = sites.deployment.simulator.getNanoTime();
    sites.siteA.nodes.forEach(node -> node.process.pause());
    sites.promoteSite(sites.siteB, 0);
    sites.runForSeconds(6);
    sites.deployment.packets.filter =
        (_, target, _, message) -> target == sites.siteA && message instanceof SourceMessage.Start;

    sites.deployment.network.healAll();
    var duration = Duration.ofNanos(sites.deployment.simulator.getNanoTime() - startNanos);
    sites.siteA.nodes.forEach(node -> node.process.resumeAfterSuspend(duration));

    assertNoOperationSucceeds(sites, kind);
  }

  @Test
  void formerSourceAcknowledgesNoWriteAfterAPauseThatEndsWithAForcedPromotion() {
    var sites = ScriptedSites.startSites(1);
    SiteNode source = sites.findLeader(sites.siteA);
    source.process.pause();
    sites.isolateSite(sites.siteA);
    sites.forcePromotion(sites.siteB, 0);
    sites.deployment.network.healAll();
    source.process.resume();

    assertThat(sites.tryOperation(source, Kind.UPDATE, sites.getKey(0)).succeeded).isFalse();
  }

  /** An unforced promotion needs 2 s of silence. A follower that resumes can become the leader. */
  @ParameterizedTest
  @CsvSource({"1, true", "3, true", "3, false"})
  void formerSourceAcknowledgesNoWriteAfterAPauseOfTwoSeconds(
      int nodeCount, boolean leaderResumes) {
    var sites = ScriptedSites.startSites(nodeCount);
    sites.deployment.setLatency(sites.siteA, sites.siteB, 150);
    sites.deployment.setLatency(sites.siteA, sites.siteC, 150);
    SiteNode leader = sites.findLeader(sites.siteA);
    sites.siteA.nodes.forEach(node -> node.process.pause());
    sites.isolateSite(sites.siteA);
    var promotion = sites.deployment.operator.promoteSite(sites.siteB, 0);
    sites.runForSeconds(2);
    assertThat(promotion).isCompleted();

    sites.deployment.network.healAll();
    sites.siteA.nodes.stream()
        .filter(node -> leaderResumes || !node.equals(leader))
        .forEach(node -> node.process.resume());

    assertNoOperationSucceeds(sites, Kind.UPDATE);
  }

  @ParameterizedTest
  @CsvSource({"1, true, false", "3, true, false", "3, false, false", "3, true, true"})
  void formerSourceAnswersNoReadAfterAPauseOfTwoSeconds(
      int nodeCount, boolean leaderResumes, boolean suspended) {
    var sites = ScriptedSites.startSites(nodeCount);
    sites.deployment.setLatency(sites.siteA, sites.siteB, 150);
    sites.deployment.setLatency(sites.siteA, sites.siteC, 150);
    SiteNode leader = sites.findLeader(sites.siteA);
    sites.isolateSite(sites.siteA);
    // With an unreplicated write, the former source answers no read until it has rejoined.
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.siteA.nodes.forEach(node -> node.process.pause());
    var promotion = sites.deployment.operator.promoteSite(sites.siteB, 0);
    sites.runForSeconds(2);
    assertThat(promotion).isCompleted();
    sites.deployment.packets.filter =
        (_, target, _, message) -> target == sites.siteA && message instanceof SourceMessage.Start;

    sites.deployment.network.healAll();
    for (SiteNode node : sites.siteA.nodes) {
      if (suspended) {
        node.process.resumeAfterSuspend(Duration.ofSeconds(2));
      } else if (leaderResumes || !node.equals(leader)) {
        node.process.resume();
      }
    }

    assertNoOperationSucceeds(sites, Kind.READ);
  }

  /** The leader proposes checkpoints for 2 s more, and the followers commit them on resuming. */
  @ParameterizedTest
  @CsvSource({
    "READ, 0, false",
    "READ, 0.3, false",
    "READ, 0.6, false",
    "UPDATE, 0, false",
    "UPDATE, 0.3, false",
    "UPDATE, 0.6, false",
    "READ, 0, true",
    "READ, 0.6, true",
    "UPDATE, 0, true",
    "UPDATE, 0.6, true"
  })
  void formerSourceRunsNoOperationAfterAPauseOfItsFollowers(
      Kind kind, double delaySeconds, boolean resetsLinks) {
    var sites = ScriptedSites.startSites(3);
    sites.runForSeconds(delaySeconds);
    SiteNode leader = sites.findLeader(sites.siteA);
    List<SiteNode> followers =
        sites.siteA.nodes.stream().filter(node -> !node.equals(leader)).toList();
    followers.forEach(node -> node.process.pause());
    if (resetsLinks) {
      // The probe does not wait for a site whose link is down.
      setLinkRefused(sites, sites.siteA, true);
      sites.deployment.forEachHostPair(
          sites.siteA, sites.siteB, sites.deployment.network::resetConnections);
      sites.runForSeconds(0.1);
      sites.deployment.simulator.schedule(
          Duration.ofMillis(100), () -> setLinkRefused(sites, sites.siteA, false));
    }
    sites.forcePromotion(sites.siteB, 0);

    followers.forEach(node -> node.process.resume());

    List<ClientOperation> operations = new ArrayList<>();
    for (int step = 0; step < 5000 && sites.getLog(sites.siteA).isSource(); step++) {
      assertThat(operations).noneMatch(operation -> operation.succeeded);
      operations.add(
          sites.deployment.clients.submitOperation(leader, kind, List.of(sites.getKey(0))));
      sites.runForSeconds(0.001);
    }
    assertThat(sites.getLog(sites.siteA).isSource()).isFalse();
  }

  /** The former source has no lost write, so it serves reads as a sink once it is fenced. */
  @Test
  void drainedFormerSourceAnswersNoReadAsTheSourceAfterAPause() {
    var sites = ScriptedSites.startSites(1);
    SiteNode source = sites.findLeader(sites.siteA);
    source.process.pause();
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.writeKey(sites.siteB, sites.getKey(0));
    sites.runForSeconds(2);
    sites.deployment.network.healAll();
    source.process.resume();

    sites.tryOperation(source, Kind.READ, sites.getKey(0));

    assertThat(sites.getLog(sites.siteA).isSource()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 1.4", "3, 1.4", "1, 2.0", "3, 2.0"})
  void resumedSourceAnswersReadsAfterOneHandshake(int nodeCount, double pauseSeconds) {
    var sites = ScriptedSites.startSites(nodeCount);
    sites.siteA.nodes.forEach(node -> node.process.pause());
    sites.runForSeconds(pauseSeconds);
    sites.siteA.nodes.forEach(node -> node.process.resume());
    long startNanos = sites.deployment.simulator.getNanoTime();

    sites.readKey(sites.siteA, sites.getKey(0));

    assertThat(Duration.ofNanos(sites.deployment.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofMillis(900));
  }

  @ParameterizedTest
  @CsvSource({
    "1, false, false",
    "1, false, true",
    "1, true, false",
    "1, true, true",
    "3, false, true",
    "3, true, true"
  })
  void sourceOnDisksOfAnEarlierEpochStopsUntilASinkIsPromoted(
      int nodeCount, boolean sinksPaused, boolean switchover) {
    var sites = ScriptedSites.startSites(nodeCount);
    KeyHistory key = sites.getKey(0);
    sites.writeKey(sites.siteA, key);
    setSinksPaused(sites, sinksPaused);
    var olderData = sites.siteA.nodes.stream().map(SiteNode::copyData).toList();
    setSinksPaused(sites, false);
    sites.deployment.history.recording = false;
    if (switchover) {
      switchToSinkAndBack(sites);
    } else {
      sites.runCommand(sites.siteA, site -> site.resetSink(sites.siteC.name, true, true));
      sites.runForSeconds(5);
    }
    int writeId = sites.writeKey(sites.siteA, key);
    sites.runForSeconds(1);

    restartOnDisks(sites, olderData);

    assertNoOperationSucceeds(sites, Kind.READ, Kind.UPDATE);
    assertThat(sites.getStatus(sites.siteA).outages().toString()).contains("`promote`");
    sites.promoteSite(sites.siteB, 0);
    sites.runForSeconds(10);
    for (Site site : sites.deployment.sites) {
      assertThat(sites.readKey(site, key)).isEqualTo(writeId);
    }
    sites.writeKey(sites.siteB, key);
  }

  @Test
  void sinkWithOnlyTheWritesOfAnIntermediateSourceStopsARolledBackSource() {
    var sites = ScriptedSites.startSites(1);
    var olderData = sites.siteA.nodes.stream().map(SiteNode::copyData).toList();
    sites.deployment.history.recording = false;
    sites.deployment.packets.filter =
        (sender, target, _, message) ->
            sender.equals(sites.siteA.name)
                && target == sites.siteC
                && message instanceof SourceMessage.Start;
    switchToSinkAndBack(sites);
    sites.isolateSite(sites.siteB);

    restartOnDisks(sites, olderData);

    assertNoOperationSucceeds(sites, Kind.READ, Kind.UPDATE);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumedSourceReportsThatItAwaitsAnUnreachableSink(boolean linkDown) {
    var sites = ScriptedSites.startSites(1);
    SiteNode node = sites.findLeader(sites.siteA);
    sites.deployment.isolateSite(sites.siteC);
    sites.runForSeconds(linkDown ? 10 : 0);
    node.process.pause();
    sites.runForSeconds(1.8);

    node.process.resume();

    assertThat(sites.tryOperation(node, Kind.UPDATE, sites.getKey(0)).failure)
        .isEqualTo(Failure.AWAITING_SINKS);
    assertThat(measureWrite(sites)).isLessThan(Duration.ofMillis(linkDown ? 1700 : 3200));
  }

  @Test
  void delayedTicksDoNotProlongTheWaitForAnUnreachableSink() {
    var sites = ScriptedSites.startSites(1);
    SiteNode node = sites.findLeader(sites.siteA);
    sites.isolateSite(sites.siteC);
    sites.runForSeconds(10);
    node.process.pause();
    sites.runForSeconds(2);

    for (int pauseCount = 0; pauseCount < 8; pauseCount++) {
      node.process.resume();
      sites.runForSeconds(0.02);
      node.process.pause();
      sites.runForSeconds(0.2);
    }
    node.process.resume();

    assertThat(sites.tryOperation(node, Kind.UPDATE, sites.getKey(0)).failure).isNull();
  }

  @Test
  void leaderChangeDoesNotWaitForAnUnreachableSink() {
    var sites = ScriptedSites.startSites(3);
    sites.isolateSite(sites.siteC);
    sites.runForSeconds(5);

    sites.findLeader(sites.siteA).killProcess();

    assertThat(measureWrite(sites)).isLessThan(Duration.ofMillis(1500));
  }

  @Test
  void leaderChangeAfterABackwardClockStepDoesNotWaitForAnUnreachableSink() {
    var sites = ScriptedSites.startSites(3);
    sites.isolateSite(sites.siteC);
    sites.siteA.nodes.forEach(node -> node.jumpClock(-3_600_000));
    sites.runForSeconds(10);

    sites.findLeader(sites.siteA).killProcess();

    assertThat(measureWrite(sites)).isLessThan(Duration.ofMillis(1500));
  }

  private static void switchToSinkAndBack(ScriptedSites sites) {
    Operator operator = sites.deployment.operator;
    assertThat(operator.awaitResult(operator.switchSource(sites.siteA, sites.siteB))).isPresent();
    sites.runForSeconds(5);
    sites.writeKey(sites.siteB, sites.getKey(0));
    assertThat(operator.awaitResult(operator.switchSource(sites.siteB, sites.siteA))).isPresent();
    sites.runForSeconds(5);
  }

  private static void setSinksPaused(ScriptedSites sites, boolean paused) {
    for (Site sink : List.of(sites.siteB, sites.siteC)) {
      sites.runCommand(sites.siteA, site -> site.setSinkPaused(sink.name, paused));
    }
    sites.runForSeconds(3);
  }

  private static void restartOnDisks(ScriptedSites sites, List<SiteNode.DataDirectory> disks) {
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.siteA.nodes.forEach(node -> node.restoreData(disks.get(node.nodeId)));
    sites.deployment.startNodes();
  }

  /** Submits an operation to each node of the first site every 50 ms for 10 s. */
  private static void setLinkRefused(ScriptedSites sites, Site site, boolean refused) {
    for (SiteNode node : site.nodes) {
      sites.deployment.network.setRefusing(
          node.getClusterNode().addresses().link().toString(), refused);
    }
  }

  private static void assertNoOperationSucceeds(ScriptedSites sites, Kind... kinds) {
    List<ClientOperation> operations = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      for (SiteNode node : sites.siteA.nodes) {
        for (Kind kind : kinds) {
          operations.add(
              sites.deployment.clients.submitOperation(node, kind, List.of(sites.getKey(0))));
        }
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
