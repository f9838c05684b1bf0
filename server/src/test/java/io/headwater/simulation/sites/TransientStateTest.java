package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.WaitCause;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands wait while a site that answers is stalled, or is changing its epoch. */
final class TransientStateTest {
  private static final Duration STALL_DURATION = Duration.ofSeconds(7);

  private final ScriptedSites sites =
      ScriptedSites.startSites(RunParameters.createDefault(1, 2, 12));
  private final Operator operator = sites.deployment.operator;
  private final KeyHistory key = sites.getKey(1, 0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotionWaitsForAStalledPartitionOfTheOtherSink(boolean force) {
    int write = replicateOnlyToSiteC();
    stallPartition(sites.siteC);

    PromotionReport report =
        force ? sites.forcePromotion(sites.siteB, 0) : sites.promoteSite(sites.siteB, 0);

    assertThat(report.revocable()).as("revocable").isFalse();
    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(write);
  }

  @Test
  void promotionWaitsForAPausedSink() {
    int write = replicateOnlyToSiteC();
    SimulatedProcess process = sites.findLeader(sites.siteC).process;
    process.pause();
    sites.deployment.simulator.schedule(STALL_DURATION, process::resume);

    sites.promoteSite(sites.siteB, 0);

    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(write);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handoverWaitsUntilTheTargetStreamsAgain(boolean promote) {
    sites.dropMessages(sites.siteB, SourceMessage.class);
    sites.runForSeconds(4);
    sites.deployment.simulator.schedule(STALL_DURATION, sites::deliverAllMessages);

    if (promote) {
      sites.promoteSite(sites.siteB, 0);
    } else {
      sites.switchSource(sites.siteA, sites.siteB);
    }

    sites.checkConvergence();
  }

  @Test
  void removalWaitsForAStalledMember() {
    stallPartition(sites.siteB);

    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);

    assertThat(sites.getStatus(sites.siteA).sinks()).hasSize(1);
  }

  @Test
  void resetWaitsForTheKeyCountOfAStalledSink() {
    sites.replicateWrite(sites.siteA, key, sites.siteC);
    stallPartition(sites.siteC);

    var report =
        sites.requireResult(operator.resetSink(sites.siteA, sites.siteC, /* force= */ false));

    assertThat(report.sinkKeyCount()).isEqualTo(report.sourceKeyCount());
  }

  @Test
  void verificationContinuesInARaisedEpoch() {
    sites.dropMessages(sites.siteB, SourceMessage.Check.class);
    var verification =
        operator.submitCommand(sites.siteA, site -> site.verifySinks(sites.siteB.name));

    raiseEpoch(sites.siteA, sites.siteC, verification);

    assertThat(sites.requireResult(verification).differingPartitions()).isZero();
  }

  @ParameterizedTest
  @ValueSource(classes = {SinkMessage.Restore.class, SourceMessage.RestoreReply.class})
  void applyContinuesInARaisedEpoch(Class<?> lostMessageType) {
    sites.isolateSite(sites.siteA);
    int lostWrite = sites.writeKey(sites.siteA, key);
    sites.promoteSite(sites.siteB, 0);
    sites.deployment.network.healAll();
    sites.waitUntilStreaming();
    // An overwrite replaces only what its site has received before the command starts.
    sites.replicateWrite(sites.siteB, key, sites.siteA);
    sites.deployment.packets.filter = (_, _, _, message) -> lostMessageType.isInstance(message);
    CompletableFuture<ApplyResult> apply =
        operator.applyLostWrites(sites.siteA, /* overwrite= */ true);

    raiseEpoch(sites.siteB, sites.siteC, apply);

    assertThat(sites.requireResult(apply).appliedCount()).isOne();
    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(lostWrite);
    sites.checkConvergence();
  }

  @Test
  void listWaitsForTheEndOfARejoin() {
    sites.isolateSite(sites.siteA);
    int lostWrite = sites.writeKey(sites.siteA, key);
    sites.promoteSite(sites.siteB, 0);
    sites.deployment.network.healAll();
    sites.waitUntilEpochEntered(sites.siteA, 2);

    assertThat(sites.listLostWrites(sites.siteA)).containsExactly(lostWrite);
  }

  @Test
  void promotionOfARemovedSiteNamesTheRefusedConnections() {
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.runForSeconds(5);

    assertThat(sites.requireRefusedPromotion(sites.siteC))
        .contains("site-b refuses the connections of site-c")
        .doesNotContain("does not answer");
  }

  @Test
  void allSitesAskForAPromotionAfterThePromotedSiteWasEmptied() {
    sites.switchSource(sites.siteA, sites.siteB);
    sites.waitUntilStreaming();
    sites.wipeSite(sites.siteB);
    sites.runForSeconds(8);

    for (Site site : sites.deployment.sites) {
      WaitCause waiting = sites.getStatus(site).waiting();
      assertThat(waiting.requiredCommand()).isEqualTo(WaitCause.Command.PROMOTE);
      assertThat(waiting.cause()).contains("site-b has lost its data");
    }
    sites.promoteSite(sites.siteC, 0);
    sites.checkConvergence();
    assertThat(sites.deployment.sites).allMatch(site -> sites.getStatus(site).waiting() == null);
  }

  @Test
  void promotionOfAContradictedSourceFailsAtOnce() {
    sites.switchSource(sites.siteA, sites.siteB);
    sites.waitUntilStreaming();
    sites.rollBackWrite(sites.siteB, key);
    sites.deployment.startNodes();
    sites.runForSeconds(8);

    var promotion = operator.promoteSite(sites.siteB, 0);
    sites.runForSeconds(1);

    assertThat(promotion).isDone();
    assertThat(sites.requireRefusal(promotion)).contains("this source has lost", "--force");
  }

  /** Returns a write that site B lacks. The source is lost afterwards. */
  private int replicateOnlyToSiteC() {
    sites.dropMessages(sites.siteB, SourceMessage.class);
    int write = sites.replicateWrite(sites.siteA, key, sites.siteC);
    sites.isolateSite(sites.siteA);
    sites.runForSeconds(4);
    sites.deliverAllMessages();
    return write;
  }

  private void stallPartition(Site site) {
    SiteNode node = site.nodes.getFirst();
    node.process.stallScheduler(
        node.core.findPartition(key.partition).getReplica().getScheduler(), STALL_DURATION);
  }

  /** Makes {@code source} raise its epoch while {@code command} waits for a dropped message. */
  private void raiseEpoch(Site source, Site resetSink, CompletableFuture<?> command) {
    sites.runForSeconds(0.5);
    long epoch = sites.getLog(source).position.epoch();
    var _ = operator.resetSink(source, resetSink);
    sites.waitUntil(
        () -> {
          assertThat(command).isNotDone();
          return sites.getLog(source).position.epoch() > epoch;
        });
    sites.deliverAllMessages();
  }
}
