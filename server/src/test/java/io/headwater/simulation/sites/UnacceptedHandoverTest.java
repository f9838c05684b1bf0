package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Site A has promised the epoch of site C, and all links failed before another site heard of it.
 */
@ParameterizedClass
@MethodSource("listSeeds")
final class UnacceptedHandoverTest {
  private final ScriptedSites sites;

  UnacceptedHandoverTest(long seed) {
    sites = new ScriptedSites(seed, RunParameters.createDefault(1, 2, 12)).startNodes();
    commitUnannouncedHandover(sites.siteA, sites.siteC, 2);
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 6);
  }

  @Test
  void keepsTheRivalThatTheTargetFollows() {
    followRival();
    assertSourceAfterHealing(sites.siteB);
  }

  @Test
  void keepsTheRivalIfTheHandoverReachesOnlyTheTarget() {
    followRival();
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.runForSeconds(5);
    assertSourceAfterHealing(sites.siteB);
  }

  @Test
  void keepsTheRivalIfTheFormerSourceIsPromotedAgain() {
    followRival();
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteA, 0);
    sites.runForSeconds(5);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.runForSeconds(5);
    assertSourceAfterHealing(sites.siteB);
  }

  @Test
  void promotionOfTheFormerSourceSucceedsItsHandover() {
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.waitUntilEpochEntered(sites.siteB, 2);
    sites.promoteSite(sites.siteA, 0);
    sites.waitUntilPositionInEpoch(sites.siteB, 3);
    assertSourceAfterHealing(sites.siteA);
  }

  @Test
  void doesNotBlockALaterHandoverByItsTarget() {
    sites.connectOnly(sites.siteB, sites.siteC);
    int epochNumber = sites.promoteSite(sites.siteC, 0).epoch();
    sites.waitUntilPositionInEpoch(sites.siteB, epochNumber);
    commitUnannouncedHandover(sites.siteC, sites.siteB, epochNumber + 1);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.runForSeconds(5);
    assertSourceAfterHealing(sites.siteB);
  }

  @Test
  void completesWithoutARival() {
    assertSourceAfterHealing(sites.siteC);
  }

  @Test
  void completesThroughAThirdSite() {
    sites.deployment.healLink(sites.siteA, sites.siteB);
    sites.deployment.healLink(sites.siteB, sites.siteC);

    sites.writeKey(sites.siteC, sites.getKey(0));

    assertSourceAfterHealing(sites.siteC);
  }

  private void commitUnannouncedHandover(Site source, Site target, int epochNumber) {
    sites
        .deployment
        .getOtherSites(source)
        .forEach(other -> sites.deployment.setLatency(source, other, 200));
    var _ = sites.deployment.operator.switchSource(source, target);
    sites.waitUntilEpochEntered(source, epochNumber);
    sites.isolateAllSites();
    sites.runForSeconds(1);
  }

  /** Promotes site B, which site C then follows. */
  private void followRival() {
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.waitUntilPositionInEpoch(sites.siteC, sites.promoteSite(sites.siteB, 0).epoch());
  }

  private void assertSourceAfterHealing(Site expectedSource) {
    sites.checkConvergence();
    assertThat(sites.getStatus(expectedSource).role()).isEqualTo(SiteStatus.Role.SOURCE);
  }
}
