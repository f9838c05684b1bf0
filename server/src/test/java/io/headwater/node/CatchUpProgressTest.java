package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.cluster.model.SiteStatus.Progress;
import io.headwater.cluster.operations.DataOperations.KeyRequest;
import io.headwater.record.Records;
import io.headwater.replication.state.ReplicationStatus.State;
import io.headwater.simulation.SimulatedBottleneck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What status and the key lookup report while a sink catches up over a full link. */
class CatchUpProgressTest {
  private static final String SMALL_QUEUE = "queue_max_bytes = \"256KiB\"";

  private record Sample(long nanoTime, Progress source, Progress sink) {}

  /** With 24 partitions, fullsync repairs each as one range; with 3, each as ten ranges. */
  @ParameterizedTest
  @CsvSource({
    "24, 8000, 1000, false",
    "3, 60000, 130, false",
    "24, 8000, 1000, true",
    "3, 60000, 130, true"
  })
  void fullsyncProgressAndRemainingTimeFollowTheTransfer(
      int partitionCount, int keyCount, int valueBytes, boolean emptiesSink) {
    CoreDeployment deployment = startSites(partitionCount, SMALL_QUEUE);
    deployment.cutSite("a");
    writeRandomValues(deployment, "key", keyCount, valueBytes);
    if (emptiesSink) {
      deployment.configs.getNodeNames("b").forEach(deployment::crashNode);
      deployment.configs.getNodeNames("b").forEach(deployment::wipeNode);
    }
    healSlowLink(deployment, 125_000);

    List<Sample> samples = sampleFullsync(deployment);

    assertThat(samples).hasSizeBetween(50, 299);
    long endNanos = samples.getLast().nanoTime;
    double totalSeconds = (endNanos - samples.getFirst().nanoTime) / 1e9;
    // The first 20 s include the start of the sessions.
    for (Sample sample : samples.subList(20, samples.size() - 5)) {
      double remainingSeconds = (endNanos - sample.nanoTime) / 1e9;
      for (Progress progress : List.of(sample.source, sample.sink)) {
        assertThat(progress.fullsyncProgress())
            .as("%s, %.0f s before the end", progress, remainingSeconds)
            .isCloseTo(1 - remainingSeconds / totalSeconds, within(0.15))
            .isLessThan(1);
        assertThat(progress.diagnosis().catchUpSeconds())
            .as("%s, %.0f s before the end", progress, remainingSeconds)
            .isCloseTo(remainingSeconds, within(5 + 0.3 * remainingSeconds));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"24, 8000, 1000", "3, 60000, 130"})
  void remainingTimeFollowsTheTransferAfterASecondCut(
      int partitionCount, int keyCount, int valueBytes) {
    CoreDeployment deployment = startSites(partitionCount, SMALL_QUEUE);
    deployment.cutSite("a");
    writeRandomValues(deployment, "key", keyCount, valueBytes);
    healSlowLink(deployment, 125_000);
    deployment.simulator.runFor(Duration.ofSeconds(30));
    deployment.cutSite("a");
    writeRandomValues(deployment, "later", keyCount / 4, valueBytes);
    healSlowLink(deployment, 125_000);

    List<Sample> samples = sampleFullsync(deployment);

    assertThat(samples).hasSizeBetween(40, 299);
    // The first 10 s include the start of the sessions.
    for (Sample sample : samples.subList(10, samples.size() - 5)) {
      double remainingSeconds = (samples.getLast().nanoTime - sample.nanoTime) / 1e9;
      for (Progress progress : List.of(sample.source, sample.sink)) {
        assertThat(progress.diagnosis().catchUpSeconds())
            .as("%s, %.0f s before the end", progress, remainingSeconds)
            .isCloseTo(remainingSeconds, within(5 + 0.3 * remainingSeconds));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayIsNeverReportedAsAFullsync(boolean crashesSourceNode) {
    CoreDeployment deployment = startSites(24, "");
    deployment.cutSite("a");
    writeRandomValues(deployment, "key", 8000, 1000);
    healSlowLink(deployment, 125_000);
    if (crashesSourceNode) {
      deployment.waitForStatus("a-2", status -> getReplayProgress(status) > 0.3);
      deployment.crashNode("a-1");
    }

    for (int sample = 0; sample < 60; sample++) {
      deployment.simulator.runFor(Duration.ofMillis(250));
      for (String node : List.of("a-2", "b-1")) {
        Progress progress = getProgress(deployment.getStatus(node));
        assertThat(progress.state()).as("%s: %s", node, progress).isNotEqualTo(State.FULLSYNC);
      }
    }
    assertThat(getReplayProgress(deployment.getStatus("a-2"))).isBetween(0.1, 0.99);
  }

  @Test
  void restartedSourceNodeReportsTheReplayProgressOfItsPeers() {
    CoreDeployment deployment = startSites(24, "");
    deployment.cutSite("a");
    writeRandomValues(deployment, "key", 8000, 1000);
    healSlowLink(deployment, 125_000);
    deployment.waitForStatus("a-2", status -> getReplayProgress(status) > 0.3);

    deployment.crashNode("a-1");
    deployment.startNode("a-1");
    deployment.simulator.runFor(Duration.ofSeconds(15));
    // No replay is reported until the new leaders' sessions have passed the full link.
    long waitStartNanos = deployment.simulator.getNanoTime();
    for (String node : List.of("a-2", "b-1")) {
      deployment.waitForStatus(node, status -> getProgress(status).replayProgress() != null);
    }
    assertThat(Duration.ofNanos(deployment.simulator.getNanoTime() - waitStartNanos))
        .isLessThan(Duration.ofSeconds(10));

    double peerProgress = getReplayProgress(deployment.getStatus("a-2"));
    assertThat(peerProgress).isBetween(0.3, 0.9);
    for (String node : List.of("a-1", "a-3", "b-1")) {
      assertThat(getReplayProgress(deployment.getStatus(node)))
          .as(node)
          .isCloseTo(peerProgress, within(0.08));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {50_000, 125_000})
  void keyLookupGetsEveryAnswerDuringAReplay(int bytesPerSecond) {
    CoreDeployment deployment = startSites(24, "");
    deployment.cutSite("a");
    writeRandomValues(deployment, "key", 12_000, 1000);
    healSlowLink(deployment, bytesPerSecond);
    deployment.waitForStatus("a-1", status -> getProgress(status).state() == State.STREAMING);

    for (String node : List.of("a-1", "b-1", "a-2", "b-2", "a-3", "b-3")) {
      deployment.simulator.runFor(Duration.ofSeconds(1));
      var report =
          deployment.awaitResult(
              deployment
                  .getOperations(node)
                  .getKeyLookup()
                  .lookUpKey(new KeyRequest("key1".getBytes(UTF_8))));
      assertThat(report.sites()).hasSize(2).allMatch(entry -> entry.key() != null);
    }
    assertThat(getProgress(deployment.getStatus("a-1")).diagnosis().lagCause())
        .isEqualTo(SiteStatus.LagCause.LINK_FULL);
  }

  @Test
  void refillProgressIncludesThePartitionsThatAwaitAdmission() {
    CoreDeployment deployment = startSites(24, "");
    deployment.cutSite("a");
    writeRandomValues(deployment, "{slot}", 3000, 1000);
    deployment.configs.getNodeNames("b").forEach(deployment::crashNode);
    deployment.configs.getNodeNames("b").forEach(deployment::wipeNode);
    healSlowLink(deployment, 125_000);
    deployment.waitForStatus("a-1", status -> getProgress(status).state() == State.FULLSYNC);

    deployment.simulator.runFor(Duration.ofSeconds(10));

    for (String node : List.of("a-1", "b-1")) {
      Progress progress = getProgress(deployment.getStatus(node));
      assertThat(progress.state()).isEqualTo(State.FULLSYNC);
      assertThat(progress.fullsyncProgress()).isStrictlyBetween(0.95, 1.0);
    }
  }

  /** Returns one sample per second, from the start of a fullsync until its end. */
  private static List<Sample> sampleFullsync(CoreDeployment deployment) {
    deployment.waitForStatus("a-1", status -> getProgress(status).state() == State.FULLSYNC);
    List<Sample> samples = new ArrayList<>();
    do {
      deployment.simulator.runFor(Duration.ofSeconds(1));
      samples.add(
          new Sample(
              deployment.simulator.getNanoTime(),
              getProgress(deployment.getStatus("a-2")),
              getProgress(deployment.getStatus("b-2"))));
    } while (samples.getLast().source.state() != State.STREAMING && samples.size() < 300);
    return samples;
  }

  private static CoreDeployment startSites(int partitionCount, String replicationSettings) {
    var deployment =
        new CoreDeployment(
            1,
            List.of("a", "b"),
            3,
            partitionCount,
            text -> text.replace("[replication]", "[replication]\n" + replicationSettings),
            _ -> {});
    deployment.waitUntilReady();
    deployment.waitUntilStreaming("a-1");
    deployment.simulator.runFor(Duration.ofSeconds(5));
    return deployment;
  }

  private static void writeRandomValues(
      CoreDeployment deployment, String keyPrefix, int keyCount, int valueBytes) {
    byte[] value = new byte[valueBytes];
    for (int start = 0; start < keyCount; start += 100) {
      IntStream.range(start, Math.min(keyCount, start + 100))
          .mapToObj(
              index -> {
                deployment.simulator.getRandom().nextBytes(value);
                return deployment.submitRecord(
                    "a-1",
                    keyPrefix + index,
                    Records.createRecord(0, Records.NO_EXPIRY, value, 0, valueBytes));
              })
          .toList()
          .forEach(result -> assertThat(deployment.awaitResult(result)).isNull());
    }
    deployment.simulator.runFor(Duration.ofSeconds(10));
  }

  private static void healSlowLink(CoreDeployment deployment, long bytesPerSecond) {
    var link = new SimulatedBottleneck(deployment.simulator, bytesPerSecond);
    for (String source : deployment.configs.getNodeNames("a")) {
      for (String sink : deployment.configs.getNodeNames("b")) {
        deployment.network.setLatency(source, sink, Duration.ofMillis(75), Duration.ofMillis(1));
        deployment.network.setBottleneck(source, sink, link);
      }
    }
    deployment.network.healAll();
  }

  private static double getReplayProgress(SiteStatus status) {
    Double progress = getProgress(status).replayProgress();
    return progress == null ? 0 : progress;
  }

  private static Progress getProgress(SiteStatus status) {
    return status.upstream() == null ? status.sinks().getFirst().progress() : status.upstream();
  }
}
