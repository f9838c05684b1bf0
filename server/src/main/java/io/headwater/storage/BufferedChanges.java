package io.headwater.storage;

import io.headwater.record.Key;
import io.headwater.storage.recent.ChangedKeyLog;
import org.jspecify.annotations.Nullable;

/**
 * The changes of some consecutive batches. Immutable, because it ignores the entries of {@code
 * keyLog} from {@code endAddress}.
 */
record BufferedChanges(
    KeyChangeLog keyLog, long endAddress, RowChanges stateRows, ChangedKeyLog changedKeys) {
  /** Includes the ignored entries of {@code keyLog}. Only for the appending thread. */
  long getHeapBytes() {
    return keyLog.getHeapBytes() + stateRows.getHeapBytes() + changedKeys.getHeapBytes();
  }

  @Nullable KeyChange findChange(Key key) {
    return keyLog.findChange(key, endAddress);
  }
}
