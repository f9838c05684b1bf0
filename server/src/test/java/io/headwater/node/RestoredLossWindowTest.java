package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport.LossWindow;
import io.headwater.testing.ExpectedFailure;
import java.time.Instant;
import org.junit.jupiter.api.Test;

final class RestoredLossWindowTest {
  private final TakeoverScript script = new TakeoverScript("");

  @Test
  void windowOfARestoreCoversASiteThatWasPromotedBeforeTheBackup() {
    script.cutSites("b");
    script.deployment.awaitResult(
        script.deployment.getOperations(TakeoverScript.getNode("b")).promoteSite(false, 0));
    Instant firstWriteTime = writeAtRival();
    TakeoverScript.Backup backup = script.createBackup("a");

    script.restoreSource("a", backup, 5);
    script.cutSites("b");
    Instant lastWriteTime = writeAtRival();

    assertThat(getWindow().sourceFenced()).isFalse();
    script.healLinks("a");
    assertThat(getWindow().sourceFenced()).isTrue();
    assertThat(getWindow().start())
        .isBefore(firstWriteTime)
        .isAfter(firstWriteTime.minusSeconds(20));
    assertThat(getWindow().end()).isAfter(lastWriteTime);
  }

  @Test
  void windowOfARestoreCoversARemovedUnfencedSource() {
    script.deployment.awaitResult(script.deployment.getOperations("c-1").promoteSite(false, 0));
    script.waitUntilStreaming("c");
    script.promoteIsolatedSite("a");
    script.healLinksExcept("c");
    script.writeKeys("c", "receipt=paid");
    script.deployment.crashNode("c-1");
    script.removeSink("a", "c");
    script.waitUntilStreaming("a");
    assertThat(getWindow().sourceFenced()).isFalse();
    TakeoverScript.Backup backup = script.createBackup("a");
    String configText = script.deployment.getConfigText("a-1");
    script.deployment.configTexts.put(
        "a-1", configText.substring(0, configText.lastIndexOf("[[replication.sites]]")));

    script.restoreSource("a", backup, 0);
    script.waitUntilStreaming("a");

    LossWindow window = getWindow();
    ExpectedFailure.assertStillFails(
        228, "sourceFenced", () -> assertThat(window.sourceFenced()).as("sourceFenced").isFalse());
  }

  private Instant writeAtRival() {
    script.runForSeconds(5);
    script.writeKeys("b", "receipt=paid");
    Instant writeTime =
        Instant.ofEpochMilli(script.getReplica("a").getContext().clock().getWallTimeMillis());
    script.runForSeconds(5);
    return writeTime;
  }

  private LossWindow getWindow() {
    return script
        .deployment
        .awaitResult(script.deployment.getOperations(TakeoverScript.getNode("a")).getStatus())
        .promotion()
        .lossWindow();
  }
}
