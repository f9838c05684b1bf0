package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Records;
import io.headwater.simulation.MemoryEngine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bug 765: a sink's leader waited for a prefetch without a timeout. */
class HungPrefetchTest {
  private final CoreDeployment deployment = CoreDeployment.startThreeSites(1);

  @Test
  void sinkReadsOnThePartitionsSchedulerAfterTheTimeout() {
    for (String name : List.of("b-1", "b-2", "b-3")) {
      MemoryEngine engine =
          deployment.hosts.get(name).engine.openEngine(deployment.getPartition("key"));
      engine.setReadingFromDevice(true);
      engine.blockPrefetches();
    }

    byte[] record = Records.createRecord(0, Records.NO_EXPIRY, new byte[10], 0, 10);
    assertThat(deployment.awaitResult(deployment.submitRecord("a-1", "key", record))).isNull();
    deployment.simulator.runFor(Duration.ofSeconds(3));

    assertThat(deployment.hasKey("b-1", "key")).isTrue();
  }
}
