package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.raft.RaftConfig;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cut deletes 64 MiB of records, which the source's retained snapshot then keeps. */
class RetainedSnapshotSpaceTest {
  private static final int KEY_COUNT = 1024;
  private static final int VALUE_BYTES = 64 << 10;
  private static final int BATCH_KEY_COUNT = 64;

  @ParameterizedTest
  @CsvSource({
    "24, 40, 1GiB, true",
    // The records are incompressible.
    "64, 40, 1GiB, false",
    // The configured bound counts uncompressed bytes.
    "24, 1000, 60MiB, false"
  })
  void countsTowardTheSpareSpaceAtItsSizeOnTheDisk(
      long fileMebibytes, long spareMebibytes, String queueBound, boolean retained) {
    var sites = new SitePair(1, "queue_max_bytes = \"%s\"".formatted(queueBound));
    CoreDeployment deployment = sites.deployment;
    List<String> keys = SitePair.createKeys("", KEY_COUNT, 8);
    for (int start = 0; start < KEY_COUNT; start += BATCH_KEY_COUNT) {
      sites.writeKeys(
          keys.subList(start, start + BATCH_KEY_COUNT), SitePair.createRecord(VALUE_BYTES));
    }
    CoreDeployment.Host source = deployment.hosts.get("a-1");
    source.engine.openEngine(0).setFileBytes(fileMebibytes << 20);
    source.disk.setFreeBytes(RaftConfig.DEFAULT.minFreeBytes() + (spareMebibytes << 20));

    sites.runCut(
        () -> {
          for (int start = 0; start < KEY_COUNT; start += BATCH_KEY_COUNT) {
            sites.writeKeys(keys.subList(start, start + BATCH_KEY_COUNT), null);
            deployment.simulator.runFor(Duration.ofSeconds(1));
          }
        });

    assertThat(source.core.findPartition(0).getReplica().getRetainedSnapshot().isPresent())
        .isEqualTo(retained);
    sites.assertConvergence();
  }
}
