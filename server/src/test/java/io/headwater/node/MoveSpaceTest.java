package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MoveSpaceTest {
  private static final int PARTITION_COUNT = 4;

  @Test
  void moveWaitsUntilItsTargetHasSpaceForTheCopy() {
    var deployment = new CoreDeployment(1, List.of("a"), 3, PARTITION_COUNT);
    deployment.waitUntilReady();
    deployment.waitForStatus("a-1", SiteStatus::acceptingWrites);
    IntStream.range(0, 100).forEach(index -> deployment.writeKey("a-1", "key" + index));
    deployment.hosts.values().forEach(host -> host.engine.setFileBytes(40L << 30));
    deployment.simulator.runFor(Duration.ofSeconds(10));
    var target = new CoreDeployment.Host();
    target.disk.setFreeBytes(2L << 30);
    deployment.addNode("a-1", "a-4", null);
    deployment.hosts.put("a-4", target);
    deployment.startNode("a-4");

    deployment.simulator.runFor(Duration.ofMinutes(1));
    assertThat(countReplicas(target)).isZero();

    target.disk.setFreeBytes(100L << 30);
    deployment.simulator.runFor(Duration.ofMinutes(1));
    assertThat(countReplicas(target)).isEqualTo(3);
  }

  private static long countReplicas(CoreDeployment.Host host) {
    return IntStream.range(0, PARTITION_COUNT)
        .filter(partition -> host.core.findPartition(partition) != null)
        .count();
  }
}
