package io.headwater.simulation.sites;

import java.util.Arrays;
import java.util.List;

/**
 * A read or write of a committed change that no replica had applied, and so recorded, when the
 * operation completed. Its resulting record must match a state of its key at or after {@code
 * firstStateIndex}.
 */
record EarlyRead(ClientOperation operation, int keyIndex, int firstStateIndex) {
  List<KeyHistory.State> getStates() {
    return operation.keys.get(keyIndex).getTimeline(operation.partitionLog.site).states;
  }

  /** Returns the index of the first matching state, or the state count if none is recorded yet. */
  int findStateIndex() {
    List<KeyHistory.State> states = getStates();
    int index = Math.max(firstStateIndex, operation.findMinIndex(keyIndex));
    while (index < states.size()
        && (states.get(index).hidden
            || !Arrays.equals(
                states.get(index).write.record, operation.writtenRecords[keyIndex]))) {
      index++;
    }
    return index;
  }
}
