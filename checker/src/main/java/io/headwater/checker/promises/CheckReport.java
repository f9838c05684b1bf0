package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.History;
import io.headwater.checker.history.Operation;
import io.headwater.client.Reply.Outcome;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The output of {@code check}.
 *
 * @param durationSeconds from the start of the recording to the last reply
 * @param operations the number of operations by outcome
 * @param faults the number of completed faults by kind
 * @param lostSwitchoverReplyCount the switchovers that only {@code status} confirmed
 */
public record CheckReport(
    boolean valid,
    long seed,
    double durationSeconds,
    long acknowledgedWriteCount,
    Map<Outcome, Long> operations,
    Map<String, Long> faults,
    List<Takeover> takeovers,
    VerifyGaps verifyGaps,
    int lostSwitchoverReplyCount,
    List<CheckerResult> checkers) {
  private static final List<Checker> CHECKERS =
      List.of(
          new Durability(),
          new SourceLinearizability(),
          new RefusedWritesHaveNoEffect(),
          new SinksRefuseWrites(),
          new Convergence(),
          new MonotonicSinkReads(),
          new NoRefusalWithoutForce(),
          new ReadYourWrites(),
          new PromotionKeepsShownWrites(),
          new SynchronousWritesSurvive(),
          new LossWithinReportedWindow(),
          new NothingInventedOrReordered(),
          new AtomicTransactions(),
          new NoAnswerWithoutData(),
          new DeclinedWritesStayLost(),
          new SourceAvailability(),
          new ExclusiveWriters(),
          new LagNeverUnderstated(),
          new Recovery());

  /** The result of one checker; {@code violations} holds the first few. */
  public record CheckerResult(
      String name, long checkedCount, long violationCount, List<String> violations) {}

  /**
   * The timing of one promotion.
   *
   * @param windowLeadSeconds how long before the loss of the source the loss window starts
   * @param commandSeconds the duration of {@code promote}, after which all partitions accept writes
   */
  public record Takeover(
      String site, boolean steadyState, double windowLeadSeconds, double commandSeconds) {}

  /**
   * How often {@code verify} reported known gaps.
   *
   * @param faultCount the faults after which it did
   * @param verifyCount the {@code verify} commands that did
   * @param differingPartitionCount the partitions that differed, summed over those commands
   */
  public record VerifyGaps(long faultCount, long verifyCount, long differingPartitionCount) {}

  /** Runs all checkers on {@code history}. */
  public static CheckReport checkHistory(History history) {
    IndexedHistory indexed = IndexedHistory.indexHistory(history);
    List<CheckerResult> results =
        CHECKERS.stream()
            .map(
                checker -> {
                  var findings = new Findings();
                  checker.checkHistory(indexed, findings);
                  return findings.createResult(checker.getClass().getSimpleName());
                })
            .toList();
    List<Operation> operations = history.listEvents(Operation.class);
    long startMicros = history.header().startMicros();
    return new CheckReport(
        results.stream().allMatch(result -> result.violationCount() == 0),
        history.header().seed(),
        convertToSeconds(
            operations.stream().mapToLong(Operation::endMicros).max().orElse(startMicros)
                - startMicros),
        operations.stream().filter(Operation::hasAcknowledgedWrite).count(),
        operations.stream()
            .collect(
                Collectors.groupingBy(Operation::outcome, TreeMap::new, Collectors.counting())),
        history.listEvents(Event.Fault.class).stream()
            .collect(Collectors.groupingBy(Event.Fault::kind, TreeMap::new, Collectors.counting())),
        indexed.timeline().getPromotions().stream().map(CheckReport::measureTakeover).toList(),
        countVerifyGaps(history.listEvents(Event.VerifyWithGaps.class)),
        history.listEvents(Event.LostSwitchoverReply.class).size(),
        results);
  }

  private static VerifyGaps countVerifyGaps(List<Event.VerifyWithGaps> events) {
    return new VerifyGaps(
        events.stream().filter(event -> event.attemptNumber() == 1).count(),
        events.size(),
        events.stream()
            .flatMap(event -> event.gaps().stream())
            .filter(Event.KnownGap::differing)
            .count());
  }

  private static Takeover measureTakeover(Event.SourceChange promotion) {
    return new Takeover(
        promotion.site(),
        promotion.steadyState(),
        convertToSeconds(
            promotion.sourceLossMicros()
                - Objects.requireNonNull(promotion.lossWindow()).startMicros()),
        convertToSeconds(promotion.endMicros() - promotion.startMicros()));
  }

  private static double convertToSeconds(long micros) {
    return Math.round(micros / 1e3) / 1e3;
  }
}
