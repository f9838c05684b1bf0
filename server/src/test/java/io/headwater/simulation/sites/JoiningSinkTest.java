package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.protocol.SourceMessage;
import io.headwater.replication.state.ReplicationStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site C is added while site B, which may be promoted alone, cannot learn of that. */
final class JoiningSinkTest {
  enum SinkData {
    CURRENT,
    OF_EARLIER_EPOCH,
    EMPTY,
    SEEDED,
    RESET
  }

  private final ScriptedSites sites = ScriptedSites.startSitesWithoutRouting(1);
  private final KeyHistory key = sites.getKey(0);
  private final int firstWrite = sites.replicateWrite(sites.siteA, key, sites.siteB, sites.siteC);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isNotPromotedWhileTheOtherOfTwoMembersCanBePromotedAlone(boolean switchover) {
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.runForSeconds(8);
    addSinkDuringCut(/* force= */ false);
    sites.runForSeconds(8);
    Operator operator = sites.deployment.operator;

    String refusal =
        sites.requireRefusal(
            switchover
                ? operator.switchSource(sites.siteA, sites.siteC)
                : operator.promoteSite(sites.siteC, 0));

    assertThat(refusal).contains(switchover ? "waits for its admission" : "site-b does not answer");
    sites.deployment.network.healAll();
    sites.waitUntilStreaming();
    sites.switchSource(sites.siteA, sites.siteC);
  }

  @Test
  void isNotPromotedByForceWithAMajorityThatLacksTheOtherOfTwoMembers() {
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.runForSeconds(8);
    addSinkDuringCut(/* force= */ false);

    String refusal = sites.requireRefusal(sites.deployment.operator.forcePromotion(sites.siteC, 0));

    assertThat(refusal)
        .contains("site-b does not answer", "`sink remove site-b --force`")
        .doesNotContain("promote --force");
    sites.removeSink(sites.siteA, sites.siteB, /* force= */ true);
    sites.runForSeconds(5);
    sites.switchSource(sites.siteA, sites.siteC);
  }

  @Test
  void quarantinesWhatASourceHasLostWithDisksFromATimeWithoutSinks() {
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.removeSink(sites.siteA, sites.siteB, /* force= */ false);
    sites.runForSeconds(2);
    SiteDisks olderDisks = SiteDisks.copyDisks(sites.siteA);
    sites.addSink(sites.siteA, sites.siteB, /* force= */ false);
    sites.replicateWrite(sites.siteA, key, sites.siteB);
    olderDisks.rollBack(sites.deployment);
    sites.deployment.startNodes();
    sites.writeKey(sites.siteA, sites.getKey(1));
    sites.writeKey(sites.siteA, key);

    sites.addSink(sites.siteA, sites.siteB, /* force= */ false);
    sites.runForSeconds(10);

    assertThat(sites.isDiverged(sites.siteB, key)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void quarantinesWhatASourceHasLostWhileItsOnlyListedSinkLagged(boolean switchover) {
    rollBackWriteOfAddedSink();
    if (switchover) {
      sites.switchSource(sites.siteA, sites.siteB);
    }
    sites.deployment.network.healAll();

    assertKeyDivergesAfterAddition(switchover ? sites.siteB : sites.siteA);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void quarantinesWhatASourceHasLostAfterItsMarkerWasMerged(boolean joining) {
    rollBackWriteOfAddedSink();
    restartSourceBeyondMarkerLimit();

    if (joining) {
      sites.removeSink(sites.siteA, sites.siteC, /* force= */ true);
      sites.runForSeconds(2);
    }
    sites.deployment.network.healAll();

    assertKeyDivergesAfterAddition(sites.siteA);
  }

  @Test
  void quarantinesWhatAFormerSourceHasLostAfterItsMarkerWasMerged() {
    rollBackWriteOfAddedSink();
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ true);
    restartSourceBeyondMarkerLimit();
    sites.switchSource(sites.siteA, sites.siteB);
    sites.deployment.network.healAll();

    assertKeyDivergesAfterAddition(sites.siteB);
  }

  @Test
  void memberThatMissesManyOutagesOfItsSourceDoesNotDiverge() {
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.deployment.startNodes();
    sites.replicateWrite(sites.siteA, sites.getKey(1), sites.siteB, sites.siteC);
    sites.isolateSite(sites.siteC);
    restartSourceBeyondMarkerLimit();
    sites.switchSource(sites.siteA, sites.siteB);
    sites.deployment.network.healAll();
    sites.waitUntilStreaming();

    assertThat(sites.listLostWrites(sites.siteC)).isEmpty();
    assertThat(sites.isDiverged(sites.siteC, sites.getKey(1))).isFalse();
  }

  @Test
  void lastSinkNeedsForceWhileItLacksWritesOfARemovedSource() {
    sites.dropMessages(sites.siteC, SourceMessage.class);
    sites.replicateWrite(sites.siteA, key, sites.siteB);
    sites.switchSource(sites.siteA, sites.siteB);
    sites.runForSeconds(3);
    sites.removeSink(sites.siteB, sites.siteA, /* force= */ false);
    sites.isolateAllSites();
    sites.runForSeconds(5);

    assertThat(sites.requireRefusedPromotion(sites.siteC))
        .contains("site-b does not answer", "--force");
  }

  @ParameterizedTest
  @EnumSource
  void showsNothingThatAnUnforcedPromotionOmits(SinkData data) {
    Backups.Backup backup = sites.createBackup(sites.siteA);
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    switch (data) {
      case CURRENT, RESET -> {}
      case OF_EARLIER_EPOCH -> {
        sites.switchSource(sites.siteA, sites.siteB);
        sites.waitUntilFollowing(sites.siteA, sites.siteB);
        sites.switchSource(sites.siteB, sites.siteA);
      }
      case EMPTY -> sites.wipeSite(sites.siteC);
      case SEEDED -> {
        sites.wipeSite(sites.siteC);
        sites.startRestore(sites.siteC, backup, /* asSource= */ false);
      }
    }
    sites.runForSeconds(8);
    addSinkDuringCut(/* force= */ false);
    if (data == SinkData.RESET) {
      sites.requireResult(sites.deployment.operator.resetSink(sites.siteA, sites.siteC));
      sites.deployment.history.quorumOverridden = false;
    }
    sites.writeKey(sites.siteA, key);
    sites.runForSeconds(8);
    boolean served = sites.tryRead(sites.siteC, key);

    sites.isolateAllSites();
    sites.promoteSite(sites.siteB, 0);

    assertThat(served).as("served").isFalse();
    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(firstWrite);
    sites.checkConvergenceWithoutApply();
  }

  @Test
  void servesOnceTheOtherSinkHasStoredTheAddition() {
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    addSinkDuringCut(/* force= */ false);
    int write = sites.writeKey(sites.siteA, key);
    sites.runForSeconds(3);
    var waiting = sites.getSinkStatus(sites.siteA, sites.siteC);
    assertThat(waiting.progress().state()).isEqualTo(ReplicationStatus.State.FULLSYNC);
    assertThat(waiting.waiting().cause()).contains("has stored its addition");

    sites.deployment.network.healAll();

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(write);
    sites.checkConvergence();
    assertThat(sites.getSinkStatus(sites.siteA, sites.siteC).waiting()).isNull();
  }

  @Test
  void quarantinesNoValueThatItHasReceivedWithoutServing() {
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    addSinkDuringCut(/* force= */ false);
    int write = sites.writeKey(sites.siteA, key);
    sites.waitUntil(() -> Values.getWriteId(key.getRecord(sites.siteC)) == write);
    sites.isolateAllSites();
    sites.promoteSite(sites.siteB, 0);
    sites.deployment.network.healAll();
    sites.addSink(sites.siteB, sites.siteC, /* force= */ false);

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(firstWrite);
    assertThat(sites.getStatus(sites.siteC).unresolvedWrites().quarantinedKeyCount()).isZero();
    sites.checkConvergence();
  }

  @Test
  void servesAfterAFailoverThatKnowsOfTheUncommittedAddition() {
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.runForSeconds(3);
    sites.deployment.forEachHostPair(sites.siteB, sites.siteA, sites.deployment.network::block);
    sites.addSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.runForSeconds(2);
    sites.isolateSite(sites.siteA);
    assertThat(sites.promoteSite(sites.siteB, 0).revocable()).isFalse();
    int write = sites.writeKey(sites.siteB, key);

    sites.waitUntilFollowing(sites.siteC, sites.siteB);

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(write);
    assertThat(sites.getSinkStatus(sites.siteB, sites.siteC).member()).as("member").isFalse();
  }

  @Test
  void forcedAdditionWaitsForNoOtherSink() {
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    addSinkDuringCut(/* force= */ true);
    int write = sites.writeKey(sites.siteA, key);
    sites.runForSeconds(15);

    assertThat(sites.readKey(sites.siteC, key)).isEqualTo(write);
  }

  private void addSinkDuringCut(boolean force) {
    sites.isolateSite(sites.siteB);
    sites.addSink(sites.siteA, sites.siteC, force);
    sites.runForSeconds(8);
  }

  /**
   * Returns site A to disks that do not list site C, and reassigns the version of a write of {@link
   * #key} that only site C has received. Site B answers the restarted source.
   */
  private void rollBackWriteOfAddedSink() {
    sites.removeSink(sites.siteA, sites.siteC, /* force= */ false);
    sites.runForSeconds(2);
    SiteDisks olderDisks = SiteDisks.copyDisks(sites.siteA);
    // Site B would otherwise tell the restarted source of the addition.
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.addSink(sites.siteA, sites.siteC, /* force= */ true);
    sites.replicateWrite(sites.siteA, key, sites.siteC);
    sites.isolateSite(sites.siteC);
    olderDisks.rollBack(sites.deployment);
    sites.runForSeconds(1);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.deployment.startNodes();
    sites.replicateWrite(sites.siteA, sites.getKey(1), sites.siteB);
    sites.replicateWrite(sites.siteA, sites.getKey(2), sites.siteB);
  }

  private void assertKeyDivergesAfterAddition(Site source) {
    sites.addSink(source, sites.siteC, /* force= */ false);
    sites.runForSeconds(10);
    assertThat(sites.isDiverged(sites.siteC, key)).isTrue();
  }

  /** A history merges its markers beyond the last 64. */
  private void restartSourceBeyondMarkerLimit() {
    for (int restartCount = 0; restartCount < 70; restartCount++) {
      sites.siteA.nodes.forEach(SiteNode::losePower);
      sites.runForSeconds(1);
      sites.deployment.startNodes();
      sites.replicateWrite(sites.siteA, sites.getKey(1), sites.siteB);
    }
  }
}
