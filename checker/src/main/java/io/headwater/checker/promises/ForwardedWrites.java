package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.History;
import io.headwater.checker.history.Operation;
import io.headwater.checker.history.Operation.Action;
import io.headwater.client.Reply.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds the source that ran a write at a site that forwards. Around a promotion, the site's status
 * samples may leave several possible.
 */
final class ForwardedWrites {
  /** The error of a write that one of several sources ran. */
  static final String AMBIGUOUS_SOURCE = "ambiguous source";

  /** How long the node that answers {@code status} may learn of an epoch after other nodes. */
  private static final long MAX_STATUS_DELAY_MICROS = 2_000_000;

  /** How long a node may still hold a write after its client has stopped waiting. */
  private static final long MAX_HOLD_MICROS = 15_000_000;

  /** A site began to send writes to the segment of {@code epoch} between these times. */
  private record Transition(Timeline.Epoch epoch, long earliestMicros, long latestMicros) {}

  private final Timeline timeline;
  private final Map<String, List<Transition>> transitionsBySite = new HashMap<>();

  ForwardedWrites(History history, Timeline timeline) {
    this.timeline = timeline;
    for (Event.Forwarding forwarding : history.listEvents(Event.Forwarding.class)) {
      String site = forwarding.site();
      List<Event.StatusSample> samples =
          history.listEvents(Event.StatusSample.class).stream()
              .filter(sample -> sample.site().equals(site))
              .toList();
      transitionsBySite.put(
          site,
          timeline.listSegmentStarts().stream()
              .map(epoch -> findTransition(site, epoch, samples))
              .toList());
    }
  }

  boolean isForwarding(String site) {
    return transitionsBySite.containsKey(site);
  }

  /**
   * Returns {@code operation} as one of the source that ran it. A write that one of several sources
   * ran becomes a write with an unknown outcome at each, which keeps its result.
   */
  Stream<Operation> attributeToSources(Operation operation) {
    List<Transition> transitions = transitionsBySite.get(operation.site());
    if (transitions == null
        || operation.action() == Action.READ
        || operation.action() == Action.RESTORE
        || operation.outcome() == Outcome.NOT_APPLIED) {
      return Stream.of(operation);
    }
    long endMicros = operation.endMicros() + (operation.hasSucceeded() ? 0 : MAX_HOLD_MICROS);
    List<Timeline.Epoch> epochs = new ArrayList<>();
    for (Transition transition : transitions) {
      if (transition.latestMicros <= operation.startMicros()) {
        epochs.clear();
      }
      if (transition.earliestMicros <= endMicros) {
        epochs.add(transition.epoch);
      }
    }
    return epochs.stream()
        .map(first -> timeline.findSuccessorAt(first, operation.endMicros()))
        .map(epoch -> copyToSource(operation, epoch, epochs.size() > 1));
  }

  private static Transition findTransition(
      String site, Timeline.Epoch epoch, List<Event.StatusSample> samples) {
    if (epoch.segment() == 0 || epoch.site().equals(site)) {
      return new Transition(epoch, epoch.commandStartMicros(), epoch.commandEndMicros());
    }
    long earliestMicros = epoch.commandStartMicros();
    for (Event.StatusSample sample : samples) {
      if (sample.unavailablePartitionCount() > 0) {
        continue;
      }
      if (sample.epoch() < epoch.number()) {
        earliestMicros = Math.max(earliestMicros, sample.startMicros() - MAX_STATUS_DELAY_MICROS);
      } else if (sample.startMicros() > epoch.commandEndMicros()
          && sample.sinks().stream()
              .anyMatch(sink -> sink.name().equals(site) && sink.state().equals("streaming"))) {
        return new Transition(epoch, earliestMicros, sample.endMicros());
      }
    }
    return new Transition(epoch, earliestMicros, Timeline.MAX_MICROS);
  }

  private static Operation copyToSource(Operation write, Timeline.Epoch epoch, boolean ambiguous) {
    Outcome ambiguousOutcome = write.mayHaveWritten() ? Outcome.UNKNOWN : Outcome.NOT_APPLIED;
    return new Operation(
        epoch.site(),
        write.node(),
        write.key(),
        write.action(),
        write.argument(),
        write.expected(),
        ambiguous ? ambiguousOutcome : write.outcome(),
        write.result(),
        ambiguous ? AMBIGUOUS_SOURCE : write.error(),
        write.startMicros(),
        Math.max(write.endMicros(), epoch.commandStartMicros()));
  }
}
