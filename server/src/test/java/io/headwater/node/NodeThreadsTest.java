package io.headwater.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.headwater.config.NodeConfig;
import io.headwater.frontend.connection.ClientMetrics;
import io.headwater.frontend.connection.SampledMetrics;
import io.headwater.runtime.ThrottledBackgroundExecutor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeThreadsTest {
  @ParameterizedTest
  @CsvSource({"3, 0, 3", "3, 10, 3", "1, 20, 4", "3, 50, 10"})
  void foregroundLatencyIsTheMaximumOfReadAndScaledWriteLatency(
      long readMillis, long writeMillis, long expectedMillis) {
    ClientMetrics metrics =
        SampledMetrics.createMetrics(Duration.ofMillis(readMillis), Duration.ofMillis(writeMillis));

    assertThat(NodeThreads.computeForegroundLatencyNanos(metrics))
        .isCloseTo(Duration.ofMillis(expectedMillis).toNanos(), withinPercentage(1));
  }

  @ParameterizedTest
  @CsvSource({"15, false", "25, true"})
  void writeLatencyAbove20MillisLowersTheBackgroundRate(long writeMillis, boolean expectedLowered)
      throws Exception {
    ClientMetrics metrics =
        SampledMetrics.createMetrics(Duration.ofMillis(1), Duration.ofMillis(writeMillis));
    var adjustedRate = new CompletableFuture<Long>();
    try (var threads =
        new NodeThreads(createConfig(), metrics, null, adjustedRate::completeExceptionally)) {
      ThrottledBackgroundExecutor executor = threads.getBackgroundExecutor();
      long initialRate = executor.getBytesPerSecond();

      // The first task delays the second past the limiter's adjustment period of 100 ms.
      executor.submit(() -> initialRate / 5);
      executor.submit(() -> 0);
      executor.submit(
          () -> {
            adjustedRate.complete(executor.getBytesPerSecond());
            return 0;
          });

      assertThat(adjustedRate.get(20, SECONDS) < initialRate).isEqualTo(expectedLowered);
    }
  }

  /** The node has one background thread. Its addresses are never bound. */
  private static NodeConfig createConfig() {
    var port = new AtomicInteger();
    var configs = new TestConfigs(List.of("a"), 3, 3, _ -> "127.0.0.1:" + port.incrementAndGet());
    return NodeConfig.parse(configs.formatConfig("a", "a-1"), Path.of("/unused/node.toml"));
  }
}
