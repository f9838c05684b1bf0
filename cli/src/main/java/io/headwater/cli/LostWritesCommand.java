package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "lost-writes",
    description = "Recovers, at a former source, the writes that it did not replicate.",
    subcommands = {LostWritesCommand.ListWrites.class, LostWritesCommand.ApplyWrites.class})
final class LostWritesCommand {
  private LostWritesCommand() {}

  @Command(
      name = "list",
      description = "Lists the last lost write of each key; --json adds values.")
  static final class ListWrites extends AdminCommand {
    /** Prints each page as it arrives, because the whole list can exceed the memory. */
    @Override
    public Integer call() throws IOException {
      PrintWriter output = spec.commandLine().getOut();
      JsonNode page = runOperation("/v1/lost-writes/list", createOptions());
      output.print(json ? "{\"writes\":[" : "");
      long count = 0;
      while (true) {
        for (JsonNode write : page.path("writes")) {
          output.print(json ? (count == 0 ? "" : ",") + write : formatWrite(write));
          count++;
        }
        if (!page.has("next_cursor")) {
          break;
        }
        String cursor = page.path("next_cursor").asText();
        page = runOperation("/v1/lost-writes/list", createOptions().put("cursor", cursor));
      }
      output.println(json ? "],\"count\":" + count + "}" : "Lost writes: " + count);
      output.flush();
      return ExitCode.OK;
    }

    private static String formatWrite(JsonNode write) {
      String type = write.path("type").asText();
      return "%-7s %-10s %s%n"
          .formatted(
              type.equals("none") ? "deleted" : type,
              write.path("superseded").asBoolean() ? "superseded" : "-",
              write.path("key").asText());
    }
  }

  @Command(name = "apply", description = "Repeats the lost writes at the current source.")
  static final class ApplyWrites extends AdminCommand {
    @Option(names = "--yes", description = "Confirm the writes to the current source.")
    boolean confirmed;

    @Option(names = "--overwrite", description = "Also replace keys that have changed since.")
    boolean overwrite;

    @Override
    public Integer call() throws IOException {
      JsonNode result =
          runOperation(
              "/v1/lost-writes/apply",
              createOptions().put("yes", confirmed).put("overwrite", overwrite));
      return printResult(
          result,
          report ->
              String.format(
                  Locale.ROOT,
                  "Applied: %,d. Kept in the list because the key may have changed since: %,d.",
                  report.path("applied_count").asLong(),
                  report.path("conflict_count").asLong()));
    }
  }
}
