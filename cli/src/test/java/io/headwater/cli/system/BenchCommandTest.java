package io.headwater.cli.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.headwater.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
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
    List<String> arguments = new ArrayList<>(List.of(options.split(" ", -1)));
    arguments.add("--dir=" + directory.resolve("sites"));
    arguments.add("--output-directory=" + directory.resolve("results"));

    var output = new StringWriter();
    var errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(arguments.toArray(String[]::new));

    JsonNode report = new ObjectMapper().readTree(output.toString());
    assertThat(report.path("conditions"))
        .as(errors.toString())
        .filteredOn(condition -> condition.path("verdict").asText().equals("pass"))
        .extracting(condition -> condition.path("name").asText())
        .contains(
            "caught_up",
            "queue_overflowed",
            "no_wrong_answers",
            "final_values_equal",
            "final_key_counts_equal",
            "status_understatement_seconds",
            "no_unplanned_node_exit");
    assertThat(exitCode).isEqualTo(report.path("valid").asBoolean() ? 0 : 1);
    assertThat(report.at("/timeline/restarts")).hasSize(3);
    assertThat(report.at("/comparison/compared_key_count").asLong()).isGreaterThan(2000);
    assertThat(directory.resolve("results/plot.svg")).isNotEmptyFile();
    assertThat(directory.resolve("sites")).doesNotExist();
  }
}
