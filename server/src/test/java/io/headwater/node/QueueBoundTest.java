package io.headwater.node;

import static io.headwater.testing.ExpectedFailure.assertStillFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.partition.changelog.RetainedSnapshot;
import io.headwater.record.Records;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class QueueBoundTest {
  private static final long BOUND_BYTES = 64 << 10;
  private static final int VALUE_BYTES = 2048;
  private static final int WRITE_COUNT = 60;

  @Test
  void burstOfWritesStaysWithinTheBound() {
    var deployment =
        new CoreDeployment(
            1, List.of("a", "b"), 1, 1, "queue_max_bytes = \"" + BOUND_BYTES + "B\"");
    deployment.waitUntilStreaming("a-1");
    RetainedSnapshot gauge =
        deployment.getCore("a-1").findPartition(0).getReplica().getRetainedSnapshot();
    var random = new SplittableRandom(1);
    var peakBytes = new AtomicLong();

    for (int index = 0; index < WRITE_COUNT; index++) {
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      var _ =
          deployment.submitRecord(
              "a-1",
              "key:" + index,
              Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length));
    }
    deployment.simulator.tryRunUntil(
        () -> peakBytes.accumulateAndGet(gauge.getBytesWithQueue(), Math::max) < 0,
        Duration.ofSeconds(1));

    assertThat(gauge.getBytesWithQueue()).isLessThanOrEqualTo(BOUND_BYTES);
    assertStillFails(
        845,
        "peak size of the queue",
        () ->
            assertThat(peakBytes.get())
                .as("peak size of the queue")
                .isLessThanOrEqualTo(BOUND_BYTES));
  }
}
