package io.headwater.storage.recent;

import io.headwater.record.Version;

/**
 * What the index needs to know about a log entry.
 *
 * @param startPosition the partition's position before the entry
 * @param endPosition its position afterwards
 * @param neededPosition a lagging sink may need the changes after it
 * @param timeMillis the wall time at which this replica applies the entry
 */
public record EntryContext(
    Version startPosition, Version endPosition, Version neededPosition, long timeMillis) {
  /**
   * Returns whether the index starts again at {@code endPosition}, because the contents belong to
   * no earlier position: the partition is reset to another history, or gets its first position.
   */
  public boolean restartsIndex() {
    return startPosition.isAfter(endPosition)
        || (startPosition.equals(Version.ZERO) && !endPosition.equals(Version.ZERO));
  }
}
