package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.checker.history.Event;
import io.headwater.checker.history.History;
import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckCommandTest {
  @TempDir Path directory;

  @Test
  void shortRunKeepsAllPromisesAndItsHistoryGivesTheSameReport() {
    JsonNode report =
        runCheck(
                "--dir=" + directory,
                "--faults=kill,silent-cut,promote-sink-unreachable,promote-decline,empty-sink",
                "--duration=1s",
                "--fault-duration=2s",
                "--rate=100",
                "--set=cluster.partition_count=6")
            .parseJson();

    assertThat(report.required("faults")).hasSize(5);
    // ExclusiveWriters applies only to automatic failover, which is off.
    assertThat(report.required("checkers"))
        .filteredOn(checker -> !checker.required("name").asText().equals("ExclusiveWriters"))
        .allSatisfy(
            checker ->
                assertThat(checker.required("checked_count").asLong())
                    .as("%s", checker)
                    .isPositive());
    assertThat(runCheck("--history=" + directory.resolve("history.jsonl.gz")).parseJson())
        .isEqualTo(report);
    assertThat(directory.resolve("sites")).doesNotExist();
  }

  @Test
  void shortRunWithForwardedWritesKeepsAllPromises() throws IOException {
    runCheck(
            "--dir=" + directory,
            "--faults=kill,switchover,promote",
            "--duration=1s",
            "--fault-duration=2s",
            "--rate=100",
            "--set=cluster.partition_count=6",
            "--set=clients.forward_writes=true")
        .assertSuccess();

    History history = History.readFile(directory.resolve("history.jsonl.gz"));
    assertThat(history.listEvents(Event.Forwarding.class)).hasSize(3);
    assertThat(history.listEvents(Operation.class))
        .filteredOn(Operation::hasAcknowledgedWrite)
        .map(Operation::site)
        .containsAll(history.header().sites());
  }

  @Test
  void rollingUpgradeKeepsAllPromises() throws IOException {
    CommandResult result =
        runCheck(
            "--dir=" + directory,
            "--faults=switchover",
            "--upgrade-to=" + new NextBuild(directory).getLauncher(),
            "--duration=1s",
            "--fault-duration=2s",
            "--rate=100",
            "--set=cluster.partition_count=6");

    result.assertSuccess();
    assertThat(result.errors()).contains("cluster_version=" + NextBuild.CLUSTER_VERSION);
  }

  @Test
  void exitsWithOneOnAViolation() throws IOException {
    Path file = directory.resolve("history.jsonl.gz");
    try (var recorder = new Recorder(file, 1, List.of(SOURCE), Duration.ZERO)) {
      recorder.recordEvent(new Event.Failure(recorder.getTimeMicros(), "site-a-1 exited"));
    }

    CommandResult result = runCheck("--history=" + file);

    assertThat(result.exitCode()).isOne();
    assertThat(result.parseOutput().required("valid").asBoolean()).isFalse();
    assertThat(result.output()).contains("site-a-1 exited");
  }

  @Test
  void reportsInvalidOptionsAndFiles() throws IOException {
    runCheck("--faults=flood").assertError(2, "unknown fault 'flood'");
    runCheck("--nodes=2").assertError(2, "--nodes is 2");
    runCheck("--upgrade-to=" + directory).assertError(2, "expected the bin/headwater");
    runCheck("--rate=0").assertError(2, "--rate is 0");
    runCheck("--site=site-a").assertError(2, "NAME=HOST:PORT");
    runCheck("--failover").assertError(2, "--failover requires --site");
    runCheck("--credentials=writer.toml").assertError(2, "--admin-credentials");
    runCheck("--history=" + Files.writeString(directory.resolve("text"), "text"))
        .assertError(1, "is unreadable");
  }

  private static CommandResult runCheck(String... options) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of("check", "--json"), Stream.of(options)).toList());
  }
}
