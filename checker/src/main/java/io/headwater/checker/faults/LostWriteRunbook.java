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

/** Lists, applies, declines or discards the lost writes of a site. */
final class LostWriteRunbook {
  private final Operator operator;
  private final Recorder recorder;
  private final Workload workload;

  LostWriteRunbook(Operator operator, Workload workload) {
    this.operator = operator;
    this.workload = workload;
    recorder = operator.recorder();
  }

  /** Applies the writes that {@code site} lost last, at {@code source}. */
  void applyWrites(Site site, Site source) throws IOException, InterruptedException {
    List<JsonNode> writes = listTokenWrites(site);
    long startMicros = recorder.getTimeMicros();
    JsonNode report = operator.runCommand(site, "/v1/lost-writes/apply", Map.of("yes", true));
    long endMicros = recorder.getTimeMicros();
    operator.printProgress("  lost writes of " + site.name() + ": " + report);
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

  /** Leaves the lost writes of {@code site} in its list. */
  void declineWrites(Site site) throws IOException, InterruptedException {
    for (JsonNode write : listTokenWrites(site)) {
      recorder.recordEvent(
          new Event.DeclinedWrite(parseKey(write), parseState(write), recorder.getTimeMicros()));
    }
  }

  /**
   * Ends the quarantine at {@code sink}, which streams from {@code source}: applies its lost
   * writes, and discards those that conflict with a newer write.
   */
  void resolveQuarantine(Site sink, Site source) throws IOException, InterruptedException {
    if (getQuarantinedKeyCount(sink) > 0) {
      applyWrites(sink, source);
      // An applied key is released once the sink has received the repeated write.
      operator.monitor().awaitRecovery(List.of(source, sink), source.name(), operator.timeout());
    }
    List<String> discardedKeys =
        listWrites(sink).stream()
            .filter(write -> write.path("quarantined").asBoolean())
            .map(LostWriteRunbook::parseKey)
            .distinct()
            .toList();
    long startMicros = recorder.getTimeMicros();
    if (getQuarantinedKeyCount(sink) > 0) {
      JsonNode report = operator.runCommand(sink, "/v1/lost-writes/discard", Map.of("yes", true));
      operator.printProgress("  discarded at " + sink.name() + ": " + report);
    }
    operator.waitForStatus(sink, status -> status.required("quarantined_key_count").asLong() == 0);
    recorder.recordEvent(
        new Event.Resolution(sink.name(), discardedKeys, startMicros, recorder.getTimeMicros()));
  }

  private long getQuarantinedKeyCount(Site site) throws IOException, InterruptedException {
    return operator
        .waitForStatus(site, status -> status.path("unavailable_partitions").isEmpty())
        .required("quarantined_key_count")
        .asLong();
  }

  /** Omits accounts, since one account has no state of its own. */
  private List<JsonNode> listTokenWrites(Site site) throws IOException, InterruptedException {
    return listWrites(site).stream()
        .filter(write -> KeyKind.parseKind(parseKey(write)) != KeyKind.BANK)
        .toList();
  }

  private List<JsonNode> listWrites(Site site) throws IOException, InterruptedException {
    List<JsonNode> writes = new ArrayList<>();
    Map<String, Object> options = new HashMap<>();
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
