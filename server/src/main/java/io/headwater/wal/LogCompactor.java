package io.headwater.wal;

import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the log near {@link LogConfig#maxLogBytes} by freeing its oldest segment.
 *
 * <p>Entries that a state machine has flushed are dropped, once the {@link LogArchive} has those
 * that other replicas need. {@link FlushRotation} has normally flushed them; otherwise their groups
 * flush now. Other entries are copied to the end of the log, so that a slow or leaderless group
 * pins no segment.
 */
final class LogCompactor {
  private final WriteAheadLog log;
  private final long maxLogBytes;
  private int runningCopyCount;

  LogCompactor(WriteAheadLog log, LogConfig config) {
    this.log = log;
    this.maxLogBytes = config.maxLogBytes();
  }

  void compactLog() {
    while (runningCopyCount == 0 && log.getLogBytes() > maxLogBytes) {
      int segment = log.getOldestSegment();
      if (!log.getArchive().archiveSegment(segment, this::compactLog)) {
        return;
      }
      List<GroupLog> blockingGroups = new ArrayList<>();
      for (GroupLog group : log.getGroups()) {
        if (!group.compactSegment(segment)) {
          blockingGroups.add(group);
        }
      }
      if (!blockingGroups.isEmpty()) {
        unblockSegment(segment, blockingGroups);
        return;
      }
      log.deleteOldestSegment();
    }
  }

  private void unblockSegment(int segment, List<GroupLog> blockingGroups) {
    blockingGroups.stream()
        .filter(group -> group.needsFlush(segment))
        .forEach(GroupLog::requestFlush);
    if (blockingGroups.stream().anyMatch(GroupLog::isFlushing)
        && log.getLogBytes() < maxLogBytes + maxLogBytes / 4) {
      return;
    }
    // Copying shrinks the log only if most of it is obsolete.
    if (blockingGroups.stream().mapToLong(GroupLog::computeUnflushedBytes).sum()
        <= maxLogBytes / 2) {
      runningCopyCount = blockingGroups.size();
      for (GroupLog group : blockingGroups) {
        group.copyEntriesOutOf(segment, () -> runningCopyCount--);
      }
    }
  }
}
