package io.headwater.wal;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import java.util.Collection;
import java.util.Map;
import java.util.SortedMap;

/**
 * Encodes and replays the bodies of frames. Each starts with a type byte:
 *
 * <pre>
 * 1 entry:      group | entry      appends, and replaces the entries from that index on
 * 2 copy:       group | entry      moves an existing entry out of an old segment
 * 3 metadata:   group | metadata   a vote, truncation, compaction or snapshot position
 * 4 removal:    group
 * 5 checkpoint: count | (group | metadata)...
 * </pre>
 */
final class LogRecords {
  private static final int ENTRY = 1;
  private static final int COPY = 2;
  private static final int METADATA = 3;
  private static final int REMOVAL = 4;
  private static final int CHECKPOINT = 5;

  private LogRecords() {}

  /** Returns the part of an entry record that precedes the payload. */
  static byte[] encodeEntryPrefix(int groupId, LogEntry entry, boolean copy) {
    var writer = new ByteWriter(32).writeByte(copy ? COPY : ENTRY).writeVarint(groupId);
    entry.writeHeaderTo(writer);
    return writer.toByteArray();
  }

  /** Returns the entry of an entry or copy record. */
  static LogEntry decodeEntry(ByteReader body) {
    body.readByte();
    body.readVarint();
    return LogEntry.readFrom(body);
  }

  static byte[] encodeMetadata(int groupId, GroupMetadata metadata) {
    var writer = new ByteWriter().writeByte(METADATA).writeVarint(groupId);
    metadata.writeTo(writer);
    return writer.toByteArray();
  }

  static byte[] encodeRemoval(int groupId) {
    return new ByteWriter().writeByte(REMOVAL).writeVarint(groupId).toByteArray();
  }

  static byte[] encodeCheckpoint(Collection<GroupLog> groups) {
    var writer = new ByteWriter().writeByte(CHECKPOINT).writeVarint(groups.size());
    for (GroupLog group : groups) {
      writer.writeVarint(group.getGroupId());
      group.getEntryIndex().getMetadata().writeTo(writer);
    }
    return writer.toByteArray();
  }

  /**
   * Applies the record in {@code body}, whose frame is at {@code location}, to {@code groups}.
   *
   * @param suspendedGroups the logs that a checkpoint has emptied or omitted, which a later one may
   *     list again; see {@link SuspendedSegments}
   */
  static void replayRecord(
      ByteReader body,
      long location,
      SortedMap<Integer, EntryIndex> groups,
      Map<Integer, EntryIndex> suspendedGroups) {
    int frameSize = SegmentFormat.FRAME_HEADER_BYTES + body.getRemaining();
    int type = body.readByte();
    switch (type) {
      case ENTRY ->
          readGroup(body, groups).appendEntry(LogEntry.readFrom(body), location, frameSize);
      case COPY -> {
        EntryIndex group = readGroup(body, groups);
        LogEntry entry = LogEntry.readFrom(body);
        if (group.containsEntry(entry.term(), entry.index())) {
          group.setLocation(entry.index(), location, frameSize);
        }
      }
      case METADATA -> readGroup(body, groups).restoreMetadata(GroupMetadata.readFrom(body));
      case REMOVAL -> groups.remove(body.readVarintAsInt());
      case CHECKPOINT -> replayCheckpoint(body, groups, suspendedGroups);
      default -> throw new MalformedDataException("log record has unknown type=" + type);
    }
  }

  private static void replayCheckpoint(
      ByteReader body,
      SortedMap<Integer, EntryIndex> groups,
      Map<Integer, EntryIndex> suspendedGroups) {
    groups.values().removeIf(group -> group.getMetadata().getLastIndex() == 0);
    suspendedGroups.putAll(groups);
    groups.clear();
    for (int remaining = body.readVarintAsInt(); remaining > 0; remaining--) {
      int groupId = body.readVarintAsInt();
      GroupMetadata metadata = GroupMetadata.readFrom(body);
      EntryIndex group = metadata.getLastIndex() == 0 ? null : suspendedGroups.remove(groupId);
      if (group == null || group.getMetadata().incarnation != metadata.incarnation) {
        group = new EntryIndex();
      }
      group.restoreMetadata(metadata);
      groups.put(groupId, group);
    }
  }

  private static EntryIndex readGroup(ByteReader body, SortedMap<Integer, EntryIndex> groups) {
    return groups.computeIfAbsent(body.readVarintAsInt(), _ -> new EntryIndex());
  }
}
