package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "switchover", description = "Hands the source role to a sink; loses no write.")
final class SwitchoverCommand extends AdminCommand {
  @Option(names = "--to", required = true, paramLabel = "NAME", description = "The new source.")
  String target;

  @Option(names = "--yes", description = "Confirm that this site stops accepting writes.")
  boolean confirmed;

  @Option(
      names = "--drain-timeout",
      paramLabel = "DURATION",
      description = "Bounds the drain, and then the wait for the new source; for example 30s.")
  @Nullable String drainTimeout;

  @Override
  public Integer call() throws IOException {
    JsonNode result =
        runOperation(
            "/v1/switchover",
            createOptions()
                .put("to", target)
                .put("yes", confirmed)
                .put("drain_timeout", drainTimeout));
    return printResult(result, SwitchoverCommand::formatSwitchover);
  }

  static String formatSwitchover(JsonNode report) {
    return String.format(
            Locale.ROOT,
            "%s is the source in epoch %d; the switchover took %.2f s.%n%s",
            report.path("source").asText(),
            report.path("epoch").asInt(),
            report.path("duration_seconds").asDouble(),
            PromotionFormatter.formatRemovedSites(report))
        .stripTrailing();
  }
}
