package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Records;
import io.headwater.simulation.SimulatedBottleneck;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;

/** The link use of the fullsync that fills an empty sink, in virtual time. */
class FirstFullsyncTest {
  private static final int KEY_COUNT = 30_000;
  private static final long LINK_BYTES_PER_SECOND = 16_000_000;

  private final SitePair sites = new SitePair(1, "");
  private final CoreDeployment deployment = sites.deployment;

  @Test
  void onePartitionFillsALinkWithALongRoundTrip() {
    assertThat(measureUtilization()).isGreaterThan(0.9);
  }

  /** One chunk at a time would use at most 30% of the link. */
  @Test
  void slowReadsOfOnePartitionOverlap() {
    deployment.hosts.get("a-1").process.setBackgroundDelay(Duration.ofMillis(25));

    assertThat(measureUtilization()).isGreaterThan(0.8);
  }

  private double measureUtilization() {
    deployment.crashNode("b-1");
    writeRandomValues();
    var link = new SimulatedBottleneck(deployment.simulator, LINK_BYTES_PER_SECOND);
    deployment.network.setBottleneck("a-1", "b-1", link);
    deployment.wipeNode("b-1");
    deployment.simulator.runUntil(
        () -> sites.getStore("b-1", 0).getKeyCount() > KEY_COUNT / 4, CoreDeployment.TIMEOUT);
    long startBytes = link.getTransferredBytes();

    deployment.simulator.runFor(Duration.ofSeconds(3));

    long byteCount = link.getTransferredBytes() - startBytes;
    sites.assertConvergence();
    return byteCount / 3.0 / LINK_BYTES_PER_SECOND;
  }

  private void writeRandomValues() {
    var random = new SplittableRandom(1);
    byte[] value = new byte[3000];
    for (List<String> keys :
        SitePair.createKeys("", KEY_COUNT, 8).stream()
            .gather(Gatherers.windowFixed(500))
            .toList()) {
      keys.stream()
          .map(
              key -> {
                random.nextBytes(value);
                return deployment.submitRecord(
                    "a-1", key, Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length));
              })
          .toList()
          .forEach(write -> assertThat(deployment.awaitResult(write)).isNull());
    }
  }
}
