package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.DrainResult;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.model.WaitCause;
import io.headwater.record.Epochs;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Which sites a promotion needs, and what happens to its candidacy afterwards. */
final class PromotionQuorumTest {
  private static final RunParameters PARAMETERS = RunParameters.createDefault(1, 2, 12);

  private ScriptedSites sites;

  @Test
  void promotionWithoutAMajorityIsRefusedAndChangesNothing() {
    startSites(PARAMETERS);
    sites.isolateAllSites();

    Throwable refusal = awaitFailure(sites.deployment.operator.promoteSite(sites.siteB, 0));
    PromotionReport forecast = sites.runCommand(sites.siteB, site -> site.promoteSite(true, 0));

    assertThat(refusal).hasMessageContainingAll("site-c does not answer", "--force", "DIVERGED");
    assertThat(((OperationException) refusal).getKind()).isEqualTo(OperationException.Kind.REFUSED);
    assertThat(forecast.refusal()).isEqualTo(refusal.getMessage());
    assertThat(forecast.unansweredSites()).containsExactly("site-a", "site-c");
    sites.checkConvergence();
    assertThat(sites.getStatus(sites.siteB).epoch()).isOne();
  }

  @Test
  void promotionCopiesWhatOnlyTheOtherSinkHasServed() {
    startSites(PARAMETERS);
    int write = writeOnlyTo(sites.siteC);
    sites.connectOnly(sites.siteB, sites.siteC);

    PromotionReport report = sites.promoteSite(sites.siteB, 0);

    assertThat(report.revocable()).isFalse();
    assertThat(report.unansweredSites()).containsExactly("site-a");
    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(write);
    sites.checkConvergence();
    assertThat(sites.getStatus(sites.siteB).promotion().unansweredSites()).isEmpty();
  }

  @Test
  void siteThatReturnsWithoutItsDisksStaysUnanswered() {
    startSites(PARAMETERS);
    sites.runForSeconds(1);
    sites.isolateSite(sites.siteB);
    sites.promoteSite(sites.siteC, 0);

    sites.wipeSite(sites.siteB);
    sites.checkConvergence();

    assertThat(sites.getStatus(sites.siteC).promotion().unansweredSites())
        .containsExactly("site-b");
  }

  @Test
  void pausedSinkVotesAndSendsItsGroups() {
    startSites(PARAMETERS);
    int write = writeOnlyTo(sites.siteC);
    sites.runCommand(sites.siteA, site -> site.setSinkPaused(sites.siteC.name, true));
    sites.connectOnly(sites.siteB, sites.siteC);

    sites.promoteSite(sites.siteB, 0);

    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(write);
  }

  @Test
  void sinkThatStreamsRefusesAnUnforcedPromotion() {
    startSites(PARAMETERS);
    sites.runForSeconds(4);
    sites.deployment.cutLink(sites.siteA, sites.siteB);

    assertThat(awaitFailure(sites.deployment.operator.promoteSite(sites.siteB, 0)))
        .hasMessageContaining(
            "site-c refuses the promotion, because it still receives the stream of site-a");

    sites.checkConvergence();
    assertThat(sites.getStatus(sites.siteC).epoch()).isOne();
  }

  @Test
  void twoSitesNeedNoForceAndRatifyOnceBothRun() {
    startSites(PARAMETERS.withSiteCount(2));
    sites.isolateAllSites();

    assertThat(sites.promoteSite(sites.siteB, 0).revocable()).isTrue();

    sites.checkConvergence();
    sites.waitUntil(() -> !sites.getStatus(sites.siteB).promotion().revocable());
    assertThat(sites.getStatus(sites.siteA).epoch()).isEqualTo(2);
  }

  @Test
  void emptiedSiteOfTwoFollowsARatificationThatItHasPromisedOnItsFormerDisks() {
    startSites(PARAMETERS.withSiteCount(2));
    sites.isolateAllSites();
    sites.promoteSite(sites.siteB, 0);
    int write = sites.writeKey(sites.siteB, sites.getKey(0));
    sites.deployment.setLatency(sites.siteA, sites.siteB, 300);
    sites.deployment.network.healAll();
    sites.waitUntil(() -> sites.getStatus(sites.siteA).epochId().startsWith("2.ff"));

    sites.isolateAllSites();
    sites.wipeSite(sites.siteA);
    sites.deployment.network.healAll();

    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(write);
  }

  @Test
  void twoSitesDrainAReachableSource() {
    startSites(PARAMETERS.withSiteCount(2));

    PromotionReport report = sites.promoteSite(sites.siteB, 0);

    assertThat(report.drain()).isEqualTo(DrainResult.DRAINED);
    assertThat(report.lossless()).isTrue();
    assertThat(report.revocable()).isFalse();
    sites.checkConvergence();
  }

  @Test
  void fiveSitesNeedForceIfTheSourceAndASinkAreMissing() {
    startSites(PARAMETERS.withSiteCount(5));
    sites.isolateSite(sites.siteA);
    sites.isolateSite(sites.siteC);

    assertThat(awaitFailure(sites.deployment.operator.promoteSite(sites.siteB, 0)))
        .hasMessageContaining("site-c does not answer");

    assertThat(sites.forcePromotion(sites.siteB, 0).revocable()).isFalse();
    sites.checkConvergence();
  }

  @Test
  void sourceAcceptsEveryWriteWhileItRatifiesItsEpoch() {
    startSites(PARAMETERS);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    SiteNode leader = sites.findLeader(sites.siteB);

    sites.deployment.healLink(sites.siteB, sites.siteC);
    for (int count = 0; count < 1000; count++) {
      assertThat(sites.tryOperation(leader, Kind.UPDATE, sites.getKey(0)).succeeded).isTrue();
      sites.runForSeconds(0.005);
    }

    assertThat(Epochs.hasMajorityLevel(sites.getLog(sites.siteB).position.epoch())).isTrue();
    assertThat(sites.getStatus(sites.siteB).promotion().revocable()).isFalse();
    sites.checkConvergence();
  }

  @Test
  void undonePromotionLeavesNoProvisionalReport() {
    startSites(PARAMETERS);
    sites.isolateSite(sites.siteB);
    sites.forcePromotion(sites.siteB, 0);
    sites.runForSeconds(3);
    sites.switchSource(sites.siteA, sites.siteC);
    assertThat(sites.getStatus(sites.siteB).promotion().revocable()).isTrue();

    sites.checkConvergence();

    assertThat(sites.getStatus(sites.siteB).source()).isEqualTo(sites.siteC.name);
    assertThat(sites.getStatus(sites.siteB).promotion()).isNull();
  }

  @Test
  void raisedEpochIsNoPromotion() {
    startSites(PARAMETERS);

    assertThat(
            sites.deployment.operator.awaitResult(
                sites.deployment.operator.resetSink(sites.siteA, sites.siteC)))
        .isPresent();
    sites.waitUntilPositionInEpoch(sites.siteB, 2);
    sites.checkConvergence();

    assertThat(sites.getStatus(sites.siteA).promotion()).isNull();
  }

  @Test
  void candidateWithQuarantinedKeysIsRefusedBeforeItsSourceStops() {
    startSites(PARAMETERS);
    writeOnlyTo(sites.siteC);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    sites.deployment.healLink(sites.siteB, sites.siteC);
    sites.waitUntil(() -> sites.getStatus(sites.siteC).unresolvedWrites().lostWriteCount() > 0);
    sites.runForSeconds(5);
    String epochId = sites.getStatus(sites.siteB).epochId();

    assertThat(awaitFailure(sites.deployment.operator.promoteSite(sites.siteC, 0)))
        .hasMessageContainingAll("quarantined", "lost-writes discard");
    assertThat(awaitFailure(sites.deployment.operator.switchSource(sites.siteB, sites.siteC)))
        .hasMessageContaining("quarantined");

    sites.writeKey(sites.siteB, sites.getKey(1));
    assertThat(sites.getStatus(sites.siteB).epochId()).isEqualTo(epochId);
  }

  @Test
  void promotionFinishesAfterAllNodesOfItsCandidateHaveCrashed() {
    startSites(RunParameters.createDefault(3, 2, 12));
    int write = writeOnlyTo(sites.siteC);
    sites.connectOnly(sites.siteB, sites.siteC);
    var _ = sites.deployment.operator.promoteSite(sites.siteB, 0);
    sites.waitUntilEpochEntered(sites.siteC, 2);

    sites.siteB.nodes.forEach(SiteNode::losePower);
    sites.runForSeconds(10);
    sites.deployment.startNodes();

    sites.writeKey(sites.siteB, sites.getKey(1));
    assertThat(sites.readKey(sites.siteB, sites.getKey(0))).isEqualTo(write);
    sites.checkConvergence();
  }

  @Test
  void sourceResumesIfItsTargetVanishesBeforeThePromise() {
    startSites(PARAMETERS);
    var switchover = sites.deployment.operator.switchSource(sites.siteA, sites.siteB);
    sites.waitUntil(() -> !sites.getStatus(sites.siteA).acceptingWrites());

    sites.siteB.nodes.forEach(SiteNode::losePower);

    assertThat(awaitFailure(switchover)).hasMessageContaining("cancelled");
    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.checkConvergence();
    assertThat(sites.getStatus(sites.siteB).epoch()).isOne();
  }

  /** Site C promises, but its reply is lost, so site B withdraws. */
  @Test
  void previousSourcePromotesItselfAfterItsSuccessorHasWithdrawn() {
    startSites(PARAMETERS);
    sites.deployment.setLatency(sites.siteB, sites.siteC, 300);
    sites.connectOnly(sites.siteB, sites.siteC);
    var promotion = sites.deployment.operator.promoteSite(sites.siteB, 0);
    sites.waitUntilEpochEntered(sites.siteC, 2);
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.waitUntilEpochEntered(sites.siteA, 2);
    assertThat(awaitFailure(promotion)).hasMessageContaining("withdrawn");
    assertThat(sites.getStatus(sites.siteA).acceptingWrites()).isFalse();

    sites.deployment.network.healAll();

    sites.writeKey(sites.siteA, sites.getKey(0));
    sites.checkConvergence();
    assertThat(sites.getStatus(sites.siteA).role()).isEqualTo(SiteStatus.Role.SOURCE);
  }

  @Test
  void restartedSourceAcceptsWritesWhileASinkFollowsARemovedSite() {
    startSites(PARAMETERS.withSiteCount(5));
    sites.runForSeconds(1);
    sites.isolateSite(sites.siteB);
    sites.isolateSite(sites.siteC);
    sites.deployment.history.quorumOverridden = true;
    sites.runCommand(sites.siteA, site -> site.getMembership().removeSink(sites.siteC.name));
    sites.deployment.healLink(sites.siteB, sites.siteC);
    sites.forcePromotion(sites.siteC, 0);
    sites.waitUntilEpochEntered(sites.siteB, 2);
    sites.deployment.cutLink(sites.siteB, sites.siteC);
    sites.deployment.healLink(sites.siteA, sites.siteB);

    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.runForSeconds(10);
    sites.deployment.startNodes();

    sites.writeKey(sites.siteA, sites.getKey(0));
    assertThat(sites.getSinkStatus(sites.siteA, sites.siteB).waiting().requiredCommand())
        .isEqualTo(WaitCause.Command.SINK_ADD_FORCE);
  }

  @Test
  void needlessForceLetsAnEmptiedSourceRejoinWithoutAReset() {
    startSites(PARAMETERS);
    int write = sites.writeKey(sites.siteA, sites.getKey(0));
    sites.runForSeconds(1);
    sites.wipeSite(sites.siteA);
    sites.isolateSite(sites.siteA);

    sites.forcePromotion(sites.siteB, 0);
    sites.deployment.network.healAll();

    assertThat(sites.readKey(sites.siteA, sites.getKey(0))).isEqualTo(write);
  }

  @Test
  void otherSinkIsPromotedAlthoughTheTargetOfALostSourceIsStillACandidate() {
    for (long seed = 1; seed <= 4; seed++) {
      sites = new ScriptedSites(seed, PARAMETERS).startNodes();
      sites.deployment.setLatency(sites.siteA, sites.siteB, 300);
      var _ = sites.deployment.operator.switchSource(sites.siteA, sites.siteB);
      sites.waitUntil(() -> sites.getStatus(sites.siteB).waiting() != null);
      sites.siteA.nodes.forEach(SiteNode::losePower);

      sites.promoteSite(sites.siteC, 0);

      sites.checkConvergence();
    }
  }

  @Test
  void concurrentPromotionsOfBothSinksLeaveOneSource() {
    startSites(PARAMETERS);
    sites.isolateSite(sites.siteA);

    var first = sites.deployment.operator.promoteSite(sites.siteB, 0);
    var second = sites.deployment.operator.promoteSite(sites.siteC, 0);
    sites.waitUntil(() -> first.isDone() && second.isDone());

    assertThat(first.isCompletedExceptionally() && second.isCompletedExceptionally()).isFalse();
    sites.checkConvergence();
  }

  @Test
  void failoverAndSwitchoverWorkWith256Partitions() {
    startSites(RunParameters.createDefault(1, 256, 12));
    int write = writeOnlyTo(sites.siteC);
    sites.connectOnly(sites.siteB, sites.siteC);

    assertThat(sites.promoteSite(sites.siteB, 0).partitions()).hasSize(256);
    sites.waitUntilPositionInEpoch(sites.siteC, 2);
    sites.switchSource(sites.siteB, sites.siteC);

    assertThat(sites.readKey(sites.siteC, sites.getKey(0))).isEqualTo(write);
  }

  private void startSites(RunParameters parameters) {
    sites = ScriptedSites.startSitesWithoutRouting(parameters);
  }

  /** Returns a write of the first key that {@code sink} has served, and that site B lacks. */
  private int writeOnlyTo(Site sink) {
    sites.runForSeconds(1);
    sites.isolateSite(sites.siteB);
    int write = sites.writeKey(sites.siteA, sites.getKey(0));
    sites.waitUntil(() -> sites.readKey(sink, sites.getKey(0)) == write);
    return write;
  }

  private Throwable awaitFailure(CompletableFuture<?> command) {
    assertThat(sites.deployment.tryRunUntil(command::isDone, Duration.ofSeconds(30))).isTrue();
    assertThat(command).isCompletedExceptionally();
    return command.exceptionNow();
  }
}
