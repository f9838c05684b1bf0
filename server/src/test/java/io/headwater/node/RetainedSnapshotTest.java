package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.record.Key;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class RetainedSnapshotTest {
  private static final Key KEY = new Key("key".getBytes(StandardCharsets.UTF_8));

  @Test
  void siteWithoutSinksRetainsNoSnapshot() {
    var deployment = new CoreDeployment(1, List.of("a"), 1, 1);
    deployment.waitUntilReady();
    deployment.writeKey("a-1", "key");
    assertThat(deployment.hosts.get("a-1").engine.getOpenSnapshotCount()).isZero();
  }

  @Test
  void snapshotExistsFromTheFirstWriteOfACutUntilTheSinkHasConfirmedIt() {
    var deployment = new CoreDeployment(1, List.of("a", "b"), 1, 1);
    deployment.waitUntilStreaming("a-1");
    deployment.writeKey("a-1", "key");
    BooleanSupplier hasNoSnapshot =
        () -> deployment.hosts.get("a-1").engine.getOpenSnapshotCount() == 0;
    deployment.simulator.runUntil(hasNoSnapshot, CoreDeployment.TIMEOUT);

    deployment.crashNode("b-1");
    deployment.writeKey("a-1", "key");
    deployment.simulator.runFor(Duration.ofSeconds(10));
    try (var lease =
        deployment
            .getCore("a-1")
            .findPartition(0)
            .getReplica()
            .getRetainedSnapshot()
            .acquireLease()) {
      assertThat(lease.getView().getMetadata(KEY))
          .isNotNull()
          .isEqualTo(deployment.hosts.get("b-1").store.openPartition(0).getMetadata(KEY));
    }

    deployment.startNode("b-1");
    deployment.simulator.runUntil(hasNoSnapshot, CoreDeployment.TIMEOUT);
  }
}
