package io.headwater.checker.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.History;
import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Operation.Action;
import io.headwater.client.Reply.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds a history of one key, with site {@code a} as the initial source. Times are milliseconds.
 */
final class HistoryBuilder {
  private final String key;
  private final Event.Header header =
      new Event.Header(History.FORMAT_VERSION, 0, List.of("a", "b"), 0, 0);
  private final List<Event> events = new ArrayList<>(List.of(header));

  HistoryBuilder(String kind) {
    this("run", kind);
  }

  HistoryBuilder(String runId, String kind) {
    key = runId + ":" + kind + ":0";
  }

  static long toMicros(long millis) {
    return Duration.ofMillis(millis).toNanos() / 1000;
  }

  HistoryBuilder addEvent(Event event) {
    events.add(event);
    return this;
  }

  /** {@code result} is null if the outcome is unknown. */
  HistoryBuilder addOperation(
      String site,
      long start,
      long end,
      Action action,
      String argument,
      String expected,
      String result) {
    return addEvent(
        new Operation(
            site,
            "node",
            key,
            action,
            argument,
            expected,
            result == null ? Outcome.UNKNOWN : Outcome.SUCCEEDED,
            result == null ? "" : result,
            "",
            toMicros(start),
            toMicros(end)));
  }

  HistoryBuilder addWrite(long start, Action action, String argument, String result) {
    return addOperation("a", start, start + 1, action, argument, "", result);
  }

  HistoryBuilder addSet(String site, long start, String token) {
    return addOperation(site, start, start + 1, Action.SET, token, "", "");
  }

  HistoryBuilder addRefusedSet(long start, String token) {
    return addEvent(
        new Operation(
            "a",
            "node",
            key,
            Action.SET,
            token,
            "",
            Outcome.NOT_APPLIED,
            "",
            "TRYAGAIN",
            toMicros(start),
            toMicros(start + 1)));
  }

  HistoryBuilder addRead(String site, long start, String state) {
    return addOperation(site, start, start + 1, Action.READ, "", "", state);
  }

  HistoryBuilder addDivergedRead(String site, long start) {
    return addEvent(
        new Operation(
            site,
            "node",
            key,
            Action.READ,
            "",
            "",
            Outcome.NOT_APPLIED,
            "",
            "DIVERGED",
            toMicros(start),
            toMicros(start + 1)));
  }

  HistoryBuilder addForcedPromotion(long start) {
    return addEvent(new Event.ForcedPromotion("b", toMicros(start))).addPromotion(start, 0);
  }

  /** Ends the quarantine at {@code site}, with a discard of the key if {@code discarded}. */
  HistoryBuilder addResolution(String site, long start, boolean discarded) {
    return addEvent(
        new Event.Resolution(
            site, discarded ? List.of(key) : List.of(), toMicros(start), toMicros(start + 1)));
  }

  HistoryBuilder addPromotion(long start, long windowStart) {
    return addEvent(
        new Event.SourceChange(
            "b",
            2,
            toMicros(start),
            toMicros(start + 1),
            new Event.LossWindow(toMicros(windowStart), toMicros(start), false),
            List.of(),
            toMicros(start),
            true));
  }

  HistoryBuilder addSwitchover(long start) {
    return addEvent(
        new Event.SourceChange(
            "b", 2, toMicros(start), toMicros(start + 1), null, List.of(), toMicros(start), true));
  }

  /** Adds a report of {@code site} about the sink {@code b}. */
  HistoryBuilder addStatus(
      String site, long time, long lag, long completeThrough, long pendingWrites) {
    return addEvent(
        new Event.StatusSample(
            site,
            toMicros(time),
            toMicros(time),
            1,
            0,
            List.of(
                new Event.SinkProgress(
                    "b", "streaming", toMicros(lag), toMicros(completeThrough), pendingWrites)),
            null));
  }

  HistoryBuilder addCut(long start, long end) {
    return addEvent(new Event.Cut("a", "a", toMicros(start), toMicros(end)));
  }

  /** Asserts that {@code checker} checks something in the history so far, and accepts it. */
  HistoryBuilder assertAccepted(Checker checker) {
    CheckReport.CheckerResult result = runChecker(checker);
    assertThat(result.violations()).isEmpty();
    assertThat(result.checkedCount()).isPositive();
    return this;
  }

  void assertRejected(Checker checker, String message) {
    assertThat(runChecker(checker).violations())
        .anySatisfy(violation -> assertThat(violation).contains(message));
  }

  History buildHistory() {
    return new History(header, List.copyOf(events));
  }

  CheckReport.CheckerResult runChecker(Checker checker) {
    var findings = new Findings();
    checker.checkHistory(IndexedHistory.indexHistory(buildHistory()), findings);
    return findings.createResult("checker");
  }
}
