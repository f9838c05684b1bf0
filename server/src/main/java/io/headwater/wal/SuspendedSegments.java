package io.headwater.wal;

import io.headwater.wal.SuspensionFile.Suspension;
import java.time.Duration;
import java.util.ArrayList;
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

  /** In ascending order. The log that replaces suspended segments can be suspended too. */
  private final List<Suspension> suspensions;

  private boolean fileOutdated;

  private SuspendedSegments(
      Disk disk,
      LogRecovery recovery,
      List<Integer> segments,
      List<Suspension> suspensions,
      boolean fileOutdated) {
    this.disk = disk;
    this.recovery = recovery;
    this.segments = segments;
    this.suspensions = suspensions;
    this.fileOutdated = fileOutdated;
  }

  /** Recovers the log, and suspends or restores its segments. Blocks. */
  static SuspendedSegments recoverLog(Disk disk, HighWaterMark.@Nullable Mark mark) {
    // After a process crash, what is read here may so far be only in the page cache.
    disk.syncDirectory();
    List<Integer> allSegments =
        disk.listFiles().stream().map(SegmentFormat::parseFileName).filter(n -> n > 0).toList();
    int nextSegment = allSegments.isEmpty() ? 1 : allSegments.getLast() + 1;
    List<Suspension> stored = SuspensionFile.readFile(disk);
    List<Suspension> suspensions = new ArrayList<>(stored);
    // A suspension takes effect with the first segment that follows it.
    suspensions.removeIf(suspension -> suspension.firstActiveSegment() >= nextSegment);
    int firstActive = suspensions.isEmpty() ? 1 : suspensions.getLast().firstActiveSegment();
    LogRecovery former = tryRecoverSuspended(disk, allSegments, suspensions);
    LogRecovery recovery =
        tryRecover(disk, selectSegments(allSegments, firstActive, nextSegment), mark, former);
    List<Integer> suspended =
        former == null ? selectSegments(allSegments, 1, firstActive) : List.of();
    if (recovery == null) {
      suspensions.add(new Suspension(nextSegment, mark));
      suspended = allSegments;
      recovery = LogRecovery.recoverLog(disk, List.of(), mark, null);
    }
    return new SuspendedSegments(
        disk, recovery, suspended, suspensions, !suspensions.equals(stored));
  }

  /** Returns null unless all suspended logs are readable: a later one may hold later votes. */
  private static @Nullable LogRecovery tryRecoverSuspended(
      Disk disk, List<Integer> allSegments, List<Suspension> suspensions) {
    LogRecovery recovery = null;
    int startSegment = 1;
    for (Suspension suspension : suspensions) {
      int endSegment = suspension.firstActiveSegment();
      List<Integer> segments = selectSegments(allSegments, startSegment, endSegment);
      recovery = tryRecover(disk, segments, suspension.mark(), recovery);
      if (recovery == null) {
        return null;
      }
      startSegment = endSegment;
    }
    return recovery;
  }

  private static List<Integer> selectSegments(List<Integer> segments, int start, int end) {
    return segments.stream().filter(segment -> segment >= start && segment < end).toList();
  }

  /** Returns null after a device error. */
  private static @Nullable LogRecovery tryRecover(
      Disk disk,
      List<Integer> segments,
      HighWaterMark.@Nullable Mark mark,
      @Nullable LogRecovery former) {
    try {
      return LogRecovery.recoverLog(disk, segments, mark, former);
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

  /**
   * Must succeed before the first new segment is written. The log's writer calls this, and repeats
   * it after a failure, so that a node starts on a full disk.
   */
  void storeSuspensions() {
    if (fileOutdated) {
      SuspensionFile.writeFile(disk, suspensions);
      fileOutdated = false;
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
    } else if (!suspensions.isEmpty()) {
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
      SuspensionFile.writeFile(disk, List.of());
    } catch (DiskAccessException exception) {
      LOGGER.warn("Cannot delete the unreadable log: {}", exception.getMessage());
    }
  }
}
