package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import io.headwater.config.NodeConfig;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.frontend.connection.SampledMetrics;
import io.headwater.runtime.ThrottledBackgroundExecutor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.HdrHistogram.SingleWriterRecorder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeThreadsTest {
  @ParameterizedTest
  @CsvSource({"3, 0, 3", "3, 10, 3", "1, 20, 4", "3, 50, 10"})
  void foregroundLatencyIsTheMaximumOfReadAndScaledWriteLatency(
      long readMillis, long writeMillis, long expectedMillis) {
    ClientMetrics metrics =
        SampledMetrics.createMetrics(Duration.ofMillis(readMillis), Duration.ofMillis(writeMillis));

    assertThat(NodeThreads.pollForegroundLatencyNanos(metrics, () -> true))
        .isCloseTo(Duration.ofMillis(expectedMillis).toNanos(), withinPercentage(1));
  }

  @ParameterizedTest
  @CsvSource({"true, 1000000000", "false, 0"})
  void stallOnSaturatedResourcesCountsAsLatency(boolean saturated, long expectedNanos) {
    var metrics = new ClientMetrics();
    metrics.addStallMeter(() -> Duration.ofSeconds(1).toNanos());

    assertThat(NodeThreads.pollForegroundLatencyNanos(metrics, () -> saturated))
        .isEqualTo(expectedNanos);
  }

  @Test
  void slowWritesLowerTheBackgroundRate() {
    var metrics = new ClientMetrics();
    SingleWriterRecorder writeMicros = metrics.getWriteLatencies().createRecorder();
    var fatalError = new CompletableFuture<Throwable>();
    try (var threads = new NodeThreads(createConfig(), metrics, null, fatalError::complete)) {
      ThrottledBackgroundExecutor executor = threads.getBackgroundExecutor();
      long initialRate = executor.getBytesPerSecond();

      await()
          .pollInterval(Duration.ofMillis(10))
          .until(
              () -> {
                writeMicros.recordValue(40_000);
                executor.submit(() -> 100_000);
                return executor.getBytesPerSecond() < initialRate;
              });
    }
    assertThat(fatalError).isNotDone();
  }

  /** The node has one background thread. Its addresses are never bound. */
  private static NodeConfig createConfig() {
    var port = new AtomicInteger();
    var configs = new TestConfigs(List.of("a"), 3, 3, _ -> "127.0.0.1:" + port.incrementAndGet());
    return NodeConfig.parse(configs.formatConfig("a", "a-1"), Path.of("/unused/node.toml"));
  }
}
