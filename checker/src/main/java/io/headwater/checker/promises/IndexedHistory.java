package io.headwater.checker.promises;

import io.headwater.checker.history.History;
import io.headwater.checker.history.KeyKind;
import io.headwater.checker.history.Operation;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A history with the indexes that all checkers share. */
record IndexedHistory(History history, Timeline timeline, List<KeyHistory> keys) {
  static IndexedHistory indexHistory(History history) {
    var timeline = new Timeline(history);
    return new IndexedHistory(
        history,
        timeline,
        history.listEvents(Operation.class).stream()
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

  long getClockToleranceMicros() {
    return history.header().clockToleranceMicros();
  }
}
