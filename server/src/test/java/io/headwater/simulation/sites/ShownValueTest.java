package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.simulation.sites.ClientOperation.Kind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Site c has shown a value that site b lacks. Whatever happens before it follows b, it returns no
 * older value (bugs 430 and 431).
 */
final class ShownValueTest {
  private final ScriptedSites sites = ScriptedSites.startSites(1);
  private final Site siteA = sites.siteA;
  private final Site siteB = sites.siteB;
  private final Site siteC = sites.siteC;
  private final KeyHistory key = sites.getKey(0);
  private final KeyHistory unrelatedKey = sites.getKey(1);

  @BeforeEach
  void showAValueOnlyAtSiteC() {
    sites.replicateWrite(siteA, unrelatedKey, siteB, siteC);
    sites.replicateWrite(siteA, key, siteB, siteC);
    sites.isolateSite(siteB);
    sites.replicateWrite(siteA, key, siteC);
  }

  @Test
  void formerSourceRefusesAKeyThatAnApplyHasReplaced() {
    sites.isolateSite(siteA);
    sites.writeKey(siteA, key);
    sites.forcePromotion(siteC, 0);
    sites.connectOnly(siteA, siteC);
    sites.waitUntilFollowing(siteA, siteC);
    assertThat(sites.applyLostWrites(siteA).appliedCount()).isEqualTo(1);
    sites.isolateAllSites();

    sites.forcePromotion(siteB, 2);
    sites.connectOnly(siteB, siteC);
    sites.waitUntilFollowing(siteC, siteB);

    assertThat(sites.isDiverged(siteC, key)).isTrue();
    sites.checkConvergence();
  }

  @Test
  void sourceWithoutSinksIsNotDeposedByASiteThatItHasRemoved() {
    sites.isolateAllSites();
    sites.forcePromotion(siteC, 0);
    sites.removeSink(siteC, siteA, /* force= */ true);
    sites.removeSink(siteC, siteB, /* force= */ true);
    int newestWriteId = sites.writeKey(siteC, key);

    sites.forcePromotion(siteB, /* aboveEpoch= */ 2);
    sites.splitSites(siteC);
    sites.waitUntilFollowing(siteA, siteB);
    sites.splitSites();

    assertThat(
            sites.requireRefusal(
                sites.deployment.operator.addSink(siteC, siteB, /* force= */ false)))
        .contains("--force");
    assertThat(sites.readKey(siteC, key)).isEqualTo(newestWriteId);
  }

  @Test
  void addedSinkFollowsASourceThatHasChangedAnExpiryTime() {
    promoteSiteBWithoutSiteC();
    int newestWriteId = sites.writeKey(siteB, key);
    sites.runOperation(siteB, Kind.SET_EXPIRY, unrelatedKey);

    sites.addSink(siteB, siteC, /* force= */ false);
    sites.waitUntilFollowing(siteC, siteB);
    sites.discardLostWrites(siteC);

    assertThat(sites.readKey(siteC, key)).isEqualTo(newestWriteId);
    sites.checkConvergence();
  }

  @Test
  void addedSinkRefusesAKeyWhoseOlderValueHasANewExpiryTime() {
    promoteSiteBWithoutSiteC();
    sites.runOperation(siteB, Kind.SET_EXPIRY, key);

    sites.addSink(siteB, siteC, /* force= */ false);
    sites.waitUntilFollowing(siteC, siteB);

    assertThat(sites.isDiverged(siteC, key)).isTrue();
    sites.checkConvergence();
  }

  private void promoteSiteBWithoutSiteC() {
    sites.removeSink(siteA, siteC, /* force= */ true);
    sites.isolateAllSites();
    sites.forcePromotion(siteB, 0);
    sites.splitSites(siteC);
    sites.waitUntilFollowing(siteA, siteB);
    sites.removeSink(siteB, siteC, /* force= */ true);
    sites.splitSites();
  }
}
