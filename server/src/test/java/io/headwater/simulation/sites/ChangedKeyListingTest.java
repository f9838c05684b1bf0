package io.headwater.simulation.sites;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs find the keys that differ without a scan of the stored ones, at any site. */
final class ChangedKeyListingTest {
  private ScriptedSites sites;
  private int scanCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void recoversFromAnOverflowAfterEverySourceNodeHasRestarted(int nodeCount) {
    startSites(nodeCount);
    sites.isolateSite(sites.siteB);
    deleteKeys(sites.siteA, 0, 20);
    sites.siteA.nodes.forEach(SiteNode::losePower);
    sites.deployment.startNodes();
    writeKeys(sites.siteA, 100, 200);

    sites.deployment.reconnectSite(sites.siteB);
    sites.runForSeconds(10);

    assertThat(sites.getLog(sites.siteB).isStreaming()).isTrue();
    requireNoScan();
  }

  @Test
  void recoversFromAnOverflowAfterEverySourceNodeWasRefilled() {
    startSites(3);
    sites.isolateSite(sites.siteB);
    for (SiteNode node : sites.siteA.nodes) {
      node.losePower();
      node.wipeData();
      writeKeys(sites.siteA, 100, 200);
      sites.deployment.startNodes();
      sites.runForSeconds(10);
    }

    sites.deployment.reconnectSite(sites.siteB);
    sites.runForSeconds(10);

    assertThat(sites.getLog(sites.siteB).isStreaming()).isTrue();
    requireNoScan();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsOverAndRejoinsTheFormerSource(boolean promotesLaggingSink) {
    startSites(1);
    sites.isolateSite(sites.siteB);
    deleteKeys(sites.siteA, 0, 10);
    writeKeys(sites.siteA, 140, 160);
    sites.replicateWrite(sites.siteA, sites.getKey(160), sites.siteC);
    sites.isolateAllSites();
    deleteKeys(sites.siteA, 10, 20);
    writeKeys(sites.siteA, 145, 175);

    sites.connectOnly(sites.siteB, sites.siteC);
    Site source = promotesLaggingSink ? sites.siteB : sites.siteC;
    sites.promoteSite(source, 0);
    sites.waitUntilFollowing(promotesLaggingSink ? sites.siteC : sites.siteB, source);
    writeKeys(source, 50, 60);
    sites.deployment.reconnectSite(sites.siteA);
    sites.waitUntilFollowing(sites.siteA, source);

    assertThat(sites.listLostWrites(sites.siteA)).hasSize(40);
    requireNoScan();
  }

  @Test
  void rejoinsASinkThatAForcedPromotionHasMissed() {
    startSites(1);
    sites.isolateSite(sites.siteB);
    deleteKeys(sites.siteA, 0, 10);
    writeKeys(sites.siteA, 140, 160);
    sites.replicateWrite(sites.siteA, sites.getKey(160), sites.siteC);
    sites.isolateAllSites();

    sites.forcePromotion(sites.siteB, 0);
    sites.connectOnly(sites.siteB, sites.siteC);
    sites.waitUntilFollowing(sites.siteC, sites.siteB);

    assertThat(sites.isDiverged(sites.siteC, sites.getKey(160))).isTrue();
    requireNoScan();
  }

  @Test
  void scansIfTheIndexIsTrimmed() {
    sites = new ScriptedSites(1, RunParameters.createDefault(1, 1, 206));
    sites.deployment.storeDecorator = ObservedStores::trimRecentChanges;
    sites.startNodes();
    writeKeys(sites.siteA, 0, 30);
    sites.runForSeconds(5);
    sites.isolateSite(sites.siteA);
    writeKeys(sites.siteA, 20, 40);
    sites.promoteSite(sites.siteB, 0);
    writeKeys(sites.siteB, 0, 10);

    sites.deployment.reconnectSite(sites.siteA);
    sites.waitUntilFollowing(sites.siteA, sites.siteB);

    assertThat(sites.listLostWrites(sites.siteA)).hasSize(20);
    sites.checkConvergence();
  }

  private void startSites(int nodeCount) {
    sites =
        new ScriptedSites(
            1,
            RunParameters.createDefault(nodeCount, 1, 206)
                .withBounds(1024, RunParameters.LARGE_BOUND));
    sites.deployment.storeDecorator =
        store -> ObservedStores.decorateSnapshots(store, _ -> this::countScan);
    sites.startNodes();
    writeKeys(sites.siteA, 0, 150);
    sites.runForSeconds(5);
    scanCount = 0;
  }

  private void writeKeys(Site site, int startIndex, int endIndex) {
    IntStream.range(startIndex, endIndex)
        .forEach(index -> sites.writeKey(site, sites.getKey(index)));
  }

  private void deleteKeys(Site site, int startIndex, int endIndex) {
    IntStream.range(startIndex, endIndex)
        .forEach(index -> sites.deleteKey(site, sites.getKey(index)));
  }

  private void requireNoScan() {
    assertThat(scanCount).isZero();
    sites.checkConvergence();
  }

  private Object countScan(String methodName, Object[] arguments, Supplier<Object> proceed) {
    scanCount += methodName.equals("scanMetadata") ? 1 : 0;
    return proceed.get();
  }
}
