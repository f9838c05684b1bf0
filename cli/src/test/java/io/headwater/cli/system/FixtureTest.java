package io.headwater.cli.system;

import static io.headwater.cli.system.Fixture.SINK;
import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the data directories and the backup of each release's {@link Fixture}. */
class FixtureTest {
  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  static List<Path> listFixtures() throws IOException {
    try (Stream<Path> files = Files.list(Fixture.DIRECTORY)) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void dataDirectoriesOpenAndReplicationResumesFromTheQueue(Path file) throws IOException {
    Fixture.startSites(deployment, 2);
    Fixture fixture = deployment.registerResource(new Fixture(file));
    fixture.installDataDirectories(deployment);
    Map<String, List<String>> expectedData = fixture.readExpectedData();

    deployment.runLocal("up", "--cut");

    awaitData(SOURCE, expectedData);
    assertThat(Fixture.readData(deployment.getClient(SINK)))
        .containsKeys("string:2", "initial:3")
        .doesNotContainKey("string:3");
    assertThat(deployment.getSiteStatus(SOURCE).required("epoch").asInt()).isEqualTo(3);
    assertThat(deployment.getSiteStatus(SOURCE).required("tombstone_bytes").asLong()).isPositive();
    assertThat(runAdmin(SOURCE, "lost-writes list").findValuesAsText("key"))
        .containsExactlyInAnyOrderElementsOf(fixture.readLostData().keySet());
    JsonNode sinkStatus = deployment.getSinkStatus(SINK);
    assertThat(sinkStatus.required("pending_writes").asLong()).isPositive();

    // The delta of this write is composed with a stored patch.
    deployment.getClient(SOURCE).sendCommand("APPEND", "patched", "+").join().getLong();
    List<String> patched = expectedData.get("patched");
    patched.add(patched.removeLast() + "+");
    deployment.runLocal("link", "heal");

    awaitData(SINK, expectedData);
    deployment.runAdmin(SOURCE, "verify").assertSuccess();
    assertThat(deployment.getSinkStatus(SINK).required("fullsync_keys_sent"))
        .isEqualTo(sinkStatus.required("fullsync_keys_sent"));
    for (String site : List.of(SOURCE, SINK)) {
      JsonNode rebuild = runAdmin(site, "tree rebuild --wait");
      assertThat(rebuild.required("damaged_replica_count").asInt()).isZero();
      assertThat(rebuild.required("keys_read").asInt()).isEqualTo(expectedData.size());
    }

    String epochOption =
        "--epoch=" + runAdmin(SOURCE, "lost-writes list").findValue("epoch").asInt();
    CommandResult applied =
        deployment.runAdmin(
            SOURCE, "lost-writes", "apply", "--yes", "--overwrite", "--json", epochOption);
    if (fixture.needsMigration()) {
      assertThat(applied.parseJson().required("pre_upgrade_count").asInt()).isOne();
      assertThat(applied.errors()).contains("1 applied keys were lost before an upgrade");
    } else {
      assertThat(applied.parseJson().required("pre_upgrade_count").asInt()).isZero();
    }
    expectedData.putAll(fixture.readLostData());
    awaitData(SOURCE, expectedData);
    awaitData(SINK, expectedData);
  }

  /** Bug 360. The source is lost before the upgraded sink has had any contact with it. */
  @ParameterizedTest
  @MethodSource("listFixtures")
  void windowOfAnUpgradedSinkStartsAtItsLastMark(Path file) throws IOException {
    Fixture.startSites(deployment, 2);
    deployment.registerResource(new Fixture(file)).installDataDirectories(deployment);
    Instant startTime = Instant.now();
    deployment.runLocal("up", "--cut");
    deployment.runOnSite("kill", SOURCE);

    JsonNode report = runAdmin(SINK, "promote --yes");

    assertThat(Instant.parse(report.at("/loss_window/start").asText()))
        .isEqualTo(Instant.parse(report.required("complete_through").asText()))
        .isStrictlyBetween(Instant.parse("2020-01-01T00:00:00Z"), startTime);
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void backupRestoresToTheExpectedData(Path file) throws IOException {
    Fixture.startSites(deployment, 1);
    Fixture fixture = deployment.registerResource(new Fixture(file));
    Path backupDirectory = deployment.getScratchDirectory().resolve("backup");
    fixture.extractDirectory("backup", backupDirectory);

    deployment
        .runAdmin(
            SOURCE,
            "restore",
            backupDirectory.toString(),
            "--as=source",
            "--ignore-site=" + SINK,
            "--yes")
        .assertSuccess();

    awaitData(SOURCE, fixture.readExpectedData());
  }

  @Test
  void backupOfFormat1IsVerifiedAndNeverChanged() throws IOException {
    Path directory = deployment.getScratchDirectory().resolve("backup");
    try (var fixture = new Fixture(Fixture.DIRECTORY.resolve("0.1.0.zip"))) {
      fixture.extractDirectory("backup", directory);
    }
    String unusedAdminOption = "--admin=127.0.0.1:" + deployment.reservePorts(1, 1);
    CommandResult.runCommand(List.of("backup", directory.toString(), unusedAdminOption))
        .assertError(1, "is not empty");
    CommandResult.runCommand(
            List.of("backup", "delete", directory.toString(), "--backup=1", "--yes"))
        .assertError(1, "delete its directory");
    List<String> verifyCommand = List.of("backup", "verify", directory.toString());
    CommandResult.runCommand(verifyCommand).assertSuccess();

    Path chunks = directory.resolve("partition-00001.chunks");
    Files.write(chunks, new byte[(int) Files.size(chunks)]);

    CommandResult.runCommand(verifyCommand).assertError(1, chunks.toString(), "has SHA-256");
    CommandResult.runCommand(
            List.of("restore", directory.toString(), "--as=sink", unusedAdminOption))
        .assertError(1, "has SHA-256");
  }

  private void awaitData(String site, Map<String, List<String>> expectedData) {
    awaitCondition()
        .untilAsserted(
            () -> assertThat(Fixture.readData(deployment.getClient(site))).isEqualTo(expectedData));
  }

  private JsonNode runAdmin(String site, String command) throws IOException {
    return deployment.runAdmin(site, (command + " --json").split(" ")).parseJson();
  }
}
