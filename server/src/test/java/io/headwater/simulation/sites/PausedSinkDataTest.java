package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.replication.protocol.SourceMessage;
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
  void unforcedResetIsRefusedBeforeTheAdoption(boolean addedAgain) {
    sites.isolateSite(sites.siteB);
    int write = sites.writeKey(sites.siteA, key);
    sites.runForSeconds(1);
    sites.isolateAllSites();
    sites.promoteSite(sites.siteB, 0);
    if (addedAgain) {
      var addresses =
          sites.siteC.nodes.stream().map(node -> node.getClusterNode().addresses().link()).toList();
      sites.runCommand(sites.siteB, site -> site.getMembership().removeSink(sites.siteC.name));
      sites.runForSeconds(1);
      sites.runCommand(
          sites.siteB, site -> site.getMembership().addSink(sites.siteC.name, addresses));
    }
    setPaused(sites.siteB, sites.siteC, true);
    // With fewer keys than the sink, the source would refuse the reset for that reason.
    sites.writeKey(sites.siteB, sites.getKey(1));
    sites.deployment.healLink(sites.siteB, sites.siteC);
    sites.runForSeconds(8);

    assertThat(getUnforcedResetError()).contains("is still adopting");
    setPaused(sites.siteB, sites.siteC, false);
    assertThat(sites.readKey(sites.siteB, key)).isEqualTo(write);
  }

  @Test
  void earlierRefusalPermitsNoUnforcedResetDuringAnAdoption() {
    sites.isolateSite(sites.siteB);
    int write = sites.writeKey(sites.siteA, key);
    sites.runForSeconds(1);
    sites.isolateAllSites();
    sites.promoteSite(sites.siteB, 0);
    sites.writeKey(sites.siteB, sites.getKey(1));
    sites.deployment.history.recording = false;
    SiteNode sink = sites.siteC.nodes.getFirst();
    sink.losePower();
    SiteNode.DataDirectory sinkData = sink.copyData();
    sink.wipeData();
    sink.startProcess();
    sites.deployment.healLink(sites.siteB, sites.siteC);
    sites.runForSeconds(10);
    assertThat(sites.getSinkProgress(sites.siteB, sites.siteC).cause()).contains("it is empty");

    sites.deployment.packets.filter = (_, _, _, message) -> message instanceof SourceMessage.Repair;
    sink.losePower();
    sink.restoreData(sinkData);
    sink.startProcess();
    sites.runForSeconds(10);

    assertThat(getUnforcedResetError()).contains("is still adopting");
    sites.deployment.packets.filter = (_, _, _, _) -> false;
    sites.waitUntil(() -> sites.readKey(sites.siteB, key) == write);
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
