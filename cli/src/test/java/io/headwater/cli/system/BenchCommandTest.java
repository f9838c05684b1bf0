package io.headwater.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.headwater.cli.Main;
import io.headwater.local.PortReservation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BenchCommandTest {
  /** Latency conditions depend on the machine, so the run itself may be invalid. */
  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void smallOverflowRunGivesOnlyCorrectAnswers(@TempDir Path directory) throws IOException {
    String options =
        "bench --workload zipf --recovery overflow --keys 2000 --write-rate 200 --link-mbps 20"
            + " --warm-up 2s --steady 3s --cut 8s --settle 3s --catch-up-timeout 180s"
            + " --node-memory 512MiB --set replication.queue_max_bytes=96KiB";
    JsonNode report =
        runBench(options + " --output-directory=" + directory.resolve("results"), directory);
    assertThat(report.path("conditions"))
        .filteredOn(condition -> condition.path("verdict").asText().equals("pass"))
        .extracting(condition -> condition.path("name").asText())
        .contains(
            "caught_up",
            "queue_overflowed",
            "no_wrong_answers",
            "final_values_equal",
            "final_key_counts_equal",
            "status_understatement_seconds",
            "queue_bytes",
            "no_unplanned_node_exit");
    assertThat(report.at("/link/last_tenth_utilization").isNumber()).isTrue();
    assertThat(report.at("/timeline/restarts")).hasSize(3);
    assertThat(report.at("/comparison/compared_key_count").asLong()).isGreaterThan(2000);
    assertThat(directory.resolve("results/plot.svg")).isNotEmptyFile();
    assertThat(directory.resolve("sites")).doesNotExist();
  }

  @Test
  @Timeout(value = 15, unit = TimeUnit.MINUTES)
  void sliceRunsStartFromUnchangedCopiesOfOnePreload(@TempDir Path directory) throws IOException {
    try (var ports = PortReservation.reserveForDeployment(2, 1)) {
      for (boolean first : List.of(true, false)) {
        JsonNode report =
            runBench(
                "bench --profile slice --sites 2 --keys 2000 --players 50 --filler-keys 10100 --write-rate 200"
                    + " --warm-up 1s --steady 1s --node-memory 512MiB --no-limit-page-cache --shared-connections"
                    + " --mode=%s --base-port=%d --preloaded=%s --output-directory=%s"
                        .formatted(
                            first ? "steady" : "cpu",
                            ports.getBasePort(),
                            directory.resolve("preloaded"),
                            directory.resolve("results")),
                directory);

        assertThat(report.at("/timeline/preload_seconds").asDouble() > 0).isEqualTo(first);
        assertThat(report.at("/comparison/compared_key_count").asLong()).isGreaterThan(12_100);
        assertThat(report.at("/requests/windows/0/echo_p99_ms").asDouble()).isPositive();
        assertThat(report.at("/resources/cpu_micros_per_read")).hasSize(first ? 0 : 2);
        assertThat(report.path("conditions"))
            .filteredOn(condition -> condition.path("correctness").asBoolean())
            .extracting(condition -> condition.path("verdict").asText())
            .containsOnly("pass");
      }
    }
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void keyCountRunEndsWithTheExpectedKeys(@TempDir Path directory) throws IOException {
    JsonNode measurement =
        runBench(
                "bench key-count --keys 10100 --differences 605 --set node.memory=512MiB",
                directory)
            .requiredAt("/measurements/0");
    assertThat(measurement.path("exact").asBoolean()).isTrue();
    // The differences create 101 keys and delete 100.
    assertThat(measurement.at("/site_key_counts/site-b").asLong()).isEqualTo(10_101);
    assertThat(measurement.path("link_bytes_to_sink").asLong()).isGreaterThan(505 * Long.BYTES);
    assertThat(measurement.at("/source/cpu_seconds").asDouble()).isPositive();
  }

  private static JsonNode runBench(String commandLine, Path directory) throws IOException {
    var output = new StringWriter();
    var errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute((commandLine + " --dir=" + directory.resolve("sites")).split(" ", -1));
    assertThat(output.toString()).as(errors.toString()).isNotEmpty();
    JsonNode report = new ObjectMapper().readTree(output.toString());
    assertThat(exitCode)
        .as(errors.toString())
        .isEqualTo(report.path("valid").asBoolean(true) ? 0 : 1);
    return report;
  }
}
