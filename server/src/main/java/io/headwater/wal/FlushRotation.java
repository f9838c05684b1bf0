package io.headwater.wal;

import java.util.List;

/**
 * Flushes the state machines of a node one after the other, so that {@link LogCompactor} finds its
 * oldest segment flushed (journal/decisions/flush-rotation.md). Confined to the consensus
 * scheduler.
 *
 * <p>A rotation ends after most of the log's limit, or after {@link #CHANGES_PER_ROTATION}.
 */
public final class FlushRotation {
  /**
   * A crash leaves about half as many to replay. A replay takes time by the number of key changes,
   * which no limit in bytes bounds (journal/decisions/node-failure.md).
   */
  public static final long CHANGES_PER_ROTATION = 1_200_000;

  /** The rest of the limit is for the two partial segments, and for the duration of a flush. */
  private static final double LOG_SHARE_PER_ROTATION = 0.75;

  /** The multiples of these numbers, modulo 1, are evenly spread, and independent of each other. */
  private static final double GROUP_OFFSET_FACTOR = (Math.sqrt(5) - 1) / 2;

  private static final double TURN_OFFSET_FACTOR = Math.sqrt(2) - 1;

  private final WriteAheadLog log;
  private final double bytesPerRotation;
  private final int nodeId;
  private long lastAppendedBytes;
  private long lastChangeCount;

  /** The shares of a rotation that have passed since the last turn, by each measure. */
  private double byteProgress;

  private double changeProgress;

  /** The group of the last turn, or -1. */
  private int lastGroupId = -1;

  /** Replicas have equal logs, so {@code nodeId} selects the first group and the time of turns. */
  public FlushRotation(WriteAheadLog log, LogConfig config, int nodeId) {
    this.log = log;
    this.nodeId = nodeId;
    bytesPerRotation = LOG_SHARE_PER_ROTATION * config.maxLogBytes();
  }

  /**
   * Requests the flushes that are due. Call it periodically.
   *
   * @param changeCount the key changes of all state machines since the start
   */
  public void flushDueGroups(long changeCount) {
    byteProgress += (log.getAppendedBytes() - lastAppendedBytes) / bytesPerRotation;
    changeProgress += (double) (changeCount - lastChangeCount) / CHANGES_PER_ROTATION;
    lastAppendedBytes = log.getAppendedBytes();
    lastChangeCount = changeCount;
    int groupCount = log.getGroups().size();
    for (int turn = 0; turn < groupCount; turn++) {
      double turnShare = (lastGroupId < 0 ? 1 - computeOffset(TURN_OFFSET_FACTOR) : 1) / groupCount;
      if (Math.max(byteProgress, changeProgress) < turnShare) {
        return;
      }
      byteProgress = Math.clamp(byteProgress - turnShare, 0, 1);
      changeProgress = Math.clamp(changeProgress - turnShare, 0, 1);
      GroupLog group = findNextGroup(List.copyOf(log.getGroups()));
      lastGroupId = group.getGroupId();
      group.requestFlush();
    }
  }

  /** Identifiers keep the order of the turns while groups are added and removed. */
  private GroupLog findNextGroup(List<GroupLog> sortedGroups) {
    if (lastGroupId < 0) {
      return sortedGroups.get((int) (computeOffset(GROUP_OFFSET_FACTOR) * sortedGroups.size()));
    }
    return sortedGroups.stream()
        .filter(group -> group.getGroupId() > lastGroupId)
        .findFirst()
        .orElse(sortedGroups.getFirst());
  }

  private double computeOffset(double factor) {
    return nodeId * factor % 1;
  }
}
