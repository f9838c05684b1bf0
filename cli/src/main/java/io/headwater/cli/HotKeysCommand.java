package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;

@Command(name = "hot-keys", description = "Shows a site's busiest keys of the last 5 to 10 s.")
final class HotKeysCommand extends AdminCommand {
  private static final int MAX_TABLE_ROW_COUNT = 20;

  @Override
  public Integer call() throws IOException {
    return printResult(createClient().getJson("/v1/hot-keys"), HotKeysCommand::formatReport);
  }

  private static String formatReport(JsonNode report) {
    List<String> rows = new ArrayList<>(List.of("REQUESTS/S\tKEY"));
    for (JsonNode key : report.path("keys").valueStream().limit(MAX_TABLE_ROW_COUNT).toList()) {
      double rate = key.path("requests_per_second").asDouble();
      rows.add(String.format(Locale.ROOT, "%,.1f\t%s", rate, key.path("key").asText()));
    }
    JsonNode unanswered = report.path("unanswered_nodes");
    return StatusFormatter.formatTable(rows)
        + (unanswered.isEmpty() ? "" : "Without the requests of " + unanswered + ".\n");
  }
}
