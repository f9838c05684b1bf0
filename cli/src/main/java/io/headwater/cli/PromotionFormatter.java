package io.headwater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.headwater.cluster.model.DrainResult;
import io.headwater.cluster.model.Json;
import java.util.List;
import java.util.stream.Collectors;

/** Renders the JSON of a promotion report for a terminal. */
final class PromotionFormatter {
  private PromotionFormatter() {}

  static String formatPromotion(JsonNode report) {
    String source = report.path("previous_source").asText();
    var text =
        new StringBuilder("epoch " + report.path("epoch").asInt() + ", from " + source + "\n");
    if (report.has("drain")) {
      DrainResult drain = Json.MAPPER.convertValue(report.path("drain"), DrainResult.class);
      text.append(findDrainedSource(report, drain) + " " + describeDrain(drain) + ".\n");
    }
    boolean lossless = report.path("lossless").asBoolean();
    if (lossless) {
      text.append("No write of " + source + " was lost.\n");
    }
    JsonNode window = report.path("loss_window");
    if (!lossless
        || !window.path("source_fenced").asBoolean(true)
        || !window.path("start").equals(window.path("end"))) {
      text.append(formatLossWindow(report));
    }
    text.append(formatEpochWindows(report)).append(formatRemovedSites(report));
    if (!report.path("unanswered_sites").isEmpty()) {
      text.append(
          "Not heard from, or emptied since: %s. The loss window covers a forced promotion that only such a site has known.%n"
              .formatted(
                  report
                      .path("unanswered_sites")
                      .valueStream()
                      .map(JsonNode::asText)
                      .collect(Collectors.joining(", "))));
    }
    if (report.path("revocable").asBoolean()) {
      text.append(
          "Revocable: no majority of the sites has promised this epoch, so a promotion by a majority can still undo it.\n");
    }
    if (report.has("refusal")) {
      text.append(
          "Without --force it would be refused: " + report.path("refusal").asText() + ".\n");
    }
    return text.toString();
  }

  /** Returns one line for each entry of {@code unfenced_removed_sites} in {@code report}. */
  static String formatRemovedSites(JsonNode report) {
    var text = new StringBuilder();
    for (JsonNode removed : report.path("unfenced_removed_sites")) {
      text.append(
          "Loss window of %s: from %s, without end (it was removed before it was fenced)%n"
              .formatted(removed.path("site").asText(), removed.path("start").asText()));
    }
    return text.toString();
  }

  /** Returns one line for each window of an epoch, unless the loss window says as much. */
  private static String formatEpochWindows(JsonNode report) {
    List<JsonNode> windows =
        report
            .path("windows")
            .valueStream()
            .filter(window -> !window.path("inherited").asBoolean())
            .toList();
    return windows.size() < 2
        ? ""
        : windows.stream()
            .map(
                window ->
                    "  Epoch %d of %s: %s to %s%s%n"
                        .formatted(
                            window.path("epoch").asInt(),
                            window.path("source").asText(),
                            window.path("start").asText(),
                            window.path("end").asText(),
                            window.path("closed").asBoolean() ? "" : " (provisional)"))
            .collect(Collectors.joining());
  }

  /** The source that did not answer may have an epoch of which the new history has nothing. */
  private static String findDrainedSource(JsonNode report, DrainResult drain) {
    JsonNode lastWindow = report.path("windows").path(report.path("windows").size() - 1);
    boolean lostLastEpoch =
        drain != DrainResult.DRAINED
            && lastWindow.path("epoch").asInt() >= report.path("epoch").asInt() - 1
            && lastWindow.has("source");
    return (lostLastEpoch ? lastWindow.path("source") : report.path("previous_source")).asText();
  }

  private static String describeDrain(DrainResult drain) {
    return switch (drain) {
      case DRAINED -> "was reachable, and was fenced and drained first";
      case UNREACHABLE -> "was unreachable, so it was not drained";
      case INTERRUPTED -> "stopped answering before it was drained";
      case NOT_SOURCE -> "was no longer the source, so it was not drained";
      case SOURCE_LOST_DATA -> "had lost data, so it was not drained";
      case SKIPPED -> "was not drained, because of --force";
    };
  }

  private static String formatLossWindow(JsonNode report) {
    JsonNode window = report.path("loss_window");
    String start = window.path("start").asText();
    String completeThrough = report.path("complete_through").asText(start);
    String text =
        "Loss window: %s to %s (%s)%n"
            .formatted(
                start,
                window.path("end").asText(),
                window.path("source_fenced").asBoolean()
                    ? "every earlier source is fenced"
                    : "provisional until every earlier source has been reached");
    return completeThrough.equals(start)
        ? text
        : text
            + "It spans several epochs; that of the last source starts at "
            + completeThrough
            + ".\n";
  }
}
