package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.Operation;
import java.util.List;
import java.util.Objects;

/**
 * While a site recovers from the loss of its disks, it fails each read or returns every write that
 * was acknowledged before that loss and outside the loss window of a promotion.
 */
final class NoAnswerWithoutData implements Checker {
  @Override
  public void checkHistory(IndexedHistory history, Findings findings) {
    List<Event.SourceChange> promotions = history.timeline().getPromotions();
    for (Event.DataLoss loss : history.history().listEvents(Event.DataLoss.class)) {
      int segment = history.timeline().findSegmentAt(loss.startMicros());
      long completeMicros =
          segment == promotions.size()
              ? loss.startMicros()
              : Math.min(
                  loss.startMicros(),
                  Objects.requireNonNull(promotions.get(segment).lossWindow()).startMicros()
                      - history.getClockToleranceMicros());
      for (KeyHistory key : history.listOrderedKeys()) {
        for (Operation read : key.getOperations()) {
          if (read.action() == Operation.Action.READ
              && read.site().equals(loss.site())
              && read.startMicros() > loss.startMicros()
              && read.startMicros() < loss.endMicros()) {
            Operation missed =
                read.hasSucceeded() ? key.findMissedWrite(read, segment, completeMicros) : null;
            findings.checkCondition(missed == null, "after %s, %s misses %s", loss, read, missed);
          }
        }
      }
    }
  }
}
