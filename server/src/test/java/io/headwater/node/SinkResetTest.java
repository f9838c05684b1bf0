package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void resetOfAPausedSinkKeepsTheBacklog() {
    deployment.awaitResult(deployment.getOperations("a-1").setSinkPaused("b", true));
    deployment.simulator.runFor(Duration.ofSeconds(1));
    resetSink();
    deployment.awaitResult(deployment.getOperations("a-1").setSinkPaused("b", false));
    deployment.simulator.runFor(Duration.ofSeconds(10));

    assertThat(deployment.getStatus("a-1").epoch()).isEqualTo(2);
    assertBacklogIsReplayed();
  }

  /** {@code writeCount} keys are written in each of two raised epochs. */
  @ParameterizedTest
  @CsvSource({"0, false", "3, false", "1500, false", "3, true"})
  void forcedResetKeepsTheBacklog(int writeCount, boolean restartsSource) {
    for (int round = 0; round < 2; round++) {
      deployment.awaitResult(deployment.getOperations("a-1").resetSink("b", true, true));
      deployment.simulator.runFor(Duration.ofSeconds(10));
      SitePair.createKeys("", writeCount, 8 + round)
          .forEach(key -> deployment.writeKey("a-1", key));
    }
    if (restartsSource) {
      deployment.crashNode("a-1");
      deployment.startNode("a-1");
      deployment.simulator.runFor(Duration.ofSeconds(10));
    }

    assertThat(deployment.getStatus("a-1").epoch()).isEqualTo(3);
    assertBacklogIsReplayed();
  }

  @Test
  void replaysFromTheLastPositionOfTheEarlierEpoch() {
    assertBacklogIsReplayed();
    deployment.cutSite("c");

    forcedResetKeepsTheBacklog(3, /* restartsSource= */ false);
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
