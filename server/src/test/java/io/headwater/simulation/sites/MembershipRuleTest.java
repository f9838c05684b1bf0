package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.WaitCause;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.simulation.sites.ClientOperation.Kind;
import org.junit.jupiter.api.Test;

/**
 * Removed, added and emptied sites. A comment names the macro of model/takeover.pml that removes
 * the rule under test.
 */
final class MembershipRuleTest {
  private ScriptedSites sites = ScriptedSites.startSites(1);

  /** WITHOUT_ADMISSION_ROUND */
  @Test
  void emptiedSiteServesNothingOfADeposedSource() {
    KeyHistory key = sites.getKey(0);
    int write = deposeIsolatedSource(key);
    sites.connectOnly(sites.siteA, sites.siteB);

    sites.wipeSite(sites.siteB);
    sites.runForSeconds(30);

    assertThat(sites.tryRead(sites.siteB, key)).isFalse();
    sites.checkConvergenceWithoutApply();
    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(write);
    assertThat(sites.siteB.resetRequested).isFalse();
  }

  /** WITHOUT_SINGLE_LEARNER */
  @Test
  void twoEmptiedSitesDoNotConfirmADeposedSourceToEachOther() {
    KeyHistory key = sites.getKey(0);
    deposeIsolatedSource(key);

    sites.wipeSite(sites.siteB);
    sites.wipeSite(sites.siteC);
    sites.deployment.network.healAll();
    sites.runForSeconds(30);

    assertThat(sites.tryRead(sites.siteB, key)).isFalse();
    assertThat(sites.tryRead(sites.siteC, key)).isFalse();
    assertThat(sites.getSinkStatus(sites.siteA, sites.siteB).waiting().requiredCommand())
        .isEqualTo(WaitCause.Command.SINK_RESET_FORCE);
    sites.checkConvergence();
  }

  /** WITHOUT_RECONCILIATION */
  @Test
  void siteThatLostItsQuarantineWithItsDisksNeedsAReset() {
    KeyHistory key = sites.getKey(0);
    sites.isolateSite(sites.siteB);
    sites.replicateWrite(sites.siteA, key, sites.siteC);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    sites.deployment.network.healAll();
    sites.waitUntilFollowing(sites.siteC, sites.siteB);
    sites.runForSeconds(10);
    assertThat(sites.isDiverged(sites.siteC, key)).isTrue();

    sites.wipeSite(sites.siteC);
    sites.runForSeconds(30);

    assertThat(sites.tryRead(sites.siteC, key)).isFalse();
    assertThat(sites.getSinkStatus(sites.siteB, sites.siteC).waiting().requiredCommand())
        .isEqualTo(WaitCause.Command.SINK_RESET);
    sites.checkConvergence();
  }

  /** A forced branch can win after the epoch in which the emptied site was last a copy. */
  @Test
  void emptiedSourceNeedsAResetOnceAnEarlierForcedBranchHasWon() {
    KeyHistory key = sites.getKey(0);
    sites.isolateSite(sites.siteC);
    sites.replicateWrite(sites.siteA, key, sites.siteB);
    sites.forcePromotion(sites.siteC, 0);
    sites.deployment.packets.filter = (_, _, _, message) -> message instanceof SourceMessage;
    sites.writeKey(sites.siteA, sites.getKey(1));
    // Site A answers, so the epoch has a majority. Without a drain, site A serves nothing as a
    // sink.
    sites.forcePromotion(sites.siteB, 1);
    sites.runForSeconds(6);
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.wipeSite(sites.siteB);
    sites.runForSeconds(10);
    sites.deliverAllMessages();
    sites.promoteSite(sites.siteA, 0);

    sites.deployment.network.healAll();
    sites.runForSeconds(30);

    assertThat(sites.readKey(sites.siteA, key)).isEqualTo(-1);
    assertThat(sites.tryRead(sites.siteB, key)).isFalse();
    sites.checkConvergence();
  }

  /** WITHOUT_SHOWN_POSITION_AT_ADMISSION */
  @Test
  void admittedSiteRefusesWhatAForcedPromotionLacks() {
    KeyHistory key = sites.getKey(0);
    sites.dropMessages(sites.siteB, SourceMessage.class);
    sites.replicateWrite(sites.siteA, key, sites.siteC);
    sites.wipeSite(sites.siteC);
    sites.waitUntil(() -> sites.getLog(sites.siteC).hasData);
    sites.isolateAllSites();
    sites.deliverAllMessages();
    sites.forcePromotion(sites.siteB, 0);

    sites.deployment.healLink(sites.siteB, sites.siteC);
    sites.waitUntilFollowing(sites.siteC, sites.siteB);

    assertThat(sites.isDiverged(sites.siteC, key)).isTrue();
    sites.checkConvergence();
  }

  @Test
  void admitsASinkThatWasRefilledDuringASwitchoverWithoutAReset() {
    KeyHistory key = sites.getKey(0);
    int write = sites.replicateWrite(sites.siteA, key, sites.siteB, sites.siteC);
    sites.dropMessages(sites.siteC, SourceMessage.Check.class);
    sites.wipeSite(sites.siteC);
    sites.runForSeconds(10);
    sites.switchSource(sites.siteA, sites.siteB);

    sites.deliverAllMessages();

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(write);
    sites.checkConvergence();
    assertThat(sites.siteC.resetRequested).isFalse();
  }

  /** WITHOUT_MEMBER_CHECK */
  @Test
  void promotionOfARemovedSiteAffectsNoMember() {
    KeyHistory key = sites.getKey(0);
    int write = sites.replicateWrite(sites.siteA, key, sites.siteB, sites.siteC);
    runDrill(key);

    sites.runForSeconds(30);

    assertThat(sites.getLog(sites.siteA).isSource()).isTrue();
    assertThat(sites.readKey(sites.siteA, key)).isEqualTo(write);
    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(write);
  }

  /** Bug 486, with two sites as in its report. */
  @Test
  void addingASiteThatWasPromotedInADrillDeposesNoSource() {
    sites = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 12).withSiteCount(2));
    KeyHistory key = sites.getKey(0);
    int write = sites.replicateWrite(sites.siteA, key, sites.siteB);
    runDrill(key);
    int laterWrite = sites.writeKey(sites.siteA, sites.getKey(1));

    var addition = sites.deployment.operator.addSink(sites.siteA, sites.siteB, /* force= */ false);
    assertThat(sites.requireRefusal(addition)).contains("--force");
    sites.runForSeconds(15);
    assertThat(sites.tryWrite(sites.siteA, sites.getKey(2))).isTrue();
    sites.addSink(sites.siteA, sites.siteB, /* force= */ true);

    sites.checkConvergenceWithoutApply();
    assertThat(sites.getLog(sites.siteA).isSource()).isTrue();
    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(write);
    assertThat(sites.readKey(sites.siteB, sites.getKey(1))).isEqualTo(laterWrite);
  }

  /** WITHOUT_REPAIR_BEFORE_ADDITION */
  @Test
  void addedSiteIsNoDonorBeforeItsRepair() {
    KeyHistory key = sites.getKey(0);
    int write = sites.replicateWrite(sites.siteA, key, sites.siteB, sites.siteC);
    runDrill(key);
    sites.deployment.packets.filter =
        (fromSite, _, _, message) ->
            fromSite.equals(sites.siteA.name) && message instanceof SourceMessage;
    var _ = sites.deployment.operator.addSink(sites.siteA, sites.siteB, /* force= */ true);
    sites.runForSeconds(10);
    sites.connectOnly(sites.siteB, sites.siteC);

    sites.promoteSite(sites.siteC, 0);

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(write);
    sites.checkConvergence();
  }

  /** WITHOUT_VOTER_DONORS */
  @Test
  void emptiedSiteThatFollowedARemovedSiteIsNoDonor() {
    sites = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 12).withFourthSite());
    Site siteD = sites.deployment.sites.getLast();
    KeyHistory key = sites.getKey(0);
    int write = sites.replicateWrite(sites.siteA, key, sites.siteB, sites.siteC, siteD);
    runDrill(key);
    sites.splitSites(sites.siteB, sites.siteC);
    sites.wipeSite(sites.siteC);
    sites.runForSeconds(20);
    sites.deployment.network.healAll();
    sites.runForSeconds(5);

    sites.promoteSite(siteD, 0);

    assertThat(sites.readKey(siteD, key)).isEqualTo(write);
    assertThat(sites.readKey(sites.siteA, key)).isEqualTo(write);
  }

  /** WITHOUT_COMMITTED_MEMBERS */
  @Test
  void isolatedSourceCannotMakeItselfAMajority() {
    KeyHistory key = sites.getKey(0);
    int write = deposeIsolatedSource(key);
    Operator operator = sites.deployment.operator;

    sites.requireRefusal(operator.removeSink(sites.siteA, sites.siteB, /* force= */ false));
    sites.requireRefusal(operator.removeSink(sites.siteA, sites.siteC, /* force= */ false));

    sites.checkConvergenceWithoutApply();
    assertThat(sites.readKey(sites.siteA, key)).isEqualTo(write);
  }

  /** WITHOUT_NEWEST_MEMBERS */
  @Test
  void candidateCountsTheMembersThatAnotherVoterKnows() {
    sites = new ScriptedSites(1, RunParameters.createDefault(1, 1, 12).withSiteCount(4));
    Site siteD = sites.deployment.sites.getLast();
    sites.startNodes();
    sites.removeSink(sites.siteA, siteD, /* force= */ false);
    sites.runForSeconds(5);
    // Site D has its data, so it needs no answer from site B, which misses the new members.
    sites.isolateSite(sites.siteB);
    sites.addSink(sites.siteA, siteD, /* force= */ false);
    sites.waitUntil(() -> sites.getSinkStatus(sites.siteA, siteD).member());
    sites.runForSeconds(5);
    sites.splitSites(sites.siteA, siteD);
    sites.replicateWrite(sites.siteA, sites.getKey(0), siteD);
    sites.runForSeconds(5);

    assertThat(sites.requireRefusedPromotion(sites.siteB)).contains("--force", siteD.name);

    sites.checkConvergence();
  }

  /** Promotes site C without site A, and returns its write of {@code key}, which site B shows. */
  private int deposeIsolatedSource(KeyHistory key) {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteC, 0);
    int write = sites.replicateWrite(sites.siteC, key, sites.siteB);
    sites.runForSeconds(3);
    return write;
  }

  /** Removes site B, promotes it and replaces {@code key} there. */
  private void runDrill(KeyHistory key) {
    sites.removeSink(sites.siteA, sites.siteB, /* force= */ false);
    sites.runForSeconds(3);
    sites.forcePromotion(sites.siteB, 0);
    sites.runOperation(sites.siteB, Kind.REPLACE, key);
  }
}
