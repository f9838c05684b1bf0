package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.model.SiteStatus.LagCause;
import io.headwater.cluster.model.SiteStatus.Progress;
import io.headwater.record.Records;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.simulation.SimulatedBottleneck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state and cause that {@code status} gives for sink b, at both ends. */
class SinkStateTest {
  private final CoreDeployment deployment = new CoreDeployment(1, List.of("a", "b", "c"), 3, 24);

  SinkStateTest() {
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    writeRandomValues(200);
    deployment.waitUntilStreaming("a-1");
    deployment.simulator.runFor(Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(ints = {50_000, 125_000})
  void sinkThatCatchesUpOverASlowLinkIsNeverDisconnected(int bytesPerSecond) {
    deployment.cutSite("a");
    deployment.simulator.runFor(Duration.ofSeconds(5));
    writeRandomValues(3000);
    limitLink(bytesPerSecond);
    deployment.network.healAll();
    deployment.simulator.runFor(Duration.ofSeconds(3));

    List<Progress> samples = new ArrayList<>();
    deployment.waitForStatus(
        "a-1",
        status -> {
          samples.add(getProgress(status));
          samples.add(deployment.getStatus("b-1").upstream());
          return getProgress(status).lagSeconds() < 2;
        });

    assertThat(samples)
        .extracting(Progress::state)
        .hasSizeGreaterThan(100)
        .doesNotContain(State.DISCONNECTED);
    assertThat(samples)
        .anyMatch(
            sample ->
                sample.diagnosis().catchUpSeconds() != null
                    && sample.replayProgress() != null
                    && sample.replayProgress() > 0.5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a-2", "b-2"})
  void sinkKeepsStreamingThroughLeaderChanges(String node) {
    limitLink(100_000_000);
    deployment.simulator.runFor(Duration.ofSeconds(5));

    var handover = deployment.getCore(node).handOverLeadership();

    for (int sampleIndex = 0; sampleIndex < 100; sampleIndex++) {
      deployment.simulator.runFor(Duration.ofMillis(20));
      assertThat(
              List.of(
                  getProgress(deployment.getStatus("a-1")), deployment.getStatus("b-1").upstream()))
          .allMatch(progress -> progress.state() == State.STREAMING);
    }
    assertThat(handover).isCompletedWithValue(true);
  }

  @Test
  void tellsStoppedNodesFromACutLink() {
    deployment.crashNode("b-1");
    deployment.crashNode("b-3");
    assertCause("a-1", LagCause.PARTITION_UNAVAILABLE, "no answer from b-1, b-3");

    deployment.crashNode("b-2");
    assertCause("a-1", LagCause.CONNECTION_REFUSED, "the nodes of b are down");

    deployment.cutSite("b");
    assertCause("a-1", LagCause.LINK_DOWN, "the link to b is down");
  }

  @Test
  void namesTheFullDisksOfASink() {
    List.of("b-1", "b-2").forEach(node -> deployment.hosts.get(node).disk.setFull(true));
    writeRandomValues(200);

    assertCause("a-1", LagCause.SINK_DISK_FULL, "b-1 has a full disk; b-2 has a full disk");
    assertCause("b-3", LagCause.SINK_DISK_FULL, "b-1 has a full disk; b-2 has a full disk");

    deployment.hosts.values().forEach(host -> host.disk.setFull(false));
    deployment.waitForStatus("a-1", status -> getProgress(status).diagnosis().lagCause() == null);
  }

  @Test
  void pausedSinkKnowsThatItIsPaused() {
    deployment.awaitResult(deployment.getOperations("a-1").setSinkPaused("b", true));

    assertCause("b-1", LagCause.PAUSED, "paused by an operator");
    assertThat(deployment.getStatus("b-1").upstream().state()).isEqualTo(State.PAUSED);
  }

  private void assertCause(String node, LagCause expectedCause, String expectedText) {
    deployment.simulator.runFor(Duration.ofSeconds(10));
    Progress progress = getProgress(deployment.getStatus(node));
    assertThat(progress.diagnosis().lagCause()).as("%s", progress).isEqualTo(expectedCause);
    assertThat(progress.cause()).contains(expectedText);
  }

  private static Progress getProgress(SiteStatus status) {
    return status.upstream() == null ? status.sinks().getFirst().progress() : status.upstream();
  }

  private void writeRandomValues(int keyCount) {
    byte[] value = new byte[1000];
    for (int index = 0; index < keyCount; index++) {
      deployment.simulator.getRandom().nextBytes(value);
      byte[] record = Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length);
      assertThat(deployment.awaitResult(deployment.submitRecord("a-1", "key" + index, record)))
          .isNull();
    }
  }

  private void limitLink(long bytesPerSecond) {
    var link = new SimulatedBottleneck(deployment.simulator, bytesPerSecond);
    for (String source : deployment.configs.getNodeNames("a")) {
      for (String sink : List.of("b-1", "b-2", "b-3", "c-1", "c-2", "c-3")) {
        deployment.network.setLatency(source, sink, Duration.ofMillis(75), Duration.ofMillis(1));
        deployment.network.setBottleneck(source, sink, link);
      }
    }
  }
}
