package io.headwater.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.record.Records;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadinessTest {
  private static final String SETTINGS =
      """
      storage.log_retention_max_bytes = "1MiB"
      [cluster]
      snapshot_max_bytes_per_second = "1MiB"
      """;

  @Test
  void nodeIsNotReadyWhileItsReplicasAreCopied() {
    var deployment =
        new CoreDeployment(
            1, List.of("a"), 3, 1, text -> text.replace("[cluster]\n", SETTINGS), _ -> {});
    deployment.waitUntilReady();
    deployment.waitForStatus("a-1", SiteStatus::acceptingWrites);
    deployment.crashNode("a-3");
    deployment.simulator.runFor(Duration.ofSeconds(3));
    byte[] value = new byte[100_000];
    for (int index : IntStream.range(0, 200).toArray()) {
      deployment.simulator.getRandom().nextBytes(value);
      byte[] record = Records.createRecord(0, Records.NO_EXPIRY, value, 0, value.length);
      assertThat(deployment.awaitResult(deployment.submitRecord("a-1", "key" + index, record)))
          .isNull();
    }

    deployment.startNode("a-3");
    deployment.waitUntilReady();
    assertThat(deployment.getCore("a-3").getKeyCount(0)).isEqualTo(200);

    deployment.getCore("a-3").findPartition(0).getReplica().reportDamage("injected damage");
    deployment.simulator.runFor(Duration.ofSeconds(5));
    assertThat(deployment.getCore("a-3").isReady()).isFalse();
    deployment.waitUntilReady();
  }
}
