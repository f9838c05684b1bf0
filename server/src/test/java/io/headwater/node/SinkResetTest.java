package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.headwater.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reset of sink b while sink c has a backlog that it must replay in order. */
class SinkResetTest {
  private final CoreDeployment deployment =
      new CoreDeployment(1, List.of("a", "b", "c"), 1, 1, "catch_up = \"replay\"");

  @BeforeEach
  void createBacklog() {
    deployment.waitUntilStreaming("a-1");
    deployment.cutSite("c");
    SitePair.createKeys("", 100, 8).forEach(key -> deployment.writeKey("a-1", key));
    deployment.simulator.runFor(Duration.ofSeconds(5));
  }

  @Test
  void resetOfAFollowingSinkKeepsTheBacklog() {
    resetSink();
    deployment.simulator.runFor(Duration.ofSeconds(10));

    assertThat(deployment.getStatus("a-1").sinks().getFirst().fullsyncCount()).isEqualTo(2);
    assertBacklogIsReplayed();
  }

  @Test
  void resetThatWouldDiscardTheBacklogIsRefused() {
    deployment.awaitResult(deployment.getOperations("a-1").setSinkPaused("b", true));
    deployment.simulator.runFor(Duration.ofSeconds(1));

    assertThatThrownBy(this::resetSink).hasMessageContaining("discard the backlog of c");

    deployment.awaitResult(deployment.getOperations("a-1").setSinkPaused("b", false));
    assertBacklogIsReplayed();
  }

  @Test
  void forcedResetKeepsTheBacklog() {
    deployment.awaitResult(deployment.getOperations("a-1").resetSink("b", true, true));

    ExpectedFailure.assertStillFails(110, "keys sent by fullsync", this::assertBacklogIsReplayed);
  }

  private void resetSink() {
    deployment.awaitResult(deployment.getOperations("a-1").resetSink("b", true, false));
  }

  private void assertBacklogIsReplayed() {
    deployment.network.healAll();
    assertThat(deployment.waitUntilStreaming("a-1").sinks().getLast().fullsyncKeysSent())
        .as("keys sent by fullsync")
        .isZero();
  }
}
