package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description = "Compares the source with its sinks without repairing; exits 1 if they differ.")
final class VerifyCommand extends AdminCommand {
  @Option(names = "--sink", paramLabel = "NAME", description = "One sink instead of all.")
  @Nullable String sink;

  @Override
  public Integer call() throws IOException {
    JsonNode report = runOperation("/v1/verify", createOptions().put("sink", sink));
    printResult(report, VerifyCommand::formatReport);
    return report.required("differing_partitions").asInt() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  static String formatReport(JsonNode report) {
    var text = new StringBuilder();
    for (JsonNode result : report.path("sinks")) {
      JsonNode partitions = result.path("partitions");
      text.append(
          String.format(
              Locale.ROOT,
              "%s: %d of %d partitions differ%s%n",
              result.path("name").asText(),
              partitions.size(),
              report.path("partition_count").asInt(),
              partitions.isEmpty() ? "" : ": " + partitions));
      List<JsonNode> gapPartitions = result.path("gap_partitions").valueStream().toList();

      text.append(
          formatPartitions(
              "with a known gap, awaiting fullsync", partitions, gapPartitions::contains));
      text.append(
          formatPartitions(
              "without a known gap", partitions, Predicate.not(gapPartitions::contains)));
    }
    return text.toString();
  }

  private static String formatPartitions(
      String label, JsonNode partitions, Predicate<JsonNode> filter) {
    List<String> selected = partitions.valueStream().filter(filter).map(JsonNode::asText).toList();
    return selected.isEmpty() ? "" : "  %s: [%s]%n".formatted(label, String.join(",", selected));
  }
}
