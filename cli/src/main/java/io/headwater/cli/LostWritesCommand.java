package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.headwater.client.AdminClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "lost-writes",
    description = "Resolves the writes of a site that a promotion has lost.",
    subcommands = {
      LostWritesCommand.ListWrites.class,
      LostWritesCommand.ApplyWrites.class,
      LostWritesCommand.DiscardWrites.class
    })
final class LostWritesCommand {
  private LostWritesCommand() {}

  abstract static class SelectingCommand extends AdminCommand {
    @Option(names = "--epoch", paramLabel = "NUMBER", description = "Select only this epoch.")
    @Nullable Integer epoch;

    @Option(
        names = "--key",
        paramLabel = "KEY",
        description = "Select only the groups with this key, as 'list' prints it. Repeatable.")
    List<String> keys = new ArrayList<>();

    final ObjectNode createSelection() {
      ObjectNode options = createOptions().put("epoch", epoch);
      if (!keys.isEmpty()) {
        ArrayNode array = options.putArray("keys");
        keys.forEach(array::add);
      }
      return options;
    }

    /** Returns the exit code: a failure if an explicit selection matched no key. */
    final int checkSelection(long selectedCount) {
      if (selectedCount > 0 || (epoch == null && keys.isEmpty())) {
        return ExitCode.OK;
      }
      spec.commandLine().getErr().println("Nothing at this site matches --epoch and --key.");
      return ExitCode.SOFTWARE;
    }
  }

  /** A command that can run on the list of a site that has not finished rejoining. */
  abstract static class PartialCommand extends SelectingCommand {
    @Option(
        names = "--partial",
        description = "Accept a list without the keys that no source has repaired here yet.")
    boolean partial;

    final ObjectNode createPartialSelection() {
      return createSelection().put("partial", partial);
    }
  }

  @Command(
      name = "list",
      description = "Lists the keys of lost writes and conflicts by group; --json adds values.")
  static final class ListWrites extends PartialCommand {
    private static final String ROW_FORMAT = "%-11s %-5s %-18s %-7s %-10s %s%n";

    private boolean headerPrinted;

    @Override
    public Integer call() throws IOException {
      PrintWriter output = spec.commandLine().getOut();
      long lostWriteCount = printWrites(output, false, "{\"writes\":[");
      long conflictCount = printWrites(output, true, "],\"conflicts\":[");
      output.println(
          json
              ? "],\"count\":" + lostWriteCount + ",\"conflict_count\":" + conflictCount + "}"
              : "Lost writes: "
                  + lostWriteCount
                  + (conflictCount == 0 ? "" : "\nKeys in conflicts: " + conflictCount));
      output.flush();
      return ExitCode.OK;
    }

    /** Prints each page as it arrives, because the whole list can exceed the memory. */
    private long printWrites(PrintWriter output, boolean conflicts, String jsonPrefix)
        throws IOException {
      ObjectNode options = createPartialSelection().put("conflicts", conflicts);
      JsonNode page = runOperation("/v1/lost-writes/list", options);
      output.print(json ? jsonPrefix : "");
      long count = 0;
      while (true) {
        for (JsonNode write : page.path("writes")) {
          boolean continuation = ((ObjectNode) write).remove("continuation").asBoolean();
          if (json) {
            output.print(formatOpenWrite((ObjectNode) write, continuation, count == 0));
          } else if (!continuation) {
            output.print(formatWrite(write, conflicts));
          }
          count += continuation ? 0 : 1;
        }
        if (!page.has("next_cursor")) {
          output.print(json && count > 0 ? "]}" : "");
          return count;
        }
        page =
            runOperation(
                "/v1/lost-writes/list", options.put("cursor", page.path("next_cursor").asText()));
      }
    }

    /**
     * Returns JSON that ends within the elements of {@code write}, which the next one may continue.
     */
    private static String formatOpenWrite(ObjectNode write, boolean continuation, boolean first) {
      JsonNode elements = write.remove("elements_base64");
      String text =
          continuation
              ? "," + elements.toString().substring(1)
              : (first ? "" : "]},") + write.set("elements_base64", elements);
      return text.substring(0, text.lastIndexOf(']'));
    }

    private String formatWrite(JsonNode write, boolean conflict) {
      String header =
          headerPrinted
              ? ""
              : ROW_FORMAT.formatted("KIND", "EPOCH", "GROUP", "TYPE", "STATE", "KEY");
      headerPrinted = true;
      String type = write.path("type").asText();
      String kind = write.path("quarantined").asBoolean() ? "quarantined" : "lost";
      String state = conflict ? "replaced" : "-";
      if (write.path("uncertain").asBoolean()) {
        state = "uncertain";
      } else if (write.path("superseded").asBoolean()) {
        state = "superseded";
      }
      return header
          + ROW_FORMAT.formatted(
              conflict ? "conflict" : kind,
              write.path("epoch").asText(),
              write.path("group").asText(),
              type.equals("none") ? "deleted" : type,
              state,
              write.path("key").asText());
    }
  }

  @Command(
      name = "apply",
      description = {
        "Repeats each group of lost writes at the current source, whole or not at all.",
        "Without --epoch it selects only the last incident of this site."
      })
  static final class ApplyWrites extends SelectingCommand {
    @Option(names = "--yes", description = "Confirm the writes to the current source.")
    boolean confirmed;

    @Option(
        names = "--overwrite",
        description =
            "Also replace keys that have changed since, and collections whole. Prints them first, also without --yes.")
    boolean overwrite;

    @Override
    public Integer call() throws IOException {
      PrintWriter errors = spec.commandLine().getErr();
      ObjectNode options = createSelection().put("yes", confirmed).put("overwrite", overwrite);
      if (overwrite) {
        JsonNode preview = requestPreview();
        options.set("overwrite_limit", preview.required("overwrite_limit"));
        errors.print(formatPreview(preview) + formatPreUpgradeWarning(preview));
      } else if (epoch != null || !keys.isEmpty()) {
        errors.print(requestPreUpgradeWarning());
      }
      errors.flush();
      JsonNode result = runOperation("/v1/lost-writes/apply", options);
      printResult(result, ApplyWrites::formatResult);
      long preUpgradeCount = result.path("pre_upgrade_count").asLong();
      if (preUpgradeCount > 0) {
        spec.commandLine()
            .getErr()
            .printf(
                Locale.ROOT,
                "Warning: %,d applied keys were lost before an upgrade. Earlier releases did not record every FLUSHALL, write that changed no byte or purged delete, so check these keys.%n",
                preUpgradeCount)
            .flush();
      }
      return result.path("conflict_count").asLong() + result.path("refused_count").asLong() > 0
          ? ExitCode.SOFTWARE
          : checkSelection(result.path("applied_count").asLong());
    }

    private JsonNode requestPreview() throws IOException {
      try {
        return runOperation("/v1/lost-writes/preview", createSelection());
      } catch (AdminClient.RejectedException e) {
        if (e.getStatusCode() != HttpURLConnection.HTTP_NOT_FOUND) {
          throw e;
        }
        throw new IOException(
            adminAddress
                + " runs an earlier release, which cannot tell what --overwrite replaces; upgrade this site first",
            e);
      }
    }

    /** Release 0.4.0 has no preview, but can apply. */
    private String requestPreUpgradeWarning() throws IOException {
      try {
        return formatPreUpgradeWarning(runOperation("/v1/lost-writes/preview", createSelection()));
      } catch (AdminClient.RejectedException e) {
        if (e.getStatusCode() != HttpURLConnection.HTTP_NOT_FOUND
            && !String.valueOf(e.getMessage()).contains("earlier release")) {
          throw e;
        }
        return "Warning: this site runs an earlier release, which cannot tell whether the selected keys were lost under a release before 0.4.0.\n";
      }
    }

    private static String formatPreUpgradeWarning(JsonNode preview) {
      long keyCount = preview.path("pre_upgrade_key_count").asLong();
      return keyCount == 0
          ? ""
          : String.format(
              Locale.ROOT,
              "Selected keys that were lost under a release before 0.4.0, so that applying them can undo a FLUSHALL, a purged delete or a write that changed no byte: %,d.%n",
              keyCount);
    }

    private static String formatPreview(JsonNode preview) {
      long keyCount = preview.path("key_count").asLong();
      long collectionCount = preview.path("collection_count").asLong();
      var text =
          new StringBuilder(
              String.format(
                  Locale.ROOT, "Keys in conflict that --overwrite replaces: %,d.%n", keyCount));
      if (collectionCount > 0) {
        text.append(
            String.format(
                Locale.ROOT,
                "Collections among them, which lose every newer change of any member: %,d.%n",
                collectionCount));
      }
      JsonNode listedKeys = preview.path("largest_keys");
      for (JsonNode key : listedKeys) {
        text.append(
            "  %s: %s -> %s%n"
                .formatted(
                    key.path("key").asText(),
                    formatValue(key.path("current")),
                    formatValue(key.path("lost"))));
      }
      if (keyCount > listedKeys.size()) {
        text.append(String.format(Locale.ROOT, "  and %,d more%n", keyCount - listedKeys.size()));
      }
      long uncheckedCount = preview.path("unchecked_key_count").asLong();
      if (uncheckedCount > 0) {
        text.append(
            String.format(
                Locale.ROOT,
                "Further keys that it replaces, and that only an apply without --overwrite can prove unchanged: %,d.%n",
                uncheckedCount));
      }
      if (preview.path("may_repeat_writes").asBoolean()) {
        text.append(
            "Another site may have applied some of these writes already. If the records of that are lost or unreachable, --overwrite repeats them.\n");
      }
      return text.toString();
    }

    private static String formatValue(JsonNode value) {
      String type = value.path("type").asText();
      long size = value.path("size").asLong();
      return switch (type) {
        case "none" -> "absent";
        case "string" -> String.format(Locale.ROOT, "string of %,d bytes", size);
        default -> String.format(Locale.ROOT, "whole %s of %,d members", type, size);
      };
    }

    private static String formatResult(JsonNode result) {
      long preUpgradeCount = result.path("pre_upgrade_refused_count").asLong();
      return String.format(Locale.ROOT, "Applied: %,d.%n", result.path("applied_count").asLong())
          + formatKeptCount(
              result.path("conflict_count").asLong(), "a key of their group may have changed since")
          + formatKeptCount(
              preUpgradeCount,
              "they were lost under a release before 0.4.0, which did not record every FLUSHALL, delete or write that changed no byte (--epoch or --key applies them, and can undo such a write)")
          + formatKeptCount(
              result.path("refused_count").asLong() - preUpgradeCount,
              "they are uncertain, or their group is too large or may lack a purged delete")
          + formatKeptCount(
              result.path("unselected_count").asLong(),
              "they were not selected (earlier incidents need --epoch)");
    }

    private static String formatKeptCount(long count, String cause) {
      return count == 0
          ? ""
          : String.format(Locale.ROOT, "Kept in the list because %s: %,d.%n", cause, count);
    }
  }

  @Command(
      name = "discard",
      description = "Forgets what 'list' shows with the same options, and ends its quarantine.")
  static final class DiscardWrites extends PartialCommand {
    @Option(names = "--yes", description = "Confirm that the listed values are not needed.")
    boolean confirmed;

    @Override
    public Integer call() throws IOException {
      JsonNode result =
          runOperation("/v1/lost-writes/discard", createPartialSelection().put("yes", confirmed));
      long lostWriteCount = result.path("lost_write_count").asLong();
      long conflictCount = result.path("conflict_count").asLong();
      long unknownOutcomeCount = result.path("unknown_outcome_count").asLong();
      String unknownOutcomes =
          unknownOutcomeCount == 0
              ? ""
              : String.format(
                  Locale.ROOT,
                  "%nAlso discarded, but perhaps at the source after an interrupted apply: %,d.",
                  unknownOutcomeCount);
      printResult(
          result,
          _ ->
              String.format(
                  Locale.ROOT,
                  "Discarded lost writes: %,d. Discarded keys in conflicts: %,d.%s",
                  lostWriteCount,
                  conflictCount,
                  unknownOutcomes));
      return checkSelection(lostWriteCount + conflictCount + unknownOutcomeCount);
    }
  }
}
