package io.headwater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.command.Arguments;
import io.headwater.command.CommandTable;
import io.headwater.command.Invocation;
import io.headwater.command.ReplyWriter;
import io.headwater.record.Records;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeleteReadsTest {
  private final CoreDeployment deployment = CoreDeployment.startThreeSites(1);

  @Test
  void noReplicaReadsTheRecordThatDelRemoves() {
    byte[] record = Records.createRecord(0, Records.NO_EXPIRY, new byte[3000], 0, 3000);
    assertThat(deployment.awaitResult(deployment.submitRecord("a-1", "key", record))).isNull();
    deployment.simulator.runFor(Duration.ofSeconds(1));
    assertThat(deployment.hasKey("b-1", "key")).isTrue();
    long initialReadCount = countRecordReads();
    assertThat(initialReadCount).isPositive();

    var arguments = new Arguments(new byte[][] {"DEL".getBytes(UTF_8), "key".getBytes(UTF_8)});
    var command = new Invocation(new CommandTable(List.of()).resolveCommand(arguments), arguments);
    assertThat(command.readsRecords()).isFalse();
    CoreDeployment.Deletion deletion =
        keyspace -> command.evaluateTask(keyspace, new ReplyWriter(false)).commitChanges();
    assertThat(deployment.awaitResult(deployment.submitOperation("a-1", "key", true, deletion)))
        .isNull();
    deployment.simulator.runFor(Duration.ofSeconds(1));

    assertThat(deployment.hasKey("b-1", "key")).isFalse();
    assertThat(countRecordReads()).isEqualTo(initialReadCount);
  }

  private long countRecordReads() {
    return deployment.hosts.values().stream()
        .mapToLong(
            host -> host.engine.openEngine(deployment.getPartition("key")).getRecordReadCount())
        .sum();
  }
}
