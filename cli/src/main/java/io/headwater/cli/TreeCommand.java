package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "tree",
    description = "Maintains the hash trees.",
    subcommands = TreeCommand.Rebuild.class)
final class TreeCommand {
  private TreeCommand() {}

  @Command(
      name = "rebuild",
      description = "Recomputes all hash trees from stored values and replaces damaged replicas.")
  static final class Rebuild extends AdminCommand {
    @Option(names = "--wait", description = "Wait for the end and report what was found.")
    boolean waitForEnd;

    @Override
    public Integer call() throws IOException {
      JsonNode result = runOperation("/v1/tree/rebuild", createOptions().put("wait", waitForEnd));
      return printResult(result, waitForEnd ? Rebuild::formatReport : _ -> "Rebuild started.");
    }

    private static String formatReport(JsonNode report) {
      return String.format(
          Locale.ROOT,
          "Read %,d keys of %d replicas in %.2f s. Damaged replicas being replaced: %d.",
          report.path("keys_read").asLong(),
          report.path("replica_count").asInt(),
          report.path("duration_seconds").asDouble(),
          report.path("damaged_replica_count").asInt());
    }
  }
}
