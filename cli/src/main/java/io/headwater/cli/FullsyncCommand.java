package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.config.Units;
import java.io.IOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "fullsync", description = "Compares the source with its sinks and repairs them.")
final class FullsyncCommand extends AdminCommand {
  @Option(names = "--sink", paramLabel = "NAME", description = "One sink instead of all.")
  @Nullable String sink;

  @Option(names = "--wait", description = "Wait for the end and report what was sent.")
  boolean waitForEnd;

  @Override
  public Integer call() throws IOException {
    JsonNode result =
        runOperation("/v1/fullsync", createOptions().put("sink", sink).put("wait", waitForEnd));
    return printResult(
        result, waitForEnd ? FullsyncCommand::formatReport : _ -> "Fullsync started.");
  }

  private static String formatReport(JsonNode report) {
    return String.format(
        Locale.ROOT,
        "Fullsync sent %,d keys in %s and took %.2f s.",
        report.path("keys_sent").asLong(),
        Units.formatSize(report.path("bytes_sent").asLong()),
        report.path("duration_seconds").asDouble());
  }
}
