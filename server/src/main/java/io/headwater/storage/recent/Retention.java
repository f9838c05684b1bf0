package io.headwater.storage.recent;

import io.headwater.hashtree.TreeSummary;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides which chunks a partition with {@code contents} keeps. That is an hour of changes, because
 * any site may become a donor or a source, and all changes after {@code neededPosition}. Each part
 * has a bound in bytes.
 */
record Retention(TreeSummary contents, Version neededPosition) {
  private static final long RETAINED_MILLIS = 3_600_000;
  private static final long SEGMENT_MILLIS = 300_000;
  private static final int SEGMENTS_PER_BOUND = 8;
  private static final int MAX_SEGMENT_COUNT = 128;

  /** A larger index costs more to read than a scan of all metadata. */
  private static final long BYTES_PER_STORED_KEY = 64;

  private static final long MIN_BOUND_BYTES = 1 << 20;

  /**
   * The index also names the keys whose tombstones were purged, so a lagging sink gets a higher
   * bound: a share of the records' size, or a multiple of the bound, whichever is more.
   */
  private static final long RECORD_BYTES_PER_NEEDED_BYTE = 4;

  private static final int NEEDED_BOUND_FACTOR = 2;

  /**
   * Returns what remains of {@code segments} after the checkpoint that has written {@code added}.
   */
  List<Segment> appendSegment(List<Segment> segments, Segment added) {
    long maxBytes = Math.max(MIN_BOUND_BYTES, BYTES_PER_STORED_KEY * contents.getRecordCount());
    long maxNeededBytes =
        Math.max(
            NEEDED_BOUND_FACTOR * maxBytes, contents.recordBytes() / RECORD_BYTES_PER_NEEDED_BYTE);
    List<Segment> result = new ArrayList<>(segments);
    boolean continuesSegment =
        !result.isEmpty()
            && getDurationMillis(result.getLast(), added) < SEGMENT_MILLIS
            && result.getLast().byteCount() < maxBytes / SEGMENTS_PER_BOUND;
    result.add(continuesSegment ? result.removeLast().appendSegment(added) : added);
    while (result.size() > 1) {
      long byteCount = result.stream().mapToLong(Segment::byteCount).sum();
      boolean kept =
          result.getFirst().highestStamp().isAfter(neededPosition)
              ? byteCount <= maxNeededBytes
              : byteCount <= maxBytes && computeOldestAgeMillis(result) < RETAINED_MILLIS;
      if (kept) {
        break;
      }
      result.removeFirst();
    }
    if (result.size() > MAX_SEGMENT_COUNT) {
      result.addFirst(result.removeFirst().appendSegment(result.removeFirst()));
    }
    return result;
  }

  /**
   * Returns the time with changes that has passed since the end of the first of {@code segments}.
   */
  private static long computeOldestAgeMillis(List<Segment> segments) {
    long ageMillis = 0;
    for (int index = 2; index < segments.size(); index++) {
      ageMillis += getDurationMillis(segments.get(index - 1), segments.get(index));
    }
    return ageMillis;
  }

  /**
   * Idle time and clock steps count as one segment at most. So a site that returns after days still
   * has its last changes, which may have diverged.
   */
  private static long getDurationMillis(Segment segment, Segment next) {
    return Math.min(SEGMENT_MILLIS, Math.abs(next.startMillis() - segment.startMillis()));
  }
}
