package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.simulation.sites.ClientOperation.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A sink that has shown what a forced promotion lacks. A comment names the macro of
 * model/takeover.pml that removes the rule under test.
 */
final class QuarantineRuleTest {
  private ScriptedSites sites = ScriptedSites.startSites(1);

  /** WITHOUT_QUARANTINE */
  @Test
  void refusesOnlyTheKeyThatItHasShownUntilADiscard() {
    KeyHistory key = sites.getKey(0);
    int oldWrite = sites.replicateWrite(sites.siteA, key, sites.siteB, sites.siteC);
    int otherWrite = sites.replicateWrite(sites.siteA, sites.getKey(1), sites.siteB, sites.siteC);
    int shownWrite = showLeadAndForcePromotion(key);

    assertThat(sites.isDiverged(sites.siteC, key)).isTrue();
    assertThat(sites.readKey(sites.siteC, sites.getKey(1))).isEqualTo(otherWrite);
    assertThat(sites.listLostWrites(sites.siteC)).containsExactly(shownWrite);
    sites.discardLostWrites(sites.siteC);
    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(oldWrite);
    sites.checkConvergence();
  }

  /** WITHOUT_RELEASE_POSITION */
  @Test
  void releasesAnAppliedKeyOnlyWithTheRepeatedWrite() {
    KeyHistory key = sites.getKey(0);
    sites.replicateWrite(sites.siteA, key, sites.siteB, sites.siteC);
    int shownWrite = showLeadAndForcePromotion(key);

    assertThat(sites.applyLostWrites(sites.siteC).appliedCount()).isEqualTo(1);

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(shownWrite);
    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(shownWrite);
    sites.checkConvergence();
  }

  @Test
  void keepsRefusingAKeyThatTheNewSourceHasWritten() {
    KeyHistory key = sites.getKey(0);
    sites.replicateWrite(sites.siteA, key, sites.siteB, sites.siteC);
    showLeadAndForcePromotion(key);

    sites.writeKey(sites.siteB, key);
    sites.runForSeconds(2);

    assertThat(sites.applyLostWrites(sites.siteC).conflictCount()).isEqualTo(1);
    sites.runForSeconds(2);
    assertThat(sites.isDiverged(sites.siteC, key)).isTrue();
    sites.checkConvergence();
  }

  /** The repair of a large group takes many entries, and each one must refuse all its keys. */
  @Test
  void refusesEveryKeyOfALargeGroupFromItsPublicationOn() {
    sites = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 4500));
    List<KeyHistory> keys = sites.deployment.history.partitions.getFirst().keys;
    sites.isolateSite(sites.siteB);
    sites.deployment.clients.submitBurst(sites.siteA, 0, keys.size(), false);
    sites.replicateWrite(sites.siteA, sites.getKey(0), sites.siteC);
    sites.runForSeconds(2);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    sites.deployment.clients.startLoad(5);

    sites.deployment.healLink(sites.siteB, sites.siteC);
    sites.waitUntilFollowing(sites.siteC, sites.siteB);

    assertThat(keys.stream().filter(key -> key.isQuarantined(sites.siteC)).count())
        .isGreaterThan(4000);
    sites.checkConvergence();
  }

  /** WITHOUT_TOMBSTONE_HORIZON */
  @Test
  void refusesAKeyWhoseShownDeleteHasNoTombstoneAnyMore() {
    sites = ScriptedSites.startSitesWithoutTombstones();
    KeyHistory key = sites.getKey(0);
    sites.replicateWrite(sites.siteA, key, sites.siteB, sites.siteC);
    sites.isolateSite(sites.siteB);
    sites.deleteKey(sites.siteA, key);
    sites.waitUntil(
        () -> key.getRecord(sites.siteC) == null && !key.getTimeline(sites.siteC).hasTombstone);

    forceLaggingSink();

    assertThat(sites.isDiverged(sites.siteC, key)).isTrue();
    sites.checkConvergence();
  }

  @Test
  void refusesAValueWhoseDeleteItHasShownTwoPromotionsAgo() {
    sites = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 12).withFourthSite());
    Site siteD = sites.deployment.sites.getLast();
    KeyHistory key = sites.getKey(0);
    sites.isolateSite(sites.siteB);
    sites.replicateWrite(sites.siteA, key, sites.siteC, siteD);
    sites.isolateSite(siteD);
    sites.deleteKey(sites.siteA, key);
    sites.waitUntil(() -> key.getRecord(sites.siteC) == null);
    forceLaggingSink();
    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(-1);

    sites.isolateAllSites();
    sites.forcePromotion(siteD, sites.deployment.history.getHighestEpochNumber());
    sites.deployment.healLink(siteD, sites.siteC);
    sites.waitUntilFollowing(sites.siteC, siteD);

    assertThat(sites.isDiverged(sites.siteC, key)).isTrue();
    sites.checkConvergence();
  }

  /** WITHOUT_QUARANTINE_BLOCKS_FORK. The refusal must also leave the source in place. */
  @Test
  void refusesThePromotionOfASiteWithAQuarantinedKeyAndKeepsTheSource() {
    KeyHistory key = sites.getKey(0);
    showLeadAndForcePromotion(key);
    sites.deployment.network.healAll();
    sites.waitUntilFollowing(sites.siteA, sites.siteB);
    sites.waitUntil(() -> !sites.getStatus(sites.siteB).promotion().revocable());
    long epoch = sites.getLog(sites.siteB).state.getPromise();

    assertThat(sites.requireRefusedPromotion(sites.siteC)).contains("lost-writes");

    assertThat(sites.getLog(sites.siteB).state.getPromise()).isEqualTo(epoch);
    sites.writeKey(sites.siteB, sites.getKey(1));
    assertThat(sites.isDiverged(sites.siteC, key)).isTrue();
    sites.checkConvergence();
  }

  /** WITHOUT_OPERATOR_APPLY. An automatic apply at one sink would revive the key at the other. */
  @Test
  void appliesNothingByItself() {
    sites = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 12).withFourthSite());
    Site siteD = sites.deployment.sites.getLast();
    KeyHistory key = sites.getKey(0);
    sites.isolateSite(sites.siteB);
    sites.replicateWrite(sites.siteA, key, sites.siteC, siteD);
    sites.isolateSite(siteD);
    sites.deleteKey(sites.siteA, key);
    sites.waitUntil(() -> key.getRecord(sites.siteC) == null);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);

    sites.deployment.network.healAll();
    sites.waitUntilFollowing(siteD, sites.siteB);
    sites.runForSeconds(20);

    assertThat(sites.isDiverged(siteD, key)).isTrue();
    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(-1);
    sites.checkConvergence();
  }

  /** WITHOUT_SHOWN_POSITION, and bug 431: the site's own write hides what it has shown. */
  @Test
  void formerSourceRefusesAKeyThatItHasShownAsASink() {
    KeyHistory key = sites.getKey(0);
    promoteSinkThatIsAhead(key);
    sites.writeKey(sites.siteC, key);

    loseSecondSource();

    assertThat(sites.isDiverged(sites.siteC, key)).isTrue();
    sites.checkConvergence();
  }

  /** Bug 431, with {@code lost-writes apply} as the writer. */
  @Test
  void formerSourceRefusesAKeyThatAnAppliedWriteHasReplaced() {
    KeyHistory key = sites.getKey(0);
    int lostWrite = promoteSinkThatIsAhead(key);
    sites.deployment.healLink(sites.siteA, sites.siteC);
    sites.waitUntilFollowing(sites.siteA, sites.siteC);
    assertThat(sites.applyLostWrites(sites.siteA).appliedCount()).isEqualTo(1);
    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(lostWrite);

    loseSecondSource();

    assertThat(sites.isDiverged(sites.siteC, key)).isTrue();
    sites.checkConvergence();
  }

  /** Bug 431, at a source that has no sinks when it writes. */
  @Test
  void formerSourceRefusesAKeyThatItHasWrittenAfterRemovingItsSinks() {
    KeyHistory key = sites.getKey(0);
    promoteSinkThatIsAhead(key);
    sites.removeSink(sites.siteC, sites.siteA, /* force= */ true);
    sites.removeSink(sites.siteC, sites.siteB, /* force= */ true);
    sites.writeKey(sites.siteC, key);
    sites.forcePromotion(sites.siteB, 0);
    sites.deployment.healLink(sites.siteA, sites.siteB);
    sites.waitUntilFollowing(sites.siteA, sites.siteB);

    sites.removeSink(sites.siteB, sites.siteC, /* force= */ false);
    sites.deployment.network.healAll();
    // Site C refuses the connections of a site that it has removed.
    var _ =
        sites.deployment.operator.awaitResult(
            sites.deployment.operator.addSink(sites.siteC, sites.siteB, /* force= */ false));
    sites.addSink(sites.siteB, sites.siteC, /* force= */ true);
    sites.waitUntilFollowing(sites.siteC, sites.siteB);

    assertThat(sites.isDiverged(sites.siteC, key)).isTrue();
    sites.checkConvergence();
  }

  /** A source on older disks reuses versions, so a higher position does not contain a lower one. */
  @Test
  void keepsPromiseThreeAfterASourceOnOlderDisksHasFedTheOtherSink() {
    KeyHistory key = sites.getKey(0);
    sites.replicateWrite(sites.siteA, key, sites.siteB, sites.siteC);
    var olderDisks = SiteDisks.copyDisks(sites.siteA);
    sites.isolateSite(sites.siteC);
    int shownWrite = sites.replicateWrite(sites.siteA, key, sites.siteB);
    sites.isolateAllSites();
    olderDisks.rollBack(sites.deployment);
    sites.deployment.startNodes();
    for (int count = 0; count < 5; count++) {
      sites.writeKey(sites.siteA, sites.getKey(1));
    }
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.replicateWrite(sites.siteA, sites.getKey(1), sites.siteC);
    sites.connectOnly(sites.siteB, sites.siteC);

    Operator operator = sites.deployment.operator;
    boolean refused = operator.awaitResult(operator.promoteSite(sites.siteC, 0)).isEmpty();
    if (refused) {
      sites.forcePromotion(sites.siteC, 0);
    }
    sites.waitUntilFollowing(sites.siteB, sites.siteC);

    assertThat(refused).as("the promotion without force was refused").isTrue();
    assertThat(sites.isDiverged(sites.siteB, key)).isTrue();
    assertThat(sites.listLostWrites(sites.siteB)).containsExactly(shownWrite);
    sites.checkConvergence();
  }

  /** Returns a write of {@code key} that site C has shown and the new source B lacks. */
  private int showLeadAndForcePromotion(KeyHistory key) {
    sites.isolateSite(sites.siteB);
    int write = sites.replicateWrite(sites.siteA, key, sites.siteC);
    forceLaggingSink();
    return write;
  }

  private void forceLaggingSink() {
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    sites.deployment.healLink(sites.siteB, sites.siteC);
    sites.waitUntilFollowing(sites.siteC, sites.siteB);
  }

  /**
   * Promotes the isolated site C, which has shown a write of {@code key} that site B lacks. Returns
   * a later write that only site A has.
   */
  private int promoteSinkThatIsAhead(KeyHistory key) {
    sites.replicateWrite(sites.siteA, key, sites.siteB, sites.siteC);
    sites.isolateSite(sites.siteB);
    sites.replicateWrite(sites.siteA, key, sites.siteC);
    sites.isolateAllSites();
    int lostWrite = sites.runOperation(sites.siteA, Kind.REPLACE, key).writeId;
    sites.forcePromotion(sites.siteC, 0);
    return lostWrite;
  }

  private void loseSecondSource() {
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, sites.deployment.history.getHighestEpochNumber());
    sites.deployment.healLink(sites.siteB, sites.siteC);
    sites.waitUntilFollowing(sites.siteC, sites.siteB);
  }
}
