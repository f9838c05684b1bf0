package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.cluster.membership.MembershipOperations;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.config.Address;
import io.headwater.config.NodeConfig;
import io.headwater.node.TakeoverScript.Backup;
import io.headwater.replication.state.WriteSelection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which sites are the sinks of a restored source, whose own list was lost with its disks. */
final class RestoreMembershipTest {
  private final TakeoverScript sites = new TakeoverScript("");
  private final CoreDeployment deployment = sites.deployment;

  @Test
  void outdatedRemovalDoesNotExcludeASinkFromTheRestore() {
    removeSink("c");
    removeSink("b");
    addSink("c");
    sites.writeKeys("a", "key=old");
    Backup backup = sites.createBackup("a");
    sites.writeKeys("a", "key=new");
    sites.runForSeconds(5);
    sites.cutSites("c");
    deployment.wipeNode("a-1");
    sites.runForSeconds(20);

    sites.loadBackup("a", backup, /* asSource= */ true);
    sites.promoteRestoredSite("a");

    assertThat(sites.readKeys("a", "key")).containsExactly("new");
  }

  @Test
  void earlierAdditionDoesNotCancelARemovalAfterTheRestore() {
    removeSink("c");
    addSink("c");
    Backup backup = sites.createBackup("a");
    deployment.crashNode("c-1");

    sites.restoreSource("a", backup, "c");
    sites.runForSeconds(20);
    removeSink("c");
    sites.runForSeconds(20);

    assertThat(deployment.getStatus("a-1").sinks()).map(SiteStatus.Sink::name).containsExactly("b");
  }

  /** The resets raise the sinks' epoch above the one with which the restore begins. */
  @Test
  void outdatedRemovalFromAHigherEpochDoesNotExcludeASink() {
    sites.writeKeys("a", "key=old");
    Backup backup = sites.createBackup("a");
    for (int count = 0; count < 2; count++) {
      deployment.awaitResult(deployment.getOperations("a-1").resetSink("b", true, true));
      sites.runForSeconds(10);
    }
    removeSink("c");
    deployment.crashNode("b-1");
    addSink("c");
    sites.writeKeys("a", "key=new");
    sites.runForSeconds(5);
    deployment.crashNode("c-1");
    deployment.wipeNode("a-1");
    deployment.startNode("b-1");
    sites.runForSeconds(20);

    sites.loadBackup("a", backup, /* asSource= */ true);
    assertRefusedWithoutSiteC();

    deployment.startNode("c-1");
    sites.promoteRestoredSite("a");
    sites.waitUntilStreaming("a");
    assertThat(sites.readKeys("a", "key")).containsExactly("new");
  }

  @Test
  void emptiedInitialSourceRefusesToRemoveASink() {
    sites.cutSites("a");
    deployment.wipeNode("a-1");
    sites.runForSeconds(5);

    var removal = getMembership("a").removeSink("b", /* force= */ true);

    assertThatThrownBy(() -> deployment.awaitResult(removal)).hasMessageContaining("has no epoch");
  }

  @Test
  void emptySiteOtherThanTheInitialSourceAcceptsASink() {
    sites.cutSites("b");
    deployment.wipeNode("b-1");
    sites.runForSeconds(5);

    var result =
        deployment.awaitResult(
            getMembership("b").addSink("d", List.of(Address.parse("127.0.0.1:999"))));

    assertThat(result.sinks()).contains("d");
  }

  /** Bug 43. Nothing that survives names the sink, so the restore cannot ask it. */
  @Test
  void sinkThatNoSiteKnowsListsAndRefusesItsNewerKeysOnceItIsAdded() {
    removeSink("c");
    sites.writeKeys("a", "key=old");
    Backup backup = sites.createBackup("a");
    removeSink("b");
    addSink("c");
    sites.writeKeys("a", "key=new");
    sites.runForSeconds(5);
    assertThat(sites.readKeys("c", "key")).containsExactly("new");
    deployment.crashNode("b-1");
    deployment.crashNode("c-1");
    String configText = deployment.getConfigText("a-1");
    deployment.configTexts.put(
        "a-1", configText.substring(0, configText.indexOf("[[replication.sites]]")));
    deployment.siteMarkers.remove("a-1");

    sites.restoreSource("a", backup);
    sites.runForSeconds(20);

    deployment.startNode("c-1");
    sites.runForSeconds(20);
    assertThat(sites.readKeys("c", "key")).containsExactly("new");

    deployment.awaitResult(deployment.getOperations("a-1").finalizeUpgrade());
    addSink("c");
    sites.waitUntilStreaming("a");

    assertThat(sites.runTransaction("c", "GET key")).startsWith("-DIVERGED");
    deployment.awaitResult(
        sites.getLostWrites("c").applyWrites(WriteSelection.DEFAULT, /* overwrite= */ true));
    sites.runForSeconds(5);
    assertThat(List.of("a", "c"))
        .flatMap(site -> sites.readKeys(site, "key"))
        .containsExactly("new", "new");
  }

  /** A restart soon after the sink's return loses its first gossip message; 0 omits the restart. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 40, 60, 80, 100, 120, 140, 160, 200, 260, 320})
  void restoreWaitsForASinkThatOnlyAReturningSinkKnows(int restartDelayMillis) {
    removeSink("c");
    sites.writeKeys("a", "key=old");
    Backup backup = sites.createBackup("a");
    addSink("c");
    deployment.crashNode("b-1");
    sites.writeKeys("a", "key=new");
    sites.runForSeconds(5);
    deployment.crashNode("c-1");
    deleteLastConfiguredSite();
    sites.loadSource("a", backup);

    deployment.startNode("b-1");
    if (restartDelayMillis > 0) {
      deployment.simulator.runFor(Duration.ofMillis(restartDelayMillis));
      sites.restartSite("a");
    }

    assertRefusedWithoutSiteC();
    deployment.startNode("c-1");
    sites.promoteRestoredSite("a");
    sites.waitUntilStreaming("a");
    assertThat(sites.readKeys("a", "key")).containsExactly("new");
    assertThat(deployment.getStatus("a-1").promotion().lossWindow().sourceFenced()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hostRemembersItsSinksAfterTheLossOfItsDisk(boolean removed) {
    if (removed) {
      removeSink("c");
    }
    deployment.crashNode("b-1");
    deployment.crashNode("c-1");
    deleteLastConfiguredSite();
    deployment.wipeNode("a-1");
    sites.runForSeconds(10);

    var siteList =
        deployment.awaitResult(deployment.getOperations("a-1").getCopyOperations().listSites());

    assertThat(siteList.unlisted()).isEqualTo(removed ? List.of() : List.of("c"));
  }

  private void assertRefusedWithoutSiteC() {
    assertThatThrownBy(() -> sites.promoteRestoredSite("a"))
        .hasMessageContainingAll("c does not answer", "--ignore-site c");
    assertThat(sites.readKeys("a", "key")).isEmpty();
  }

  private void deleteLastConfiguredSite() {
    String configText = deployment.getConfigText("a-1");
    deployment.configTexts.put(
        "a-1", configText.substring(0, configText.lastIndexOf("[[replication.sites]]")));
  }

  private void addSink(String sink) {
    NodeConfig config =
        NodeConfig.parse(
            deployment.getConfigText(TakeoverScript.getNode(sink)),
            Path.of("/simulated/node.toml"));
    deployment.awaitResult(
        getMembership("a").addSink(sink, List.of(config.getLocalNode().addresses().link())));
    sites.runForSeconds(10);
  }

  private void removeSink(String sink) {
    deployment.awaitResult(getMembership("a").removeSink(sink));
    sites.runForSeconds(10);
  }

  private MembershipOperations getMembership(String site) {
    return deployment.getOperations(TakeoverScript.getNode(site)).getMembership();
  }
}
