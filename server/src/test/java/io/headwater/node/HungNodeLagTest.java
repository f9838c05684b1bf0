package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The lag that the source reports, in virtual time, on a link with a round trip of 150 ms. */
class HungNodeLagTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void staysWithinTwoSecondsWhileOneSinkNodeHangs(long seed) {
    var deployment = new CoreDeployment(seed, List.of("a", "b"), 3, 6);
    for (String source : deployment.configs.getNodeNames("a")) {
      for (String sink : deployment.configs.getNodeNames("b")) {
        deployment.network.setLatency(source, sink, Duration.ofMillis(75), Duration.ofMillis(1));
      }
    }
    deployment.waitUntilStreaming("a-1");
    deployment.simulator.runFor(Duration.ofMillis(20_000 + 45 * seed));

    deployment.hosts.get("b-" + (1 + seed % 3)).process.pause();
    double maxLagSeconds = 0;
    for (int index = 0; index < 300; index++) {
      deployment.writeKey("a-1", "key:" + index);
      deployment.simulator.runFor(Duration.ofMillis(10));
      maxLagSeconds =
          Math.max(
              maxLagSeconds,
              deployment.getStatus("a-1").sinks().getFirst().progress().lagSeconds());
    }

    System.out.printf("seed=%d maxLagSeconds=%.2f%n", seed, maxLagSeconds);
    assertThat(maxLagSeconds).isBetween(0.5, 2.0);
  }
}
