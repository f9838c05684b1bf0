package io.headwater.wal;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments of a log that had a device error at the start. The node runs on a new log, in which
 * every group is empty and {@link Integrity#DAMAGED}, so that leaders refill it. The error may be
 * transient and affect a majority, so the segments stay unchanged until every group has recovered.
 * If a later start can read them, each group that is still empty gets its log back
 * (journal/bugs/172-unreadable-log-segment.md).
 */
final class SuspendedSegments {
  private static final Logger LOGGER = LoggerFactory.getLogger(SuspendedSegments.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

  private final Disk disk;
  private final LogRecovery recovery;

  /** The segments that {@link #recovery} excludes. */
  private final List<Integer> segments;

  private final boolean fileExists;

  private SuspendedSegments(
      Disk disk, LogRecovery recovery, List<Integer> segments, boolean fileExists) {
    this.disk = disk;
    this.recovery = recovery;
    this.segments = segments;
    this.fileExists = fileExists;
  }

  /**
   * Recovers the log, and suspends or restores its segments. Blocks.
   *
   * @throws DiskAccessException if the new log that replaces suspended segments is unreadable too
   */
  static SuspendedSegments recoverLog(Disk disk, HighWaterMark.@Nullable Mark mark) {
    // After a process crash, what is read here may so far be only in the page cache.
    disk.syncDirectory();
    List<Integer> allSegments =
        disk.listFiles().stream().map(SegmentFormat::parseFileName).filter(n -> n > 0).toList();
    SuspensionFile file = SuspensionFile.readFile(disk);
    if (file != null && allSegments.stream().anyMatch(n -> n >= file.firstActiveSegment())) {
      return recoverBothLogs(disk, mark, allSegments, file);
    }
    LogRecovery recovery = tryRecover(disk, allSegments, mark);
    if (recovery != null) {
      if (file != null) {
        SuspensionFile.deleteFile(disk);
      }
      return new SuspendedSegments(disk, recovery, List.of(), false);
    }
    new SuspensionFile(allSegments.getLast() + 1, mark).writeFile(disk);
    return new SuspendedSegments(
        disk, LogRecovery.recoverLog(disk, List.of(), mark, null), allSegments, true);
  }

  private static SuspendedSegments recoverBothLogs(
      Disk disk,
      HighWaterMark.@Nullable Mark mark,
      List<Integer> allSegments,
      SuspensionFile file) {
    List<Integer> suspended =
        allSegments.stream().filter(segment -> segment < file.firstActiveSegment()).toList();
    List<Integer> active = allSegments.subList(suspended.size(), allSegments.size());
    LogRecovery former = tryRecover(disk, suspended, file.mark());
    LogRecovery recovery = LogRecovery.recoverLog(disk, active, mark, former);
    return new SuspendedSegments(disk, recovery, former == null ? suspended : List.of(), true);
  }

  /** Returns null after a device error. */
  private static @Nullable LogRecovery tryRecover(
      Disk disk, List<Integer> segments, HighWaterMark.@Nullable Mark mark) {
    try {
      return LogRecovery.recoverLog(disk, segments, mark, null);
    } catch (DiskAccessException exception) {
      if (!exception.isDeviceError()) {
        throw exception;
      }
      LOGGER.error(
          "The log is unreadable, so its replicas count toward no quorum until their leaders have refilled them: {}",
          exception.getMessage());
      return null;
    }
  }

  LogRecovery getRecovery() {
    return recovery;
  }

  /** Returns the integrity of a group of which the recovered log has no record. */
  Integrity getIntegrityOfAbsentGroups() {
    return segments.isEmpty() ? recovery.getIntegrityOfAbsentGroups() : Integrity.DAMAGED;
  }

  /** Returns the number of the segment in which writing continues. */
  int getNextSegment() {
    if (!recovery.segmentSizes.isEmpty()) {
      return recovery.segmentSizes.lastKey() + 1;
    }
    return segments.isEmpty() ? 1 : segments.getLast() + 1;
  }

  /** Call this once {@code log} has appended its first checkpoint. */
  void startMonitoring(WriteAheadLog log) {
    if (!segments.isEmpty()) {
      scheduleCheck(log);
    } else if (fileExists) {
      log.getEnvironment().consensusScheduler().execute(() -> deleteFilesWhenDurable(log));
    }
  }

  private void scheduleCheck(WriteAheadLog log) {
    log.getEnvironment().consensusScheduler().schedule(CHECK_INTERVAL, () -> checkGroups(log));
  }

  private void checkGroups(WriteAheadLog log) {
    if (log.isClosed()) {
      return;
    }
    LogEnvironment environment = log.getEnvironment();
    if (hasRestorableGroup(log)) {
      environment
          .ioExecutor()
          .execute(
              () -> {
                boolean readable = areSegmentsReadable();
                environment.consensusScheduler().execute(() -> finishCheck(log, readable));
              });
    } else if (!log.getGroups().isEmpty()
        && log.getGroups().stream().allMatch(group -> group.getIntegrity() == Integrity.CURRENT)) {
      deleteFilesWhenDurable(log);
    } else {
      scheduleCheck(log);
    }
  }

  /** Replicas cannot exchange their logs while they run, so the failure stops the node. */
  private void finishCheck(WriteAheadLog log, boolean readable) {
    if (readable && !log.isClosed() && hasRestorableGroup(log)) {
      throw new IllegalStateException(
          "the log is readable again, and a group that has no leader needs it; start the node again");
    }
    scheduleCheck(log);
  }

  private static boolean hasRestorableGroup(WriteAheadLog log) {
    return log.getGroups().stream()
        .anyMatch(group -> group.getEntryIndex().getMetadata().isEmptyAndDamaged());
  }

  private boolean areSegmentsReadable() {
    for (int segment : segments) {
      try (Disk.File file = disk.openFile(SegmentFormat.toFileName(segment))) {
        file.read(0, new byte[Math.toIntExact(file.getSize())]);
      } catch (DiskAccessException exception) {
        return false;
      }
    }
    return true;
  }

  private void deleteFilesWhenDurable(WriteAheadLog log) {
    log.runWhenDurable(() -> log.getEnvironment().syncScheduler().execute(this::deleteFiles));
    log.submitWrites();
  }

  /** A segment that remained without the file would be suspended again, with all later ones. */
  private void deleteFiles() {
    try {
      segments.forEach(segment -> disk.deleteFile(SegmentFormat.toFileName(segment)));
      disk.syncDirectory();
      SuspensionFile.deleteFile(disk);
    } catch (DiskAccessException exception) {
      LOGGER.warn("Cannot delete the unreadable log: {}", exception.getMessage());
    }
  }
}
