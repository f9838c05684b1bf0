package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport.EpochWindow;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.simulation.sites.ClientOperation.Kind;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * The executions with which the model refutes a promotion that lacks one of its rules. A comment
 * names the macro of model/takeover.pml that removes the rule.
 */
final class PromotionRuleTest {
  /** So many keys that a repair verifies its slot groups in several steps. */
  private static final RunParameters LARGE_PARTITION =
      RunParameters.createDefault(1, 1, 4500).withBounds(1024, RunParameters.LARGE_BOUND);

  private final ScriptedSites sites = ScriptedSites.startSitesWithoutRouting(1);
  private final Site siteA = sites.siteA;
  private final Site siteB = sites.siteB;
  private final Site siteC = sites.siteC;
  private final KeyHistory key = sites.getKey(0);

  /** WITHOUT_CATCH_UP */
  @Test
  void copiesWhatTheOtherSinkHasShown() {
    sites.isolateSite(siteB);
    int write = sites.replicateWrite(siteA, key, siteC);
    sites.connectOnly(siteB, siteC);

    sites.promoteSite(siteB, 0);

    assertThat(sites.readKey(siteB, key)).isEqualTo(write);
    sites.checkConvergence();
    assertThat(sites.listLostWrites(siteA)).isEmpty();
  }

  /** An override excuses nothing once all sites follow its epoch. */
  @Test
  void keepsShownWritesAndRefusesNoKeyAfterAnEarlierForcedPromotion() {
    sites.isolateAllSites();
    sites.forcePromotion(siteC, 0);
    sites.deployment.network.healAll();
    sites.checkConvergence();
    sites.isolateSite(siteB);
    int write = sites.replicateWrite(siteC, key, siteA);
    sites.connectOnly(siteA, siteB);
    int lostWrite = sites.writeKey(siteC, key);

    sites.promoteSite(siteB, 0);

    assertThat(sites.readKey(siteB, key)).isEqualTo(write);
    sites.checkConvergenceWithoutApply();
    assertThat(sites.listLostWrites(siteC)).containsExactly(lostWrite);
  }

  /** WITHOUT_SINK_FENCE */
  @Test
  void sinkThatHasPromisedTakesNoChangeOfTheFormerSource() {
    sites.connectOnly(siteB, siteC);
    int lostWrite = sites.writeKey(siteA, key);
    sites.dropMessages(siteC, SourceMessage.class);
    sites.promoteSite(siteB, 0);

    sites.connectOnly(siteA, siteC);
    sites.deliverAllMessages();
    sites.runForSeconds(15);

    assertThat(sites.readKey(siteC, key)).isEqualTo(-1);
    sites.checkConvergenceWithoutApply();
    assertThat(sites.listLostWrites(siteA)).containsExactly(lostWrite);
  }

  /** WITHOUT_SOURCE_FENCE */
  @Test
  void sourceThatHasAnsweredTakesNoFurtherWrite() {
    sites.deployment.clients.startLoad(100);
    sites.runForSeconds(1);

    assertThat(sites.promoteSite(siteB, 0).lossless()).isTrue();

    assertThat(sites.tryWrite(siteA, key)).isFalse();
    sites.checkConvergenceWithoutApply();
    assertThat(sites.listLostWrites(siteA)).isEmpty();
  }

  /** WITHOUT_QUORUM */
  @Test
  void refusesAPromotionWithoutAMajorityAndChangesNothing() {
    sites.isolateSite(siteB);
    sites.replicateWrite(siteA, key, siteC);
    long epoch = sites.getLog(siteB).state.getPromise();

    assertThat(sites.requireRefusedPromotion(siteB)).contains("--force", siteC.name);

    assertThat(sites.getLog(siteB).state.getPromise()).isEqualTo(epoch);
    sites.checkConvergence();
    assertThat(sites.getLog(siteA).position.epoch()).isEqualTo(epoch);
  }

  /** WITHOUT_LEARNER */
  @Test
  void emptiedSourceIsNoPartOfAMajority() {
    sites.isolateSite(siteB);
    int write = sites.replicateWrite(siteA, key, siteC);
    sites.connectOnly(siteA, siteB);
    sites.wipeSite(siteA);
    sites.runForSeconds(10);

    assertThat(sites.requireRefusedPromotion(siteB)).contains("--force");

    sites.checkConvergence();
    assertThat(sites.readKey(siteB, key)).isEqualTo(write);
  }

  /** WITHOUT_ATOMIC_FORK */
  @Test
  void candidateShowsNothingThatItHasCopiedBeforeItsFork() {
    var large = ScriptedSites.startSites(LARGE_PARTITION);
    Site candidate = large.siteB;
    KeyHistory earlyKey = large.getFirstGroupKey();
    large.isolateSite(candidate);
    large.writeAllKeys(large.siteA);
    int write = large.replicateWrite(large.siteA, earlyKey, large.siteC);
    large.waitUntilFollowing(large.siteC, large.siteA);
    large.connectOnly(candidate, large.siteC);
    large.dropChecks(candidate, large.getLastGroupKey().key.getSlotGroup());

    CompletableFuture<?> promotion = large.deployment.operator.promoteSite(candidate, 0);
    large.waitUntil(
        () -> !large.getLog(candidate).state.getReplicationState().sink.heldGroups.isEmpty());

    assertThat(large.readKey(candidate, earlyKey)).isEqualTo(-1);
    assertThat(large.tryWrite(candidate, earlyKey)).isFalse();
    large.deliverAllMessages();
    large.requireResult(promotion);
    assertThat(large.readKey(candidate, earlyKey)).isEqualTo(write);
    large.checkConvergence();
  }

  /** WITHOUT_KNOWN_EPOCHS */
  @Test
  void reportsAWindowForAnEpochOfWhichOnlyThePromiseIsLeft() {
    sites.connectOnly(siteA, siteB);
    sites.runForSeconds(5);
    sites.deployment.packets.filter =
        (fromSite, _, _, message) ->
            fromSite.equals(siteB.name) && message instanceof SourceMessage;
    sites.promoteSite(siteB, 0);
    int lostWrite = sites.writeKey(siteB, key);
    sites.connectOnly(siteA, siteC);

    var report = sites.promoteSite(siteC, 0);

    assertThat(report.windows()).extracting(EpochWindow::source).contains(siteB.name);
    assertThat(report.lossWindow().sourceFenced()).isFalse();
    sites.checkConvergenceWithoutApply();
    assertThat(sites.listLostWrites(siteB)).containsExactly(lostWrite);
  }

  /** WITHOUT_FORCED_LEVEL */
  @Test
  void majorityOutranksEarlierForcedPromotions() {
    sites.isolateSite(siteB);
    sites.forcePromotion(siteB, 0);
    int lostWrite = sites.writeKey(siteB, key);
    sites.promoteSite(siteC, 0);
    int write = sites.writeKey(siteC, key);

    sites.checkConvergenceWithoutApply();

    assertThat(sites.getLog(siteC).isSource()).isTrue();
    assertThat(sites.readKey(siteB, key)).isEqualTo(write);
    assertThat(sites.listLostWrites(siteB)).containsExactly(lostWrite);
  }

  /** WITHOUT_STAGING and WITHOUT_POSITION_ORDER */
  @Test
  void promotionTakesNothingFromAnUnfinishedRepair() {
    var small =
        ScriptedSites.startSites(
            RunParameters.createDefault(1, 1, 12).withBounds(1024, RunParameters.LARGE_BOUND));
    KeyHistory repairedKey = small.getKey(0);
    int shownWrite = small.replicateWrite(small.siteA, repairedKey, small.siteB, small.siteC);
    small.isolateAllSites();
    for (int count = 0; count < 40; count++) {
      small.runOperation(small.siteA, Kind.REPLACE, repairedKey);
    }
    small.dropChecks(small.siteB, repairedKey.key.getSlotGroup());
    small.connectOnly(small.siteA, small.siteB);
    small.waitUntil(() -> small.deployment.log.getCount("repair chunks") > 0);
    small.runForSeconds(1);
    assertThat(small.readKey(small.siteB, repairedKey)).isEqualTo(shownWrite);

    small.connectOnly(small.siteB, small.siteC);
    small.deliverAllMessages();
    small.promoteSite(small.siteC, 0);

    assertThat(small.readKey(small.siteC, repairedKey)).isEqualTo(shownWrite);
    small.checkConvergence();
  }

  /** A sink must not treat a group that deletes have emptied as one that never had a position. */
  @Test
  void keepsTheDeletesOfAnEmptiedGroupWhoseRepairWasInterrupted() {
    var small = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 12).withBounds(1024, 1));
    KeyHistory deletedKey = small.getKey(0);
    small.replicateWrite(small.siteA, deletedKey, small.siteB, small.siteC);
    small.isolateSite(small.siteB);
    small.deleteKey(small.siteA, deletedKey);
    small.waitUntil(() -> deletedKey.getRecord(small.siteC) == null);
    small.isolateAllSites();
    for (int count = 0; count < 40; count++) {
      small.runOperation(small.siteA, Kind.REPLACE, deletedKey);
    }
    small.dropChecks(small.siteC, deletedKey.key.getSlotGroup());
    small.connectOnly(small.siteA, small.siteC);
    small.runForSeconds(12);

    small.connectOnly(small.siteB, small.siteC);
    small.deliverAllMessages();
    small.promoteSite(small.siteB, 0);

    assertThat(small.readKey(small.siteB, deletedKey)).isEqualTo(-1);
    small.checkConvergence();
  }

  /** One partition can hold groups of rival epochs, so its history must be a tree. */
  @Test
  void promotesASiteWhoseGroupsAreOnRivalBranches() {
    var large = ScriptedSites.startSites(LARGE_PARTITION);
    KeyHistory earlyKey = large.getFirstGroupKey();
    KeyHistory lateKey = large.getLastGroupKey();
    large.isolateAllSites();
    large.forcePromotion(large.siteB, 0);
    large.writeAllKeys(large.siteB);
    int lateWrite = large.writeKey(large.siteB, lateKey);
    large.forcePromotion(large.siteA, 2);
    large.writeAllKeys(large.siteA);
    int earlyWrite = large.writeKey(large.siteA, earlyKey);
    large.connectOnly(large.siteB, large.siteC);
    large.waitUntilFollowing(large.siteC, large.siteB);
    large.dropChecks(large.siteC, lateKey.key.getSlotGroup());
    large.connectOnly(large.siteA, large.siteC);
    large.waitUntil(() -> Values.getWriteId(earlyKey.getRecord(large.siteC)) == earlyWrite);
    assertThat(Values.getWriteId(lateKey.getRecord(large.siteC))).isEqualTo(lateWrite);

    large.isolateAllSites();
    large.deliverAllMessages();
    large.discardPartialList(large.siteC);
    large.forcePromotion(large.siteC, 0);

    assertThat(large.readKey(large.siteC, earlyKey)).isEqualTo(earlyWrite);
    assertThat(large.readKey(large.siteC, lateKey)).isEqualTo(lateWrite);
    large.checkConvergence();
  }

  /** With five sites, a majority can lack both the last source and the only sink that it feeds. */
  @Test
  void repeatedPromotionStillNeedsForceWithoutTheSinkOfTheLastSource() {
    var five = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 12).withSiteCount(5));
    Site siteD = five.deployment.sites.get(3);
    five.promoteSite(five.siteB, 0);
    five.waitUntilStreaming();
    five.splitSites(five.siteB, siteD);
    int write = five.replicateWrite(five.siteB, five.getKey(0), siteD);
    five.runForSeconds(5);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(five.requireRefusedPromotion(five.siteC)).contains("--force");
    }

    five.isolateSite(five.siteB);
    five.deployment.sites.stream()
        .filter(site -> !site.equals(five.siteB) && !site.equals(siteD))
        .forEach(site -> five.deployment.healLink(site, siteD));
    five.runForSeconds(5);
    five.promoteSite(five.siteC, 0);
    assertThat(five.readKey(five.siteC, five.getKey(0))).isEqualTo(write);
    five.checkConvergence();
  }

  @Test
  void twoSitesNeedNoForceForALostSource() {
    var two = ScriptedSites.startSites(RunParameters.createDefault(1, 1, 12).withSiteCount(2));
    int write = two.replicateWrite(two.siteA, two.getKey(0), two.siteB);
    two.isolateAllSites();
    int lostWrite = two.writeKey(two.siteA, two.getKey(0));

    assertThat(two.promoteSite(two.siteB, 0).revocable()).isTrue();

    assertThat(two.readKey(two.siteB, two.getKey(0))).isEqualTo(write);
    two.checkConvergenceWithoutApply();
    assertThat(two.listLostWrites(two.siteA)).containsExactly(lostWrite);
  }

  /** A minority source must keep writing, also if the link fails while it collects promises. */
  @Test
  void ratificationNeverInterruptsWrites() {
    sites.isolateAllSites();
    sites.forcePromotion(siteB, 0);
    sites.writeKey(siteB, key);

    for (int step = 1; step <= 40; step++) {
      sites.deployment.healLink(siteB, siteC);
      for (int count = 0; count < step; count++) {
        assertThat(sites.tryWrite(siteB, key)).isTrue();
      }
      sites.deployment.cutLink(siteB, siteC);
      sites.runForSeconds(0.3);
      assertThat(sites.tryWrite(siteB, key)).isTrue();
    }

    sites.deployment.healLink(siteB, siteC);
    sites.waitUntil(
        () -> sites.tryWrite(siteB, key) && !sites.getStatus(siteB).promotion().revocable());
    sites.checkConvergence();
  }

  @Test
  void doesNotDeposeASourceThatStillStreamsToTheOtherSink() {
    sites.deployment.cutLink(siteA, siteB);
    sites.runForSeconds(5);

    assertThat(sites.requireRefusedPromotion(siteB)).contains(siteC.name);

    sites.replicateWrite(siteA, key, siteC);
    sites.checkConvergence();
    assertThat(sites.getLog(siteA).isSource()).isTrue();
  }

  @Test
  void formerSourceServesReadsThroughoutASwitchover() {
    int write = sites.replicateWrite(siteA, key, siteB, siteC);

    CompletableFuture<?> switchover = sites.deployment.operator.switchSource(siteA, siteB);

    sites.waitUntil(
        () -> {
          assertThat(sites.getLog(siteA).state.isServing()).isTrue();
          return switchover.isDone() && sites.getLog(siteA).isStreaming();
        });
    assertThat(switchover).isCompleted();
    assertThat(sites.readKey(siteA, key)).isEqualTo(write);
    sites.checkConvergence();
  }
}
