package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.model.WaitCause;
import io.headwater.cluster.model.WaitCause.Command;
import io.headwater.cluster.operations.SiteOperations;
import io.headwater.config.Address;
import io.headwater.record.Epochs;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** When a site that was emptied or added serves reads and votes. */
final class LearnerAdmissionTest {
  private final ScriptedSites sites =
      ScriptedSites.startSitesWithoutRouting(RunParameters.createDefault(1, 2, 12));
  private final KeyHistory key = sites.getKey(0);
  private final int firstWrite = sites.writeKey(sites.siteA, key);

  LearnerAdmissionTest() {
    sites.runForSeconds(3);
  }

  @Test
  void refilledSinkServesNothingUntilTheOtherSinkAnswers() {
    sites.isolateSite(sites.siteB);
    sites.wipeSite(sites.siteC);
    sites.isolateSite(sites.siteB);
    sites.runForSeconds(15);

    assertLearner(sites.siteA, sites.siteC, null);
    assertThat(sites.getStatus(sites.siteC).waiting().cause()).contains("until site-b confirms");

    sites.checkConvergence();
    assertThat(sites.getStatus(sites.siteC).voter()).isTrue();
  }

  @Test
  void refilledSinkDoesNotServeTheValuesOfADeposedSource() {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    int write = sites.writeKey(sites.siteB, key);
    sites.waitUntil(() -> sites.readKey(sites.siteC, key) == write);
    sites.wipeSite(sites.siteC);
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.runForSeconds(15);

    assertLearner(sites.siteA, sites.siteC, null);

    sites.checkConvergence();
    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(write);
  }

  @Test
  void sinkIsAdmittedAfterASwitchoverDuringItsRefill() {
    sites.wipeSite(sites.siteC);
    sites.isolateSite(sites.siteC);
    sites.switchSource(sites.siteA, sites.siteB);

    sites.deployment.network.healAll();

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(firstWrite);
  }

  @Test
  void sinkThatAForcedPromotionHasMissedNeedsAReset() {
    sites.isolateSite(sites.siteB);
    int lostWrite = sites.writeKey(sites.siteA, key);
    sites.waitUntil(() -> sites.readKey(sites.siteC, key) == lostWrite);
    sites.wipeSite(sites.siteC);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    sites.deployment.network.healAll();
    sites.runForSeconds(20);
    assertLearner(sites.siteB, sites.siteC, Command.SINK_RESET);
    String epochId = sites.getStatus(sites.siteB).epochId();

    Operator operator = sites.deployment.operator;
    assertThat(
            operator.awaitResult(operator.resetSink(sites.siteB, sites.siteC, /* force= */ false)))
        .isPresent();

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(firstWrite);
    assertThat(sites.getStatus(sites.siteB).epochId()).isEqualTo(epochId);
  }

  @Test
  void sinkThatWasReconciledAfterAForcedPromotionIsAdmitted() {
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    sites.checkConvergence();
    sites.runForSeconds(5);

    sites.wipeSite(sites.siteC);

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(sites.readKey(sites.siteB, key));
  }

  @Test
  void emptiedSinkNeedsNoResetAfterTheAdmissionOfANewSite() {
    var fourSites = new ScriptedSites(1, RunParameters.createDefault(1, 2, 12).withFourthSite());
    Site newSite = fourSites.deployment.sites.getLast();
    fourSites.dropMessages(newSite, SourceMessage.class);
    fourSites.deployment.startNodes();
    int write = fourSites.writeKey(fourSites.siteA, fourSites.getKey(0));
    fourSites.runForSeconds(5);
    fourSites.wipeSite(fourSites.siteC);
    fourSites.dropMessages(fourSites.siteC, SourceMessage.class);
    fourSites.waitUntil(() -> fourSites.getStatus(newSite).voter());

    fourSites.deliverAllMessages();

    assertThat(fourSites.readKey(fourSites.siteC, fourSites.getKey(0))).isEqualTo(write);
  }

  @Test
  void twoEmptiedSinksNeedAForcedReset() {
    sites.wipeSite(sites.siteB);
    sites.wipeSite(sites.siteC);
    sites.runForSeconds(15);
    assertLearner(sites.siteA, sites.siteB, Command.SINK_RESET_FORCE);
    assertThat(awaitFailure(sites.siteA, site -> site.resetSink(sites.siteB.name, true, false)))
        .hasMessageContainingAll("site-c has lost its data too", "--force");

    sites.runCommand(
        sites.siteA, site -> site.resetSink(sites.siteB.name, true, /* force= */ true));
    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(firstWrite);
    sites.runForSeconds(5);
    assertLearner(sites.siteA, sites.siteC, Command.SINK_RESET);
    sites.runCommand(
        sites.siteA, site -> site.resetSink(sites.siteC.name, true, /* force= */ false));

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(firstWrite);
  }

  @Test
  void resetSinkIsAdmittedWhileTheOtherIsCutOff() {
    sites.isolateSite(sites.siteB);
    Operator operator = sites.deployment.operator;

    assertThat(operator.awaitResult(operator.resetSink(sites.siteA, sites.siteC))).isPresent();
    sites.waitUntil(() -> !sites.getStatus(sites.siteC).voter());

    sites.waitUntil(() -> sites.getStatus(sites.siteC).voter());
  }

  @Test
  void resetSinkIsAdmittedByTheNextSource() {
    Operator operator = sites.deployment.operator;
    sites.deployment.packets.filter = (_, toSite, _, _) -> toSite.equals(sites.siteC);
    assertThat(operator.awaitResult(operator.resetSink(sites.siteA, sites.siteC))).isPresent();
    sites.waitUntil(() -> !sites.getStatus(sites.siteC).voter());
    sites.switchSource(sites.siteA, sites.siteB);

    sites.deployment.packets.filter = (_, _, _, _) -> false;

    sites.waitUntil(() -> sites.getStatus(sites.siteC).voter());
  }

  @Test
  void failoverBesideALearnerNeedsForce() {
    sites.wipeSite(sites.siteC);
    sites.isolateSite(sites.siteA);
    sites.runForSeconds(5);

    assertThat(awaitFailure(sites.siteB, site -> site.promoteSite(false, 0)))
        .hasMessageContainingAll("site-c is a learner", "--force");
  }

  @Test
  void addedSiteThatWasPromotedInADrillDeposesNoSource() {
    sites.deployment.history.quorumOverridden = true;
    sites.siteC.membershipChanged = true;
    sites.runCommand(sites.siteA, site -> site.getMembership().removeSink(sites.siteC.name));
    sites.forcePromotion(sites.siteC, 0);
    int drillWrite = sites.writeKey(sites.siteC, key);

    assertThat(awaitFailure(sites.siteA, site -> addSiteC(site, /* force= */ false)))
        .hasMessageContaining("`sink add site-c --force`");
    sites.runForSeconds(10);
    assertThat(sites.getStatus(sites.siteB).epoch()).isOne();
    assertThat(sites.getSinkStatus(sites.siteA, sites.siteC).member()).isFalse();

    sites.runCommand(sites.siteA, site -> addSiteC(site, /* force= */ true));
    sites.waitUntil(() -> sites.getSinkStatus(sites.siteA, sites.siteC).member());

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(firstWrite);
    assertThat(sites.listLostWrites(sites.siteC)).containsExactly(drillWrite);
    assertThat(sites.getStatus(sites.siteA).role()).isEqualTo(SiteStatus.Role.SOURCE);
  }

  @Test
  void newSiteServesNothingUntilTheOtherSinkHasStoredItsAddition() {
    var twoSites = new ScriptedSites(1, RunParameters.createDefault(1, 1, 12));
    twoSites.deployment.history.quorumOverridden = true;
    twoSites.isolateSite(twoSites.siteC);
    twoSites.deployment.startNodes();
    int write = twoSites.writeKey(twoSites.siteA, twoSites.getKey(0));
    twoSites.runCommand(
        twoSites.siteA, site -> site.getMembership().removeSink(twoSites.siteC.name));
    twoSites.connectOnly(twoSites.siteA, twoSites.siteC);

    twoSites.runCommand(twoSites.siteA, site -> addSink(site, twoSites.siteC, /* force= */ false));
    twoSites.runForSeconds(15);

    assertThat(twoSites.getStatus(twoSites.siteC).waiting().cause())
        .contains("serves no reads until");
    twoSites.deployment.network.healAll();
    assertThat(twoSites.readKey(twoSites.siteC, twoSites.getKey(0))).isEqualTo(write);
  }

  @Test
  void deposedSourceDoesNotAdmitAnEmptiedSiteThatItHasNeverSeen() {
    var started = new ScriptedSites(1, RunParameters.createDefault(1, 1, 12));
    KeyHistory writtenKey = started.getKey(0);
    started.isolateSite(started.siteC);
    started.deployment.startNodes();
    started.replicateWrite(started.siteA, writtenKey, started.siteB);
    started.connectOnly(started.siteB, started.siteC);
    started.forcePromotion(started.siteB, 0);
    int write = started.writeKey(started.siteB, writtenKey);
    started.runForSeconds(10);
    started.runCommand(
        started.siteB, site -> site.getMembership().removeSink(started.siteA.name, true));
    started.requireResult(
        started.deployment.operator.resetSink(started.siteB, started.siteC, /* force= */ true));
    started.waitUntil(() -> started.readKey(started.siteC, writtenKey) == write);

    started.wipeSite(started.siteC);
    started.connectOnly(started.siteA, started.siteC);
    started.runForSeconds(15);

    assertThat(started.getStatus(started.siteC).waiting().cause())
        .contains("until site-b confirms");
  }

  @Test
  void emptiedSinkNeedsAResetIfTheForcedSourceHasLostItsMembers() {
    var twoSites = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 12).withSiteCount(2));
    Backups.Backup backup = twoSites.createBackup(twoSites.siteA);
    twoSites.replicateWrite(twoSites.siteA, twoSites.getKey(0), twoSites.siteB);
    twoSites.isolateAllSites();
    twoSites.wipeSite(twoSites.siteA);
    twoSites.startRestore(twoSites.siteA, backup, /* asSource= */ false);
    twoSites.waitUntil(twoSites.deployment.operator::isIdle);
    twoSites.forcePromotion(twoSites.siteA, 0);
    twoSites.wipeSite(twoSites.siteB);

    twoSites.deployment.network.healAll();
    twoSites.runForSeconds(20);

    assertThat(twoSites.getStatus(twoSites.siteB).waiting().requiredCommand())
        .isEqualTo(Command.SINK_RESET);
    twoSites.checkConvergence();
  }

  @Test
  void emptiedSinkNeedsAResetIfTheForcedSourceHasMissedItsAdmission() {
    var started = new ScriptedSites(1, RunParameters.createDefault(1, 1, 12));
    KeyHistory writtenKey = started.getKey(0);
    started.isolateSite(started.siteC);
    started.deployment.startNodes();
    started.replicateWrite(started.siteA, writtenKey, started.siteB);
    // The admission needs the confirmation of site-b, which is cut off before it hears of it.
    started.deployment.setLatency(started.siteA, started.siteB, 300);
    started.deployment.setLatency(started.siteC, started.siteB, 300);
    started.deployment.network.healAll();
    started.waitUntil(() -> started.getLog(started.siteC).hasData);
    started.isolateSite(started.siteB);
    started.replicateWrite(started.siteA, writtenKey, started.siteC);
    started.wipeSite(started.siteC);
    started.connectOnly(started.siteB, started.siteC);

    started.forcePromotion(started.siteB, 0);
    started.deployment.network.healAll();
    started.runForSeconds(20);

    assertThat(started.getStatus(started.siteC).waiting().requiredCommand())
        .isEqualTo(Command.SINK_RESET);
  }

  @Test
  void emptiedSinkNeedsAResetIfOnlyALearnerHasKeptTheMembers() {
    Backups.Backup backup = sites.createBackup(sites.siteA);
    sites.replicateWrite(sites.siteA, key, sites.siteC);
    sites.dropMessages(sites.siteB, SourceMessage.class);
    sites.wipeSite(sites.siteB);
    sites.runForSeconds(10);
    sites.isolateAllSites();
    sites.wipeSite(sites.siteA);
    sites.wipeSite(sites.siteC);
    sites.startRestore(sites.siteA, backup, /* asSource= */ false);
    sites.waitUntil(sites.deployment.operator::isIdle);

    sites.deployment.network.healAll();
    sites.runForSeconds(5);

    sites.forcePromotion(sites.siteA, 0);
    sites.deliverAllMessages();
    sites.runForSeconds(20);

    assertThat(sites.getStatus(sites.siteC).waiting().requiredCommand())
        .isIn(Command.SINK_RESET, Command.SINK_RESET_FORCE);
  }

  @Test
  void emptiedSinkNeedsAResetIfTheSitesWithTheMembersDoNotAnswer() {
    Backups.Backup backup = sites.createBackup(sites.siteA);
    sites.replicateWrite(sites.siteA, key, sites.siteC);
    sites.isolateAllSites();
    sites.wipeSite(sites.siteA);
    sites.wipeSite(sites.siteC);
    sites.startRestore(sites.siteA, backup, /* asSource= */ false);
    sites.waitUntil(sites.deployment.operator::isIdle);
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.runForSeconds(5);

    sites.forcePromotion(sites.siteA, 0);
    sites.removeSink(sites.siteA, sites.siteB, /* force= */ true);
    sites.runForSeconds(20);

    assertThat(sites.getStatus(sites.siteC).waiting().requiredCommand())
        .isIn(Command.SINK_RESET, Command.SINK_RESET_FORCE);
  }

  @Test
  void emptiedSiteNeedsAResetIfAPromotionHasPassedItWhileItWasJoining() {
    sites.dropMessages(sites.siteB, SourceMessage.class);
    sites.replicateWrite(sites.siteA, key, sites.siteC);
    sites.runForSeconds(3);
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.isolateSite(sites.siteC);
    sites.addSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.runForSeconds(1);
    sites.isolateAllSites();
    sites.wipeSite(sites.siteC);

    // Either of two members can be promoted without force.
    sites.promoteSite(sites.siteB, 0);
    sites.deliverAllMessages();
    sites.deployment.network.healAll();
    sites.runForSeconds(20);

    assertThat(sites.getStatus(sites.siteC).waiting().requiredCommand())
        .isEqualTo(Command.SINK_RESET);
  }

  @Test
  void learnerPromisesTheRaiseOfItsSourceThatWasRemoved() {
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.runForSeconds(1);
    sites.isolateSite(sites.siteC);
    sites.addSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.dropMessages(sites.siteB, SourceMessage.class);
    sites.wipeSite(sites.siteB);
    sites.runForSeconds(10);
    sites.isolateAllSites();
    sites.wipeSite(sites.siteA);
    sites.forcePromotion(sites.siteC, 0);

    sites.checkConvergence();
  }

  @Test
  void resetContinuesAfterItsSourceIsPromotedAgain() {
    Operator operator = sites.deployment.operator;
    sites.deployment.packets.filter = (_, toSite, _, _) -> toSite.equals(sites.siteC);
    assertThat(operator.awaitResult(operator.resetSink(sites.siteA, sites.siteC))).isPresent();
    sites.waitUntil(() -> !sites.getStatus(sites.siteC).voter());

    sites.forcePromotion(sites.siteA, sites.getStatus(sites.siteA).epoch());
    sites.deliverAllMessages();

    sites.waitUntil(() -> sites.getStatus(sites.siteC).voter());
  }

  @Test
  void resetContinuesAfterItsSinkIsEmptied() {
    sites.dropMessages(sites.siteC, SourceMessage.Check.class);
    sites.requireResult(sites.deployment.operator.resetSink(sites.siteA, sites.siteC));
    sites.runForSeconds(5);
    assertThat(sites.getStatus(sites.siteC).voter()).isFalse();

    sites.wipeSite(sites.siteC);
    sites.deliverAllMessages();

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(firstWrite);
  }

  @Test
  void candidateThatIsRemovedAfterTheAnswersOfItsMajorityStaysAMember() {
    Deployment deployment = sites.deployment;
    deployment.setLatency(sites.siteB, sites.siteA, 400);
    deployment.setLatency(sites.siteC, sites.siteA, 400);
    // The drain fails, so the source is not the first to promise.
    sites.dropMessages(sites.siteB, SourceMessage.class);
    sites.writeKey(sites.siteA, key);
    // For up to 12 s the link takes the new latency for congestion, and pauses the whole site.
    sites.runForSeconds(15);
    var promotion = deployment.operator.forcePromotion(sites.siteB, 1);
    // Like the promotion, the removal first asks the other site, which takes a round trip.
    sites.runForSeconds(0.35);
    var removal = deployment.operator.removeSink(sites.siteA, sites.siteB, /* force= */ true);
    sites.waitUntilEpochEntered(sites.siteB, 2);
    assertThat(sites.siteA.document.membership().isMember(sites.siteB.name)).isTrue();
    // The candidate waits for the answer of site-a, and meanwhile hears of its own removal.
    sites.requireResult(removal);
    sites.requireResult(promotion);
    sites.deliverAllMessages();
    sites.isolateSite(sites.siteA);

    sites.removeSink(sites.siteB, sites.siteA, /* force= */ true);

    // This needs a majority for the previous change.
    sites.removeSink(sites.siteB, sites.siteC, /* force= */ false);

    assertThat(sites.getStatus(sites.siteB).sinks()).isEmpty();
  }

  @Test
  void readdedSiteIsNoMemberUntilTheOtherOfTwoSitesHasStoredThat() {
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.runForSeconds(1);
    sites.isolateSite(sites.siteB);
    sites.addSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.runForSeconds(10);

    assertThat(sites.getSinkStatus(sites.siteA, sites.siteC).member()).isFalse();

    sites.deployment.network.healAll();
    sites.waitUntil(() -> sites.getSinkStatus(sites.siteA, sites.siteC).member());
  }

  @Test
  void resetOfAStreamingSinkReleasesItsQuarantinedKeys() {
    sites.isolateSite(sites.siteB);
    sites.replicateWrite(sites.siteA, key, sites.siteC);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    sites.deployment.network.healAll();
    sites.runForSeconds(10);
    assertThat(sites.isDiverged(sites.siteC, key)).isTrue();
    Operator operator = sites.deployment.operator;

    assertThat(
            operator.awaitResult(operator.resetSink(sites.siteB, sites.siteC, /* force= */ false)))
        .isPresent();

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(firstWrite);
  }

  @Test
  void siteWhoseResetWasWithdrawnIsAdmitted() {
    Operator operator = sites.deployment.operator;
    sites.deployment.history.quorumOverridden = true;
    sites.deployment.packets.filter = (_, toSite, _, _) -> toSite.equals(sites.siteC);
    assertThat(operator.awaitResult(operator.resetSink(sites.siteA, sites.siteC))).isPresent();
    sites.waitUntil(() -> !sites.getStatus(sites.siteC).voter());
    sites.runCommand(sites.siteA, site -> site.getMembership().removeSink(sites.siteC.name));
    sites.runCommand(sites.siteA, site -> addSiteC(site, /* force= */ false));

    sites.deployment.packets.filter = (_, _, _, _) -> false;

    sites.waitUntil(() -> sites.getStatus(sites.siteC).voter());
  }

  @Test
  void forcedAdditionOverridesASiteThatHasRemovedTheSource() {
    sites.deployment.history.quorumOverridden = true;
    sites.runCommand(sites.siteA, site -> site.getMembership().removeSink(sites.siteC.name));
    sites.forcePromotion(sites.siteC, 0);
    sites.runCommand(sites.siteC, site -> site.getMembership().removeSink(sites.siteA.name, true));
    sites.runCommand(sites.siteC, site -> site.getMembership().removeSink(sites.siteB.name, true));
    sites.runCommand(sites.siteC, site -> addSink(site, sites.siteA, /* force= */ false));

    sites.runCommand(sites.siteA, site -> addSiteC(site, /* force= */ true));

    sites.waitUntil(() -> sites.getSinkStatus(sites.siteA, sites.siteC).member());
  }

  @Test
  void forcedAdditionAtASinkLetsTheSiteConnectThatItsLostSourceHasRemoved() {
    sites.isolateSite(sites.siteB);
    sites.removeSink(sites.siteA, sites.siteB, /* force= */ false);
    sites.forcePromotion(sites.siteB, 0);
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.removeSink(sites.siteB, sites.siteA, /* force= */ true);
    sites.removeSink(sites.siteB, sites.siteC, /* force= */ true);
    sites.deployment.network.healAll();
    Operator operator = sites.deployment.operator;
    assertThat(sites.requireRefusal(operator.addSink(sites.siteC, sites.siteB, /* force= */ false)))
        .contains("site-c is a sink");

    sites.addSink(sites.siteC, sites.siteB, /* force= */ true);
    sites.addSink(sites.siteB, sites.siteC, /* force= */ true);

    sites.waitUntilFollowing(sites.siteC, sites.siteB);
    sites.replicateWrite(sites.siteB, sites.getKey(0), sites.siteC);
  }

  @Test
  void siteThatCrashesAfterItsPartitionsWereAdmittedHasLostNoDisks() {
    sites.wipeSite(sites.siteC);
    SiteNode node = sites.siteC.nodes.getFirst();
    while (!sites.getLog(sites.siteC).hasData) {
      sites.deployment.simulator.runFor(Duration.ofNanos(20_000));
    }
    node.killProcess();
    sites.switchSource(sites.siteA, sites.siteB);
    sites.wipeSite(sites.siteA);
    sites.runForSeconds(5);
    node.startProcess();

    sites.waitUntil(() -> sites.tryRead(sites.siteA, sites.getKey(0)));
  }

  @Test
  void sourceReportsThatASinkRefusesItAlthoughAnotherCouldRelay() {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.removeSink(sites.siteB, sites.siteA, /* force= */ false);
    sites.wipeSite(sites.siteB);
    sites.deployment.cutLink(sites.siteB, sites.siteC);
    sites.deployment.healLink(sites.siteA, sites.siteB);
    sites.runForSeconds(10);
    sites.deployment.network.healAll();
    sites.runForSeconds(20);

    assertThat(sites.getSinkProgress(sites.siteA, sites.siteC).cause()).contains("does not list");
  }

  @Test
  void raiseAsksAMemberThatWasAddedAfterItBegan() {
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    sites.removeSink(sites.siteB, sites.siteA, /* force= */ true);
    sites.deployment.healLink(sites.siteB, sites.siteC);
    sites.waitUntilEpochEntered(sites.siteC, 2);
    sites.deployment.forEachHostPair(sites.siteB, sites.siteC, sites.deployment.network::block);
    sites.runForSeconds(1);
    sites.deployment.healLink(sites.siteA, sites.siteB);

    sites.addSink(sites.siteB, sites.siteA, /* force= */ true);

    sites.waitUntil(() -> Epochs.hasMajorityLevel(sites.getLog(sites.siteB).position.epoch()));
  }

  @Test
  void removalWithoutAMajorityBlocksTheNextUnlessItIsForced() {
    sites.deployment.history.quorumOverridden = true;
    sites.isolateAllSites();

    assertThat(awaitFailure(sites.siteA, site -> site.getMembership().removeSink(sites.siteC.name)))
        .hasMessageContaining("no majority of [site-a, site-b] has stored its removal");
    assertThat(awaitFailure(sites.siteA, site -> site.getMembership().removeSink(sites.siteB.name)))
        .hasMessageContaining("--force");
    assertThat(sites.getStatus(sites.siteA).sinks())
        .extracting(SiteStatus.Sink::name)
        .containsExactly("site-b");

    assertThat(
            sites
                .runCommand(
                    sites.siteA, site -> site.getMembership().removeSink(sites.siteB.name, true))
                .sinks())
        .isEmpty();
  }

  private CompletableFuture<?> addSiteC(SiteOperations operations, boolean force) {
    return addSink(operations, sites.siteC, force);
  }

  private static CompletableFuture<?> addSink(SiteOperations operations, Site sink, boolean force) {
    List<Address> addresses =
        sink.nodes.stream().map(node -> node.getClusterNode().addresses().link()).toList();
    return operations.getMembership().addSink(sink.name, addresses, force);
  }

  private void assertLearner(Site source, Site learner, Command expectedCommand) {
    WaitCause waitCause = sites.getStatus(learner).waiting();

    assertThat(waitCause).isNotNull();
    assertThat(waitCause.requiredCommand()).isEqualTo(expectedCommand);
    assertThat(sites.getSinkStatus(source, learner).waiting()).isEqualTo(waitCause);
    assertThat(sites.tryOperation(sites.findLeader(learner), Kind.READ, key).succeeded).isFalse();
  }

  private <T> Throwable awaitFailure(
      Site site, Function<SiteOperations, CompletableFuture<T>> command) {
    CompletableFuture<T> result = sites.deployment.operator.submitCommand(site, command);
    sites.waitUntil(result::isDone);
    assertThat(result).isCompletedExceptionally();
    return result.exceptionNow();
  }
}
