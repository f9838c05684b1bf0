package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.cluster.metadata.StoredMetadata;
import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.operations.UpgradeFinalizer.FinalizeReport;
import io.headwater.config.Address;
import io.headwater.transport.ClusterVersionRange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Replaces the builds of three sites, node by node, with one that supports a higher version. */
class RollingUpgradeTest {
  private static final ClusterVersionRange OLD_BUILD = ClusterVersionRange.SUPPORTED;
  private static final int OLD_VERSION = OLD_BUILD.highest();
  private static final int NEW_VERSION = OLD_VERSION + 1;
  private static final ClusterVersionRange NEW_BUILD =
      new ClusterVersionRange(OLD_BUILD.lowest(), NEW_VERSION);

  private final CoreDeployment deployment = CoreDeployment.startThreeSites(1);
  private final List<String> nodes = List.copyOf(deployment.hosts.keySet());

  @Test
  void changesNothingWithoutANewBuild() {
    assertThat(finalizeUpgrade("a-2")).isEqualTo(new FinalizeReport(OLD_VERSION, OLD_VERSION));
  }

  @Test
  void aNodeGoesBackUntilTheUpgradeIsFinalized() {
    upgradeAllNodes();
    restartNode("b-2", OLD_BUILD);

    assertThatThrownBy(() -> finalizeUpgrade("a-2")).hasMessageContaining("upgrade b-2");
    assertVersionOfAllNodes(OLD_VERSION);

    restartNode("b-2", NEW_BUILD);
    assertThat(finalizeUpgrade("a-2")).isEqualTo(new FinalizeReport(OLD_VERSION, NEW_VERSION));
    deployment.simulator.runFor(Duration.ofSeconds(2));
    assertVersionOfAllNodes(NEW_VERSION);
    assertThat(StoredMetadata.loadFrom(deployment.hosts.get("b-2").store, "b"))
        .extracting(stored -> stored.document().clusterVersion())
        .isEqualTo(NEW_VERSION);
    assertThatThrownBy(() -> restartNode("b-2", OLD_BUILD))
        .hasMessageContainingAll("cluster_version=" + NEW_VERSION, "supports " + OLD_BUILD);

    restartNode("b-2", NEW_BUILD);
    nodes.forEach(node -> assertThat(deployment.hasKey("c-1", "after " + node)).isTrue());
  }

  @Test
  void refusesAtASinkAndWhileANodeOrASiteIsSilent() {
    upgradeAllNodes();
    assertThatThrownBy(() -> finalizeUpgrade("b-1")).hasMessageContaining("against the source");

    deployment.crashNode("b-3");
    deployment.cutSite("c");
    deployment.simulator.runFor(Duration.ofSeconds(10));

    assertThatThrownBy(() -> finalizeUpgrade("a-1")).hasMessageContaining("runs on c, b-3");
    assertThat(deployment.getStatus("a-1").clusterVersion()).isEqualTo(OLD_VERSION);
  }

  @Test
  void refusesAnEmptySiteWithTheOldBuildAndRaisesOneWithTheNew() {
    upgradeAllNodes();
    finalizeUpgrade("a-1");

    reinstallSite("c", OLD_BUILD);
    deployment.waitForStatus("a-1", RollingUpgradeTest::hasRefusedLink);
    assertThat(deployment.getStatus("c-1").clusterVersion()).isEqualTo(OLD_BUILD.lowest());

    reinstallSite("c", NEW_BUILD);
    deployment.waitForStatus("c-1", status -> status.clusterVersion() == NEW_VERSION);
  }

  @Test
  void anEmptySiteWithTheNewBuildFinalizesNothing() {
    reinstallSite("c", NEW_BUILD);
    deployment.simulator.runFor(Duration.ofSeconds(20));

    assertVersionOfAllNodes(OLD_VERSION);
  }

  @Test
  void aSiteThatWasFinalizedInADrillJoinsOnlyAfterTheFinalizationOfTheOthers() {
    var sites = new TakeoverScript(deployment);
    upgradeAllNodes();
    sites.removeSink("a", "c");
    deployment.awaitResult(deployment.getOperations("c-1").forcePromotion(false, 0));
    for (String site : List.of("a", "b")) {
      deployment.awaitResult(
          deployment.getOperations("c-1").getMembership().removeSink(site, true));
    }
    assertThat(finalizeUpgrade("c-1").clusterVersion()).isEqualTo(NEW_VERSION);

    addSink("c-1", "a", /* force= */ false);
    addSink("a-1", "c", /* force= */ true);
    deployment.waitForStatus("c-1", status -> status.source().equals("a"));
    sites.runForSeconds(20);

    assertThat(deployment.getStatus("a-1").clusterVersion()).isEqualTo(OLD_VERSION);
    assertThat(deployment.getStatus("b-1").clusterVersion()).isEqualTo(OLD_VERSION);
    assertThat(deployment.getStatus("a-1").sinks().getLast().waiting().cause())
        .contains("upgrade finalize");

    finalizeUpgrade("a-1");
    deployment.waitForStatus("c-1", status -> status.voter() && status.waiting() == null);
    assertVersionOfAllNodes(NEW_VERSION);
  }

  @Test
  void restoredSourceTakesTheVersionOfItsSinks() {
    var sites = new TakeoverScript("");
    sites.writeKeys("a", "key=1");
    var backup = sites.createBackup("a");

    var _ = sites.restoreSource("a", backup);
    sites.runForSeconds(5);

    assertThat(sites.deployment.getStatus("a-1").clusterVersion()).isEqualTo(OLD_VERSION);
  }

  private void addSink(String node, String site, boolean force) {
    var address = Address.parse(deployment.configs.addresses().apply(site + "-1/link"));
    deployment.awaitResult(
        deployment.getOperations(node).getMembership().addSink(site, List.of(address), force));
  }

  private static boolean hasRefusedLink(SiteStatus status) {
    return String.valueOf(status.sinks().getLast().progress().cause())
        .contains("incompatible releases");
  }

  private void upgradeAllNodes() {
    for (String node : nodes) {
      restartNode(node, NEW_BUILD);
      deployment.writeKey("a-1", "after " + node);
    }
  }

  private void restartNode(String node, ClusterVersionRange build) {
    deployment.crashNode(node);
    deployment.hosts.get(node).supportedVersions = build;
    deployment.startNode(node);
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
  }

  private void reinstallSite(String site, ClusterVersionRange build) {
    List<String> siteNodes = deployment.configs.getNodeNames(site);
    siteNodes.forEach(deployment::crashNode);
    for (String node : siteNodes) {
      var host = new CoreDeployment.Host();
      host.supportedVersions = build;
      deployment.hosts.put(node, host);
      deployment.startNode(node);
    }
    deployment.simulator.runFor(Duration.ofSeconds(10));
  }

  private FinalizeReport finalizeUpgrade(String node) {
    return deployment.awaitResult(deployment.getOperations(node).finalizeUpgrade());
  }

  private void assertVersionOfAllNodes(int expectedVersion) {
    for (String node : nodes) {
      assertThat(deployment.getStatus(node).clusterVersion()).as(node).isEqualTo(expectedVersion);
    }
  }
}
