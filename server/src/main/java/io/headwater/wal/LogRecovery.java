package io.headwater.wal;

import io.headwater.binary.ByteReader;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the segments and judges their {@link Integrity}.
 *
 * <p>Each segment is read up to its first invalid frame. Damage before the last segment loses no
 * metadata, because the next checkpoint restores it; the entries that it leaves missing are handled
 * by {@link GroupLog#resolveMissingEntries}. The last segment decides the integrity of all groups.
 */
final class LogRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

  final SortedMap<Integer, EntryIndex> groups = new TreeMap<>();
  final TreeMap<Integer, Long> segmentSizes = new TreeMap<>();
  private final Map<Integer, EntryIndex> suspendedGroups = new TreeMap<>();
  private HighWaterMark.@Nullable Mark mark;
  private final HighWaterMark.@Nullable Mark lowerBound;
  private boolean lowerBoundMissed;
  private boolean markReached;
  private boolean tailDamaged;

  /** In the last replayed segment, the end of the frames known to be synced, and of all frames. */
  private int syncedOffset;

  private int endOffset;

  private LogRecovery(HighWaterMark.@Nullable Mark mark) {
    lowerBound = mark != null && mark.lowerBound() ? mark : null;
    this.mark = lowerBound == null ? mark : null;
    lowerBoundMissed = lowerBound != null;
  }

  /**
   * @param segments in ascending order
   * @param former the recovery of the {@link SuspendedSegments} that {@code segments} replaced
   */
  static LogRecovery recoverLog(
      Disk disk,
      List<Integer> segments,
      HighWaterMark.@Nullable Mark mark,
      @Nullable LogRecovery former) {
    var recovery = new LogRecovery(mark);
    if (former != null) {
      recovery.segmentSizes.putAll(former.segmentSizes);
      recovery.suspendedGroups.putAll(former.groups);
    }
    for (int segment : segments) {
      try (Disk.File file = disk.openFile(SegmentFormat.toFileName(segment))) {
        boolean last = segment == segments.getLast();

        byte[] data = new byte[Math.toIntExact(file.getSize())];
        file.read(0, data);
        recovery.segmentSizes.put(segment, (long) data.length);
        recovery.replaySegment(segment, data, last);
        if (last) {
          recovery.rewriteUnsyncedFrames(file, data);
        }
      }
    }
    if (former != null) {
      if (former.getIntegrityOfAbsentGroups() != Integrity.DAMAGED) {
        // A group that the suspended log did not have yet has lost nothing with it.
        recovery
            .groups
            .entrySet()
            .removeIf(
                group ->
                    group.getValue().getMetadata().isEmptyAndDamaged()
                        && !former.groups.containsKey(group.getKey()));
      }
      former.groups.forEach(recovery::restoreGroup);
    }
    recovery.judgeIntegrity();
    return recovery;
  }

  /** A group that has received nothing since its log was suspended continues with that log. */
  private void restoreGroup(int groupId, EntryIndex suspended) {
    EntryIndex current = groups.get(groupId);
    GroupMetadata metadata = suspended.getMetadata();
    if (current == null) {
      // The group was not opened yet, or it was removed and this log is outdated.
      if (metadata.integrity == Integrity.CURRENT) {
        metadata.integrity = Integrity.UNPROVEN;
      }
      groups.put(groupId, suspended);
    } else if (current.getMetadata().isEmptyAndDamaged()) {
      GroupMetadata later = current.getMetadata();
      if (later.term > metadata.term
          || (later.term == metadata.term && metadata.votedFor == GroupLog.NO_VOTE)) {
        metadata.term = later.term;
        metadata.votedFor = later.votedFor;
      }
      groups.put(groupId, suspended);
    }
  }

  /**
   * A failed sync leaves pages in the cache that are marked clean but were never written, so
   * another sync alone would not make them durable (journal/decisions/disk-rollback.md).
   */
  private void rewriteUnsyncedFrames(Disk.File file, byte[] data) {
    if (syncedOffset < endOffset) {
      file.write(
          syncedOffset,
          Arrays.copyOfRange(data, syncedOffset, endOffset),
          endOffset - syncedOffset);
    }
    file.sync();
  }

  private void replaySegment(int segment, byte[] data, boolean last) {
    syncedOffset = 0;
    endOffset = 0;
    SegmentFormat.Header header = SegmentFormat.readHeader(data, segment);
    if (header == null) {
      LOGGER.error("Log segment {} has a corrupt header", SegmentFormat.toFileName(segment));
      tailDamaged = last;
      return;
    }
    int offset = SegmentFormat.SEGMENT_HEADER_BYTES;
    while (true) {
      long location = SegmentFormat.toLocation(segment, offset);
      ByteReader body = SegmentFormat.readFrame(data, offset, header.runId(), location);
      if (body == null) {
        break;
      }
      syncedOffset = SegmentFormat.readSyncedOffset(data, offset);
      offset = body.getOffset() + body.getRemaining();
      endOffset = offset;
      LogRecords.replayRecord(body, location, groups, suspendedGroups);
    }
    if (lowerBound != null && segment == SegmentFormat.getSegment(lowerBound.location())) {
      lowerBoundMissed =
          lowerBound.runId() != header.runId()
              || offset < SegmentFormat.getOffset(lowerBound.location());
    } else if (lowerBound != null
        && segmentSizes.firstKey() > SegmentFormat.getSegment(lowerBound.location())) {
      lowerBoundMissed = false;
    }
    if (mark != null
        && mark.runId() == header.runId()
        && SegmentFormat.getSegment(mark.location()) == segment) {
      syncedOffset = SegmentFormat.getOffset(mark.location());
      markReached = offset >= syncedOffset;
    } else if (markReached && syncedOffset > 0) {
      // A sync that did not move the mark ran on another host, which may hold a copy and a mark.
      markReached = false;
      mark = null;
    }
    // A segment gets its name only after its checkpoint and its initial size are synced.
    tailDamaged =
        last
            && !markReached
            && (offset == SegmentFormat.SEGMENT_HEADER_BYTES
                || data.length < header.initialFileSize()
                || SegmentFormat.isProvenSynced(data, segment, header.runId(), offset));
    if (tailDamaged) {
      LOGGER.error(
          "Log segment {} is corrupt or truncated at offset={}",
          SegmentFormat.toFileName(segment),
          offset);
    }
  }

  private void judgeIntegrity() {
    if (markReached || segmentSizes.isEmpty()) {
      return;
    }
    boolean unproven = mark == null && !lowerBoundMissed;
    LOGGER.warn(
        "The log {}; its replicas count toward no quorum until they have caught up",
        unproven ? "has no high-water mark, as after a reboot" : "ends before its high-water mark");
    for (EntryIndex group : groups.values()) {
      GroupMetadata metadata = group.getMetadata();
      if (tailDamaged) {
        metadata.integrity = Integrity.DAMAGED;
      } else if (!metadata.integrity.hasLostRecords()) {
        metadata.integrity = unproven ? Integrity.UNPROVEN : Integrity.REPLACED;
      }
    }
  }

  /** Returns the integrity of a group of which the log has no record. */
  Integrity getIntegrityOfAbsentGroups() {
    return tailDamaged && !markReached ? Integrity.DAMAGED : Integrity.RECREATED;
  }
}
