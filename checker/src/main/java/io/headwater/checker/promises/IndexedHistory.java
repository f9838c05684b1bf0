package io.headwater.checker.promises;

import io.headwater.checker.history.Event;
import io.headwater.checker.history.History;
import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A history with the indexes that all checkers share.
 *
 * @param keys in these, a forwarded write is an operation of the source that ran it
 */
record IndexedHistory(
    History history, Timeline timeline, ForwardedWrites forwardedWrites, List<KeyHistory> keys) {
  static IndexedHistory indexHistory(History history) {
    var timeline = new Timeline(history);
    var forwardedWrites = new ForwardedWrites(history, timeline);
    return new IndexedHistory(
        history,
        timeline,
        forwardedWrites,
        history.listEvents(Operation.class).stream()
            .flatMap(forwardedWrites::attributeToSources)
            .collect(Collectors.groupingBy(Operation::key, TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(
                operations ->
                    new KeyHistory(operations, timeline, history.header().clockToleranceMicros()))
            .toList());
  }

  /** Returns the keys whose state identifies their last write, which a bank's does not. */
  List<KeyHistory> listOrderedKeys() {
    return keys.stream().filter(key -> key.getKind() != KeyKind.BANK).toList();
  }

  boolean isUnforced(Event.SourceChange promotion) {
    return history.listEvents(Event.ForcedPromotion.class).stream()
        .noneMatch(forced -> forced.startMicros() == promotion.startMicros());
  }

  long getClockToleranceMicros() {
    return history.header().clockToleranceMicros();
  }
}
