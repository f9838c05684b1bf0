package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.PromotionReport.LossWindow;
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
