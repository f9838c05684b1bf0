package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.PromotionReport.LossWindow;
import io.headwater.cluster.model.SiteStatus;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A loss window narrows or becomes final only on evidence from every other site. */
final class LossWindowTest {
  private final ScriptedSites sites = ScriptedSites.startSites(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void switchoverInheritsAProvisionalWindow(boolean targetJoinsLater) {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    if (targetJoinsLater) {
      sites.wipeSite(sites.siteC);
    }
    sites.runForSeconds(5);
    Instant firstWriteTime = writeKey(sites.siteA, sites.siteC);
    sites.runForSeconds(5);
    sites.switchSource(sites.siteB, sites.siteC);
    sites.runForSeconds(5);
    Instant lastWriteTime = writeKey(sites.siteA, sites.siteC);

    sites.checkConvergence();

    LossWindow window = getReport(sites.siteC).lossWindow();
    assertThat(window.sourceFenced()).isTrue();
    assertThat(window.start()).isBefore(firstWriteTime);
    assertThat(window.end()).isAfter(lastWriteTime);
  }

  @Test
  void windowCoversAnUnfencedSourceThatRejoinsTheReplacedOne() {
    sites.isolateSite(sites.siteA);
    sites.promoteSite(sites.siteB, 0);
    sites.runForSeconds(5);
    Instant writeTime = writeKey(sites.siteA, sites.siteC);
    sites.runForSeconds(5);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteC, 0);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.waitUntilPositionInEpoch(sites.siteA, 2);
    sites.runForSeconds(3);

    sites.checkConvergence();

    assertThat(getReport(sites.siteC).lossWindow().start()).isBefore(writeTime);
  }

  @Test
  void windowCoversARivalThatWasWipedAndRefilled() {
    Instant writeTime = promoteIsolatedRival();
    sites.isolateSite(sites.siteC);
    sites.promoteSite(sites.siteC, 0);
    sites.wipeSite(sites.siteB);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.waitUntil(() -> sites.deployment.history.hasData(sites.siteB));
    sites.runForSeconds(3);
    sites.connectOnly(sites.siteA, sites.siteC);
    sites.waitUntilPositionInEpoch(sites.siteA, 2);

    sites.checkConvergence();

    assertThat(getReport(sites.siteC).lossWindow().start()).isBefore(writeTime);
  }

  @Test
  void windowExcludesASiteThatWasRefilledBeforeAllSitesLastAgreed() {
    sites.wipeSite(sites.siteB);
    sites.waitUntilStreaming();
    sites.runForSeconds(3);
    sites.isolateSite(sites.siteB);
    sites.runForSeconds(5);
    Instant completeTime = sites.getWallTime(sites.siteC);
    sites.runForSeconds(2);
    sites.isolateAllSites();
    sites.promoteSite(sites.siteC, 0);

    sites.checkConvergence();

    assertThat(getReport(sites.siteC).lossWindow().start()).isAfter(completeTime);
  }

  @Test
  void removalOfASiteIsNoAnswerFromIt() {
    Instant writeTime = promoteIsolatedRival();
    sites.promoteSite(sites.siteC, 0);
    sites.runForSeconds(3);

    sites.runCommand(sites.siteC, site -> site.getMembership().removeSink(sites.siteB.name));
    sites.runForSeconds(5);

    LossWindow window = getReport(sites.siteC).lossWindow();
    assertThat(window.start()).isBefore(writeTime);
    assertThat(window.sourceFenced()).isFalse();
  }

  @Test
  void dryRunIsNotNarrowerThanThePromotionAfterALatencyIncrease() {
    sites.runForSeconds(2);
    sites.isolateSite(sites.siteC);
    sites.runForSeconds(2);
    LossWindow forecast =
        sites.runCommand(sites.siteB, site -> site.promoteSite(true, 0)).lossWindow();

    sites.deployment.setLatency(sites.siteA, sites.siteB, 300);
    sites.runForSeconds(3);
    sites.isolateAllSites();

    // The sink rounds its times to milliseconds.
    assertThat(sites.promoteSite(sites.siteB, 0).lossWindow().start())
        .isAfterOrEqualTo(forecast.start().minusMillis(1));
  }

  /** Returns the time, on the clock of the third site, of a write at the promoted second site. */
  private Instant promoteIsolatedRival() {
    sites.isolateSite(sites.siteB);
    sites.promoteSite(sites.siteB, 0);
    Instant writeTime = writeKey(sites.siteB, sites.siteC);
    sites.runForSeconds(5);
    return writeTime;
  }

  private Instant writeKey(Site source, Site reporter) {
    sites.writeKey(source, sites.getKey(0));
    return sites.getWallTime(reporter);
  }

  private PromotionReport getReport(Site source) {
    SiteStatus status = sites.getStatus(source);
    assertThat(status.role()).isEqualTo(SiteStatus.Role.SOURCE);
    return status.promotion();
  }
}
