package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink commits the changes of one large record at least as fast as its source. */
class HotRecordStreamTest {
  private static final int WRITER_COUNT = 256;

  private final SitePair sites =
      new SitePair(1, "", process -> process.setSyncDelay(Duration.ofMillis(50)));
  private long writeCount;

  @ParameterizedTest
  @ValueSource(ints = {20_000, 300_000})
  void lagStaysLowAtTheHighestWriteRate(int valueBytes) {
    for (int writer = 0; writer < WRITER_COUNT; writer++) {
      writeRepeatedly(valueBytes);
    }

    sites.deployment.simulator.runFor(Duration.ofSeconds(4));

    assertThat(writeCount).isGreaterThan(3 * WRITER_COUNT);
    assertThat(sites.deployment.getStatus("a-1").sinks().getFirst().progress().lagSeconds())
        .isLessThan(1);
  }

  private void writeRepeatedly(int valueBytes) {
    byte[] record = SitePair.createRecord(valueBytes);
    ByteBuffer.wrap(record).putLong(valueBytes / 2, ++writeCount);
    var _ =
        sites
            .deployment
            .submitRecord("a-1", "leaderboard", record)
            .thenRun(
                () ->
                    sites.deployment.simulator.schedule(
                        Duration.ofMillis(1), () -> writeRepeatedly(valueBytes)));
  }
}
