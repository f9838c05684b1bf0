package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport;
import io.headwater.cluster.model.PromotionReport.LossWindow;
import io.headwater.cluster.operations.PromotionOptions;
import io.headwater.config.NodeConfig;
import io.headwater.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RestoredLossWindowTest {
  private final TakeoverScript script = new TakeoverScript("");

  @Test
  void windowOfARestoreCoversASiteThatWasPromotedBeforeTheBackup() {
    script.cutSites("b");
    script.deployment.awaitResult(
        script.deployment.getOperations(TakeoverScript.getNode("b")).forcePromotion(false, 0));
    Instant firstWriteTime = writeAtSite("b");
    TakeoverScript.Backup backup = script.createBackup("a");

    script.deployment.crashNode("b-1");
    script.loadSource("a", backup);
    script.cutSites("b");
    script.deployment.startNode("b-1");
    script.runPromotion("a", PromotionOptions.createRestore(5, /* force= */ false, List.of("b")));
    Instant lastWriteTime = writeAtSite("b");

    assertThat(getReport("a").unansweredSites()).containsExactly("b");
    script.healLinks("a");
    assertThat(getWindow().sourceFenced()).isTrue();
    assertThat(getWindow().start())
        .isBefore(firstWriteTime)
        .isAfter(firstWriteTime.minusSeconds(20));
    assertThat(getWindow().end()).isAfter(lastWriteTime);
  }

  @Test
  void windowOfARestoreCoversARemovedSourceAfterItsReturn() {
    Instant writeTime = removeUnfencedSource();
    TakeoverScript.Backup backup = script.createBackup("a");

    script.restoreSource("a", backup);
    script.waitUntilStreaming("a");

    assertThat(getWindow().sourceFenced()).isFalse();
    assertThat(getWindow().start()).isAfter(writeTime);

    script.deployment.startNode("c-1");
    script.runForSeconds(5);
    var address =
        NodeConfig.parse(script.deployment.getConfigText("c-1"), Path.of("/simulated/node.toml"))
            .getLocalNode()
            .addresses()
            .link();
    script.deployment.awaitResult(
        script.deployment.getOperations("a-1").getMembership().addSink("c", List.of(address)));
    script.waitUntilStreaming("a");
    assertThat(getWindow().sourceFenced()).isTrue();
    assertThat(writeTime).isBetween(getWindow().start(), getWindow().end());
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void reportOfARestoreCoversARemovedUnfencedSource(
      boolean backupFollowsRemoval, boolean sinkKeepsData) {
    TakeoverScript.Backup earlierBackup = script.createBackup("a");
    Instant writeTime = removeUnfencedSource();
    TakeoverScript.Backup backup = backupFollowsRemoval ? script.createBackup("a") : earlierBackup;
    if (!sinkKeepsData) {
      script.cutSites("a");
      script.deployment.wipeNode("b-1");
    }

    script.restoreSource("a", backup);
    script.waitUntilStreaming("a");

    ExpectedFailure.assertStillFailsIf(
        !backupFollowsRemoval && !sinkKeepsData,
        228,
        "unfencedRemovedSites",
        () -> assertCoversSiteC("a", writeTime));
    script.promoteIsolatedSite("b");
    ExpectedFailure.assertStillFailsIf(
        !backupFollowsRemoval && !sinkKeepsData,
        228,
        "unfencedRemovedSites",
        () -> assertCoversSiteC("b", writeTime));
  }

  private void assertCoversSiteC(String source, Instant writeTime) {
    List<PromotionReport.RemovedSite> removedSites = getReport(source).unfencedRemovedSites();
    assertThat(removedSites)
        .as("unfencedRemovedSites")
        .extracting(PromotionReport.RemovedSite::site)
        .containsExactly("c");
    assertThat(removedSites.getFirst().start()).isBetween(writeTime.minusSeconds(120), writeTime);
  }

  /** Returns when site c wrote after site a had replaced it. Both other configurations omit it. */
  private Instant removeUnfencedSource() {
    script.deployment.awaitResult(script.deployment.getOperations("c-1").promoteSite(false, 0));
    script.waitUntilStreaming("c");
    script.promoteIsolatedSite("a");
    script.healLinksExcept("c");
    Instant writeTime = writeAtSite("c");
    script.deployment.crashNode("c-1");
    script.removeSink("a", "c");
    script.waitUntilStreaming("a");
    assertThat(getWindow().sourceFenced()).isFalse();
    assertThat(getWindow().start()).isBefore(writeTime);
    for (String node : List.of("a-1", "b-1")) {
      String configText = script.deployment.getConfigText(node);
      script.deployment.configTexts.put(
          node, configText.substring(0, configText.lastIndexOf("[[replication.sites]]")));
    }
    return writeTime;
  }

  private Instant writeAtSite(String site) {
    script.runForSeconds(5);
    script.writeKeys(site, "receipt=paid");
    Instant writeTime =
        Instant.ofEpochMilli(script.getReplica("a").getContext().clock().getWallTimeMillis());
    script.runForSeconds(5);
    return writeTime;
  }

  private LossWindow getWindow() {
    return getReport("a").lossWindow();
  }

  private PromotionReport getReport(String source) {
    return script
        .deployment
        .awaitResult(script.deployment.getOperations(TakeoverScript.getNode(source)).getStatus())
        .promotion();
  }
}
