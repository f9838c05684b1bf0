package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.simulation.sites.ClientOperation.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A paused sink that holds writes which its source lacks. */
final class PausedSinkDataTest {
  private final ScriptedSites sites = ScriptedSites.startSites(1);
  private final KeyHistory key = sites.getKey(0);

  @Test
  void pausedSinkStopsARolledBackSourceUntilItsReset() {
    SiteNode source = sites.findLeader(sites.siteA);
    sites.deployment.history.recording = false;
    sites.isolateSite(sites.siteC);
    setPaused(sites.siteA, sites.siteB, true);
    source.killProcess();
    SiteNode.DataDirectory earlierData = source.copyData();
    source.startProcess();
    sites.runForSeconds(3);
    setPaused(sites.siteA, sites.siteB, false);
    sites.writeKey(sites.siteA, key);
    sites.runForSeconds(1);

    source.killProcess();
    source.restoreData(earlierData);
    source.startProcess();
    sites.runForSeconds(10);

    assertThat(sites.tryOperation(source, Kind.UPDATE, key).succeeded).isFalse();
    assertThat(sites.tryOperation(source, Kind.READ, key).succeeded).isFalse();
    assertThat(sites.getStatus(sites.siteA).outages().toString()).contains("has lost");

    sites.runCommand(sites.siteA, site -> site.resetSink(sites.siteB.name, true, true));
    sites.runForSeconds(3);
    assertThat(sites.tryOperation(source, Kind.UPDATE, key).succeeded).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unforcedResetIsRefusedBeforeTheSinkHasListedItsLead(boolean addedAgain) {
    sites.isolateSite(sites.siteB);
    int write = sites.writeKey(sites.siteA, key);
    sites.runForSeconds(1);
    sites.isolateAllSites();
    sites.forcePromotion(sites.siteB, 0);
    sites.connectOnly(sites.siteA, sites.siteB);
    sites.waitUntilFollowing(sites.siteA, sites.siteB);
    if (addedAgain) {
      sites.removeSink(sites.siteB, sites.siteC, /* force= */ false);
      var _ = sites.deployment.operator.addSink(sites.siteB, sites.siteC, /* force= */ false);
      sites.runForSeconds(15);
    }
    setPaused(sites.siteB, sites.siteC, true);
    // With fewer keys than the sink, the source would refuse the reset for that reason.
    sites.writeKey(sites.siteB, sites.getKey(1));
    sites.deployment.healLink(sites.siteB, sites.siteC);
    sites.runForSeconds(8);

    assertThat(getUnforcedResetError()).contains("--force");
    setPaused(sites.siteB, sites.siteC, false);
    sites.waitUntilFollowing(sites.siteC, sites.siteB);
    assertThat(sites.listLostWrites(sites.siteC)).containsExactly(write);
  }

  private String getUnforcedResetError() {
    return sites.runCommand(
        sites.siteB,
        site ->
            site.resetSink(sites.siteC.name, true, false)
                .handle((_, failure) -> String.valueOf(failure)));
  }

  private void setPaused(Site source, Site sink, boolean paused) {
    sites.runCommand(source, site -> site.setSinkPaused(sink.name, paused));
    sites.runForSeconds(3);
  }
}
