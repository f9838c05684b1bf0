package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests {@code scripts/check-history}. */
class CheckHistoryTest {
  private static final String SCRIPT = "../scripts/check-history";
  private static final List<String> NODES = List.of("site-a-1", "site-b-1", "site-c-1");

  @TempDir private Path directory;

  @Test
  void detectsEachViolationInDoctoredHistories() throws Exception {
    assertThat(findPython().runProgram("src/test/python/history_check_test.py")).endsWith("OK\n");
  }

  @Test
  void passesRecordOfPromotionWithTls() throws Exception {
    ExternalProgram python = findPython();
    String record = directory.resolve("record").toString();
    Path reportFile = directory.resolve("promotion.json");
    try (var deployment = new GeneratedDeployment(directory.resolve("deployment"), 1, 1, 1);
        var nodes = new ReleaseNodes(directory, deployment)) {
      for (String node : NODES) {
        nodes.startNode(node);
      }
      nodes.createSite("site-a-1");
      for (String node : NODES) {
        nodes.awaitReady(node);
      }
      Process recorder =
          new ProcessBuilder(
                  python.executable().toString(),
                  SCRIPT,
                  "record",
                  deployment.getDirectory().toString(),
                  record,
                  "--interval=0.02")
              .redirectErrorStream(true)
              .redirectOutput(getRecorderLog().toFile())
              .start();
      try {
        awaitRecorderOutput("the source has 32 keys");
        nodes.stopNode("site-a-1");
        CommandResult promotion =
            nodes.runCommand(
                "promote",
                "--yes",
                "--json",
                "--admin=" + deployment.getAddresses("site-b-1").admin(),
                "--credentials=" + deployment.getCredentialsFile("admin"));
        promotion.assertSuccess();
        Files.writeString(reportFile, promotion.output());
        awaitRecorderOutput("site-b is the source");
        recorder.destroy();
        assertThat(recorder.waitFor(TestDeployment.TIMEOUT)).isTrue();
        assertThat(recorder.exitValue()).as(Files.readString(getRecorderLog())).isZero();
      } finally {
        recorder.destroyForcibly();
      }
    }

    assertThat(python.runProgram(SCRIPT, "verify", record, "--promotion-report=" + reportFile))
        .contains(
            "nodes down: 1 of site-a",
            "site-b promoted",
            "Sites compared at the end: site-b, site-c",
            "Verdict: passed");
  }

  private ExternalProgram findPython() {
    return ExternalProgram.findProgram("python3", directory);
  }

  private Path getRecorderLog() {
    return directory.resolve("recorder.log");
  }

  private void awaitRecorderOutput(String text) {
    awaitCondition()
        .untilAsserted(() -> assertThat(Files.readString(getRecorderLog())).contains(text));
  }
}
