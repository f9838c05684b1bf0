package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.Operation;
import java.util.List;

/**
 * A site answers {@code -DIVERGED} only from a forced promotion until an operator has applied or
 * discarded its lost writes, and needs {@code sink reset} only after a forced promotion.
 */
final class NoRefusalWithoutForce implements Checker {
  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    List<Event.ForcedPromotion> promotions =
        history.history().listEvents(Event.ForcedPromotion.class);
    List<Event.Resolution> resolutions = history.history().listEvents(Event.Resolution.class);
    for (Operation operation : history.history().listEvents(Operation.class)) {
      findings.checkCondition(
          !operation.isDiverged()
              || promotions.stream()
                  .anyMatch(promotion -> mayCauseRefusal(promotion, resolutions, operation)),
          "%s was refused without an unresolved forced promotion",
          operation);
    }
    for (Event.SinkReset reset : history.history().listEvents(Event.SinkReset.class)) {
      findings.checkCondition(
          promotions.stream().anyMatch(promotion -> promotion.startMicros() < reset.startMicros()),
          "%s was needed without a forced promotion",
          reset);
    }
  }

  private static boolean mayCauseRefusal(
      Event.ForcedPromotion promotion, List<Event.Resolution> resolutions, Operation operation) {
    return promotion.startMicros() <= operation.endMicros()
        && resolutions.stream()
            .noneMatch(
                resolution ->
                    resolution.site().equals(operation.site())
                        && resolution.startMicros() > promotion.startMicros()
                        && resolution.endMicros() < operation.startMicros());
  }
}
