package io.headwater.partition;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The small part of a partition's state that every log entry carries in full.
 *
 * @param position at the source, the last change; at a sink, how far the stream is applied
 * @param queueStart where the real-time queue begins; it ends at {@code position}
 * @param confirmedPosition at the source, the position through which every sink is complete
 * @param purgedThrough the highest version of a tombstone that this site has removed
 * @param publishingGroups at a sink, the leaves whose {@link StagedChange}s are visible to reads
 *     although they are still being moved to the records
 */
public record PartitionState(
    Role role,
    Version position,
    QueueCursor queueStart,
    long queueEndOffset,
    Version confirmedPosition,
    Version purgedThrough,
    long publishingGroups) {
  /** Shares a byte with the ordinal of the role. */
  private static final int PUBLISHING_FLAG = 0x80;

  private static final List<Role> ROLES = List.of(Role.values());

  static final PartitionState EMPTY =
      new PartitionState(
          Role.SINK,
          Version.ZERO,
          new QueueCursor(Version.ZERO, 0),
          0,
          Version.ZERO,
          Version.ZERO,
          0);

  static PartitionState readFrom(ByteReader reader) {
    int flags = reader.readByte();
    if ((flags & ~PUBLISHING_FLAG) >= ROLES.size()) {
      throw new MalformedDataException("partition state has unknown flags=" + flags);
    }
    Role role = ROLES.get(flags & ~PUBLISHING_FLAG);
    Version position = Version.readFrom(reader);
    long epoch = position.epoch();
    return new PartitionState(
        role,
        position,
        new QueueCursor(Version.readRelative(reader, epoch), reader.readVarint()),
        reader.readVarint(),
        Version.readRelative(reader, epoch),
        Version.readRelative(reader, epoch),
        (flags & PUBLISHING_FLAG) != 0 ? reader.readLong() : 0);
  }

  void writeTo(ByteWriter writer) {
    position.writeTo(
        writer.writeByte(ROLES.indexOf(role) | (publishingGroups != 0 ? PUBLISHING_FLAG : 0)));
    queueStart.position().writeRelative(writer, position.epoch());
    writer.writeVarint(queueStart.byteOffset()).writeVarint(queueEndOffset);
    confirmedPosition.writeRelative(writer, position.epoch());
    purgedThrough.writeRelative(writer, position.epoch());
    if (publishingGroups != 0) {
      writer.writeLong(publishingGroups);
    }
  }

  public QueueCursor getQueueEnd() {
    return new QueueCursor(position, queueEndOffset);
  }

  public long getQueueBytes() {
    return queueEndOffset - queueStart.byteOffset();
  }

  /** Returns this state in {@code newRole} at {@code newPosition}, with an empty queue. */
  public PartitionState withRole(Role newRole, Version newPosition) {
    return new PartitionState(
        newRole,
        newPosition,
        new QueueCursor(newPosition, queueEndOffset),
        queueEndOffset,
        confirmedPosition,
        purgedThrough,
        publishingGroups);
  }

  /** Returns the state of a former source. It keeps its queue, which delimits its transactions. */
  public PartitionState beginRejoining() {
    return new PartitionState(
        Role.REJOINING,
        position,
        queueStart,
        queueEndOffset,
        confirmedPosition,
        purgedThrough,
        publishingGroups);
  }

  public PartitionState withPosition(Version newPosition) {
    return withQueueEnd(newPosition, queueEndOffset);
  }

  public PartitionState withRetention(QueueCursor newQueueStart, Version newConfirmedPosition) {
    return new PartitionState(
        role,
        position,
        newQueueStart,
        queueEndOffset,
        newConfirmedPosition,
        purgedThrough,
        publishingGroups);
  }

  public PartitionState withPublishingGroups(long groups) {
    return new PartitionState(
        role, position, queueStart, queueEndOffset, confirmedPosition, purgedThrough, groups);
  }

  /**
   * Returns whether a read of {@code keys}, or a scan if there are none, must see staged changes.
   */
  boolean isPublishing(List<Key> keys) {
    return publishingGroups != 0
        && (keys.isEmpty()
            || keys.stream().anyMatch(key -> (publishingGroups >>> key.getSlotGroup() & 1) != 0));
  }

  PartitionState withQueueEnd(Version newPosition, long newQueueEndOffset) {
    return new PartitionState(
        role,
        newPosition,
        queueStart,
        newQueueEndOffset,
        confirmedPosition,
        purgedThrough,
        publishingGroups);
  }

  PartitionState withPurgedThrough(Version version) {
    return new PartitionState(
        role,
        position,
        queueStart,
        queueEndOffset,
        confirmedPosition,
        Version.max(purgedThrough, version),
        publishingGroups);
  }
}
