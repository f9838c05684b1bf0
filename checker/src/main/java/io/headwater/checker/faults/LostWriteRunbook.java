package io.headwater.checker.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.checker.history.Event;
import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Recorder;
import io.headwater.checker.load.Site;
import io.headwater.checker.load.Values;
import io.headwater.checker.load.Workload;
import io.headwater.client.Reply;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lists, applies or declines the lost writes of a former source, and records reported conflicts.
 */
final class LostWriteRunbook {
  private final Operator operator;
  private final Recorder recorder;
  private final Workload workload;

  LostWriteRunbook(Operator operator, Workload workload) {
    this.operator = operator;
    this.workload = workload;
    recorder = operator.recorder();
  }

  /** Applies the writes that {@code formerSource} lost in its last takeover at {@code source}. */
  void applyWrites(Site formerSource, Site source) throws IOException, InterruptedException {
    List<JsonNode> writes = listTokenWrites(formerSource);
    long startMicros = recorder.getTimeMicros();
    JsonNode report =
        operator.runCommand(formerSource, "/v1/lost-writes/apply", Map.of("yes", true));
    long endMicros = recorder.getTimeMicros();
    operator.printProgress("  lost writes of " + formerSource.name() + ": " + report);
    for (JsonNode write : writes) {
      recorder.recordEvent(
          new Operation(
              source.name(),
              "",
              parseKey(write),
              Operation.Action.RESTORE,
              parseState(write),
              "",
              Reply.Outcome.UNKNOWN,
              "",
              "",
              startMicros,
              endMicros));
    }
  }

  /** Leaves the lost writes of {@code formerSource} in its list. */
  void declineWrites(Site formerSource) throws IOException, InterruptedException {
    for (JsonNode write : listTokenWrites(formerSource)) {
      recorder.recordEvent(
          new Event.DeclinedWrite(parseKey(write), parseState(write), recorder.getTimeMicros()));
    }
  }

  /** Records the conflicts of each site whose status reports some. */
  void recordConflicts() throws IOException, InterruptedException {
    for (Site site : operator.sites()) {
      long conflictCount =
          operator
              .waitForStatus(site, status -> status.path("unavailable_partitions").isEmpty())
              .path("conflict_count")
              .asLong();
      if (conflictCount > 0) {
        operator.printProgress(
            "  %s reports conflicts on %d keys".formatted(site.name(), conflictCount));
        listWrites(site, Map.of("conflicts", true))
            .forEach(
                write -> recorder.recordEvent(new Event.Conflict(site.name(), parseKey(write))));
      }
    }
  }

  /** Omits accounts, since one account has no state of its own. */
  private List<JsonNode> listTokenWrites(Site site) throws IOException, InterruptedException {
    return listWrites(site, Map.of()).stream()
        .filter(write -> KeyKind.parseKind(parseKey(write)) != KeyKind.BANK)
        .toList();
  }

  private List<JsonNode> listWrites(Site site, Map<String, Object> selection)
      throws IOException, InterruptedException {
    List<JsonNode> writes = new ArrayList<>();
    Map<String, Object> options = new HashMap<>(selection);
    JsonNode page;
    do {
      page = operator.runCommand(site, "/v1/lost-writes/list", options);
      page.required("writes")
          .valueStream()
          .filter(write -> workload.ownsKey(parseKey(write)))
          .forEach(writes::add);
      options.put("cursor", page.path("next_cursor").asText());
    } while (page.has("next_cursor"));
    return writes;
  }

  private static String parseKey(JsonNode write) {
    return KeyKind.parseStoredKey(
        new String(decodeBase64(write.required("key_base64")), StandardCharsets.UTF_8));
  }

  private static String parseState(JsonNode write) {
    return Values.decodeState(
        parseKey(write),
        write
            .required("elements_base64")
            .valueStream()
            .map(LostWriteRunbook::decodeBase64)
            .toList());
  }

  private static byte[] decodeBase64(JsonNode text) {
    return Base64.getDecoder().decode(text.asText());
  }
}
