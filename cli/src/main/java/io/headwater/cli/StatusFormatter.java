package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.config.Units;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Renders the JSON of {@code status} for a terminal. */
final class StatusFormatter {
  private StatusFormatter() {}

  static String formatStatus(JsonNode status) {
    var text = new StringBuilder();
    text.append(
        String.format(
            Locale.ROOT,
            "%s: %s, epoch %d, %s keys in %d partitions%n",
            status.path("site").asText(),
            status.path("role").asText(),
            status.path("epoch").asInt(),
            hasAllReports(status) ? formatCount(status.path("key_count")) : "an unknown number of",
            status.path("partition_count").asInt()));
    if (!status.path("reaches_majority").asBoolean(true)) {
      text.append(status.path("node").asText())
          .append(" cannot reach most of its peers, so its view may be wrong. Ask another node.\n");
    }
    if (status.path("draining").asBoolean()) {
      text.append("Writes are refused: a switchover is in progress.\n");
    }
    text.append(formatWaitCause(status));
    status.path("sinks").forEach(sink -> text.append(formatWaitCause(sink)));
    if (!status.path("unavailable_partitions").isEmpty()) {
      text.append("Partitions without a leader: " + status.path("unavailable_partitions") + "\n");
    }
    text.append(formatFailureTolerance(status));
    text.append(formatUnresolvedKeys(status, "lost_write_count", "lost writes"));
    text.append(formatUnresolvedKeys(status, "conflict_count", "conflicts"));
    text.append(
        formatUnresolvedKeys(status, "quarantined_key_count", "lost writes that reads refuse"));
    for (JsonNode outage : status.path("outages")) {
      text.append(
          "%d partitions answer no client: %s.\n"
              .formatted(outage.path("partitions").size(), outage.path("cause").asText()));
    }
    if (status.has("state")) {
      text.append('\n').append(formatUpstream(status));
    } else if (!status.path("sinks").isEmpty()) {
      text.append('\n').append(formatSinks(status.path("sinks"), hasAllReports(status)));
    }
    text.append('\n').append(formatNodes(status.path("nodes")));
    text.append(formatRefusals(status.path("nodes")));
    if (status.has("promotion")) {
      text.append("\nLast promotion: ")
          .append(PromotionFormatter.formatPromotion(status.path("promotion")));
    }
    return text.toString();
  }

  /** Aligns {@code rows}, whose cells are separated by tabs. */
  static String formatTable(List<String> rows) {
    List<String[]> cells = rows.stream().map(row -> row.split("\t", -1)).toList();
    int[] widths = new int[cells.getFirst().length];
    for (String[] row : cells) {
      for (int column = 0; column < row.length; column++) {
        widths[column] = Math.max(widths[column], row[column].length());
      }
    }
    var table = new StringBuilder();
    for (String[] row : cells) {
      var line = new StringBuilder();
      for (int column = 0; column < row.length; column++) {
        line.append(row[column]).repeat(' ', widths[column] - row[column].length() + 2);
      }
      table.append(line.toString().stripTrailing()).append('\n');
    }
    return table.toString();
  }

  /** Returns a line with the sites whose {@code field} is above 0, or an empty string. */
  private static String formatUnresolvedKeys(JsonNode status, String field, String label) {
    Map<String, Long> counts = new TreeMap<>();
    status
        .path("sinks")
        .forEach(sink -> counts.put(sink.path("name").asText(), sink.path(field).asLong()));
    long sinkCount = counts.values().stream().mapToLong(Long::longValue).sum();
    counts.put(status.path("site").asText(), status.path(field).asLong() - sinkCount);
    String sites =
        counts.entrySet().stream()
            .filter(count -> count.getValue() > 0)
            .map(count -> String.format(Locale.ROOT, "%,d at %s", count.getValue(), count.getKey()))
            .collect(Collectors.joining(", "));
    return sites.isEmpty()
        ? ""
        : "Keys of unresolved %s: %s. Run `lost-writes list` there.\n".formatted(label, sites);
  }

  /** Returns a line for each reduced tolerance of the available partitions. */
  private static String formatFailureTolerance(JsonNode status) {
    int maxTolerance = status.path("max_failure_tolerance").asInt();
    var text = new StringBuilder();
    status
        .path("partition_failure_tolerances")
        .valueStream()
        .map(JsonNode::asInt)
        .filter(tolerance -> tolerance >= 0 && tolerance < maxTolerance)
        .collect(Collectors.groupingBy(tolerance -> tolerance, TreeMap::new, Collectors.counting()))
        .forEach(
            (tolerance, count) ->
                text.append(
                    "%d partitions can lose %d more replicas, instead of %d.\n"
                        .formatted(count, tolerance, maxTolerance)));
    return text.toString();
  }

  private static String formatWaitCause(JsonNode site) {
    return site.has("waiting")
        ? "Waiting: " + replaceControlCharacters(site.at("/waiting/cause").asText()) + ".\n"
        : "";
  }

  private static String formatUpstream(JsonNode status) {
    return formatTable(
            List.of(
                "SOURCE\tSTATE\tLAG\tSLOWEST PARTITION\tMBIT/S\tBYTES/WRITE\tCOMPLETE THROUGH",
                String.join(
                    "\t",
                    status.path("source").asText(),
                    formatProgress(status),
                    isLagKnown(status) ? status.path("complete_through").asText() : "unknown")))
        + formatCause(status.path("source").asText(), status);
  }

  /** Returns whether the sums over the partitions are complete. */
  private static boolean hasAllReports(JsonNode status) {
    return status.path("unavailable_partitions").isEmpty()
        && (status.has("state") || status.path("loading_partitions").isEmpty());
  }

  private static String formatCount(JsonNode count) {
    return String.format(Locale.ROOT, "%,d", count.asLong());
  }

  private static String formatSinks(JsonNode sinks, boolean sumsKnown) {
    List<String> rows = new ArrayList<>();
    rows.add(
        "SINK\tSTATE\tLAG\tSLOWEST PARTITION\tMBIT/S\tBYTES/WRITE\tPENDING WRITES\tQUEUE\tOVERFLOWS\tFULLSYNCS");
    var causes = new StringBuilder();
    for (JsonNode sink : sinks) {
      rows.add(
          String.format(
              Locale.ROOT,
              "%s\t%s\t%s\t%s\t%d\t%d",
              sink.path("name").asText(),
              formatProgress(sink),
              sink.has("pending_writes") ? formatCount(sink.path("pending_writes")) : "unknown",
              sumsKnown ? Units.formatSize(sink.path("queue_bytes").asLong()) : "unknown",
              sink.path("queue_overflow_count").asLong(),
              sink.path("fullsync_count").asLong()));
      causes.append(formatCause(sink.path("name").asText(), sink));
    }
    return formatTable(rows) + causes;
  }

  private static String formatProgress(JsonNode progress) {
    String state = progress.path("state").asText();
    int percent = (int) (100 * progress.path("fullsync_progress").asDouble());
    return String.format(
        Locale.ROOT,
        "%s\t%s\t%d\t%s\t%s",
        state.equals("fullsync") ? "fullsync " + percent + "%" : state,
        isLagKnown(progress)
            ? String.format(Locale.ROOT, "%.2f s", progress.path("lag_seconds").asDouble())
            : "unknown",
        progress.path("slowest_partition").asInt(),
        formatFigure(progress.path("link_mbps")),
        formatFigure(progress.path("link_bytes_per_write")));
  }

  private static String formatFigure(JsonNode figure) {
    return figure.isNumber() ? String.format(Locale.ROOT, "%,.1f", figure.asDouble()) : "-";
  }

  private static boolean isLagKnown(JsonNode progress) {
    return Instant.parse(progress.path("complete_through").asText()).isAfter(Instant.EPOCH);
  }

  private static String formatCause(String siteName, JsonNode progress) {
    List<String> parts = new ArrayList<>();
    if (progress.hasNonNull("lag_cause")) {
      parts.add("cause of the lag: " + progress.path("lag_cause").asText().replace('_', ' '));
    }
    if (progress.hasNonNull("required_link_mbps")) {
      parts.add(
          "live writes need %s Mbit/s, but the link delivers %s"
              .formatted(
                  formatFigure(progress.path("required_link_mbps")),
                  formatFigure(progress.path("link_mbps"))));
    }
    if (progress.hasNonNull("replay_progress")) {
      parts.add((int) (100 * progress.path("replay_progress").asDouble()) + "% replayed");
    }
    if (progress.hasNonNull("catch_up_seconds")) {
      long seconds = (long) Math.ceil(progress.path("catch_up_seconds").asDouble());
      parts.add(
          "current in about " + (seconds < 120 ? seconds + " s" : (seconds + 30) / 60 + " min"));
    }
    String cause = progress.path("cause").asText();
    if (!cause.isEmpty()) {
      parts.add(replaceControlCharacters(cause));
    }
    return parts.isEmpty() ? "" : siteName + ": " + String.join("; ", parts) + "\n";
  }

  private static String formatNodes(JsonNode nodes) {
    List<String> rows = new ArrayList<>();
    rows.add(
        "NODE\tADDRESS\tVERSION\tSTATE\tLEADERS\tREPLICAS\tLINKS (ROUND TRIP, SENT, RECEIVED)");
    for (JsonNode node : nodes) {
      rows.add(
          String.join(
              "\t",
              node.path("name").asText(),
              node.path("client_address").asText(),
              node.path("version").asText("-"),
              formatNodeState(node),
              node.path("leader_count").asText("-"),
              node.path("replica_count").asText("-"),
              node.path("links")
                  .valueStream()
                  .map(StatusFormatter::formatLink)
                  .collect(Collectors.joining("; "))));
    }
    return formatTable(rows);
  }

  /** Returns a line for each node and each other site that refuses connections. */
  private static String formatRefusals(JsonNode nodes) {
    Map<String, String> refusals = new TreeMap<>();
    for (JsonNode node : nodes) {
      if (node.has("refusal")) {
        refusals.put(node.path("name").asText(), node.path("refusal").asText());
      }
      for (JsonNode link : node.path("links")) {
        if (link.at("/failure/kind").asText().equals("handshake_refused")) {
          refusals.put(link.path("site").asText(), link.at("/failure/cause").asText());
        }
      }
    }
    return refusals.entrySet().stream()
        .map(
            entry ->
                "%s refuses connections: %s\n"
                    .formatted(entry.getKey(), replaceControlCharacters(entry.getValue())))
        .collect(Collectors.joining());
  }

  private static String replaceControlCharacters(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }

  private static String formatNodeState(JsonNode node) {
    if (!node.path("reachable").asBoolean()) {
      return node.has("refusal") ? "refuses" : "unreachable";
    }
    if (node.hasNonNull("write_failure")) {
      return "cannot write: " + node.path("write_failure").asText();
    }
    if (node.path("disk_full").asBoolean()) {
      return "disk full";
    }
    if (node.path("recovering_replica_count").asInt() > 0) {
      return "recovering " + node.path("recovering_replica_count").asInt();
    }
    if (node.path("state").asText().equals("degraded")) {
      return "degraded: slow " + node.path("slow_resource").asText().replace('_', ' ');
    }
    if (node.path("corrupt_file").asBoolean()) {
      return "corrupt file";
    }
    int scrubCount = node.path("pending_scrub_count").asInt();
    return scrubCount > 0 ? "scrubbing " + scrubCount : "up";
  }

  private static String formatRelay(JsonNode link) {
    if (!link.hasNonNull("relay")) {
      return "";
    }
    return " via "
        + link.path("relay").asText()
        + (link.path("direct_connected").asBoolean() ? "" : " (direct path down)");
  }

  private static String formatLink(JsonNode link) {
    return String.format(
        Locale.ROOT,
        "%s %s, %s, %s",
        link.path("site").asText() + formatRelay(link),
        link.path("connected").asBoolean()
            ? String.format(
                Locale.ROOT, "%.0f ms", 1000 * link.path("round_trip_seconds").asDouble())
            : "down",
        Units.formatSize(link.path("bytes_sent").asLong()),
        Units.formatSize(link.path("bytes_received").asLong()));
  }
}
