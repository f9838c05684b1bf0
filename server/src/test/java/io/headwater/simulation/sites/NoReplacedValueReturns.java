package io.headwater.simulation.sites;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Promise 3, over all of a site's answers. No site returns a payload, or an absence, that one of
 * its answers as a sink had superseded, on whichever branch. A repetition by {@code lost-writes
 * apply} is a new payload. {@link CommitHistory#forgetShownWrites} has the exemptions.
 */
final class NoReplacedValueReturns {
  /** What one site has answered for one key. */
  private static final class Answers {
    /** All writes that its answers as a sink have reflected. */
    final Set<SourceWrite> reflectedWrites = new HashSet<>();

    /** The payload of its last answer as a sink, and its last answer in any role. */
    SourceWrite shownPayload;

    SourceWrite lastWrite;
  }

  private final RunLog runLog;
  private final Map<KeyHistory.Timeline, Answers> answersByTimeline = new HashMap<>();

  NoReplacedValueReturns(RunLog runLog) {
    this.runLog = runLog;
  }

  /** Checks the current state of {@code key}, which {@code log} serves. */
  void checkServedKey(PartitionLog log, KeyHistory key) {
    KeyHistory.Timeline timeline = key.getTimeline(log.site);
    Answers answers = answersByTimeline.computeIfAbsent(timeline, _ -> new Answers());
    SourceWrite served = timeline.getCurrentWrite();
    SourceWrite payload = served.findPayloadWrite();
    boolean superseded =
        answers.reflectedWrites.contains(payload) && !payload.equals(answers.shownPayload);
    if (superseded
        && !payload.equals(answers.lastWrite.findPayloadWrite())
        && !Arrays.equals(served.record, answers.lastWrite.record)
        && !equalsHiddenSuccessor(timeline, served, answers.lastWrite)) {
      runLog.reportViolation(
          NoReplacedValueReturns.class,
          "%s went from %s back to the replaced %s".formatted(log, answers.lastWrite, served));
    }
    answers.lastWrite = served;
    if (!log.isSource()) {
      answers.shownPayload = payload;
      SourceWrite write = served;
      while (write != null && answers.reflectedWrites.add(write)) {
        write = write.parent;
      }
    }
  }

  /**
   * Returns whether {@code served} is an absence that has replaced a later delete of {@code
   * lastWrite}, which the site held while it served nothing.
   */
  private static boolean equalsHiddenSuccessor(
      KeyHistory.Timeline timeline, SourceWrite served, SourceWrite lastWrite) {
    return served.record == null
        && timeline.abandonedWrites.stream()
            .anyMatch(held -> held.record == null && held.reflectsWrite(lastWrite));
  }

  void forgetAnswers(KeyHistory.Timeline timeline) {
    answersByTimeline.remove(timeline);
  }
}
