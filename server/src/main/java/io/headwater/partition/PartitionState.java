package io.headwater.partition;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;

/**
 * The small part of a partition's state that every log entry carries in full.
 *
 * @param position at the source, the last change; at a sink, how far the stream is applied
 * @param queueStart where the real-time queue begins; it ends at {@code position}
 * @param confirmedPosition at the source, the position through which every sink is complete
 * @param purgedThrough the highest version of a tombstone that this site has removed
 */
public record PartitionState(
    Role role,
    Version position,
    QueueCursor queueStart,
    long queueEndOffset,
    Version confirmedPosition,
    Version purgedThrough) {
  static final PartitionState EMPTY =
      new PartitionState(
          Role.SINK, Version.ZERO, new QueueCursor(Version.ZERO, 0), 0, Version.ZERO, Version.ZERO);

  static PartitionState readFrom(ByteReader reader) {
    Role role = reader.readEnum(Role.values());
    Version position = Version.readFrom(reader);
    long epoch = position.epoch();
    return new PartitionState(
        role,
        position,
        new QueueCursor(Version.readRelative(reader, epoch), reader.readVarint()),
        reader.readVarint(),
        Version.readRelative(reader, epoch),
        Version.readRelative(reader, epoch));
  }

  void writeTo(ByteWriter writer) {
    position.writeTo(writer.writeEnum(role));
    queueStart.position().writeRelative(writer, position.epoch());
    writer.writeVarint(queueStart.byteOffset()).writeVarint(queueEndOffset);
    confirmedPosition.writeRelative(writer, position.epoch());
    purgedThrough.writeRelative(writer, position.epoch());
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
        purgedThrough);
  }

  public PartitionState withPosition(Version newPosition) {
    return withQueueEnd(newPosition, queueEndOffset);
  }

  public PartitionState withRetention(QueueCursor newQueueStart, Version newConfirmedPosition) {
    return new PartitionState(
        role, position, newQueueStart, queueEndOffset, newConfirmedPosition, purgedThrough);
  }

  PartitionState withQueueEnd(Version newPosition, long newQueueEndOffset) {
    return new PartitionState(
        role, newPosition, queueStart, newQueueEndOffset, confirmedPosition, purgedThrough);
  }

  PartitionState withPurgedThrough(Version version) {
    return new PartitionState(
        role,
        position,
        queueStart,
        queueEndOffset,
        confirmedPosition,
        Version.max(purgedThrough, version));
  }
}
