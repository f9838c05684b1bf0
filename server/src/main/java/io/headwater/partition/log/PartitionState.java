package io.headwater.partition.log;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.LeafRange;
import io.headwater.record.SlotGroups;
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
 * @param mergedWriteCount since this site became the source, the writes that share their change
 *     with a later write of the same key. It is 0 in other roles, and below {@code cluster_version}
 *     2.
 */
public record PartitionState(
    PartitionRole role,
    Version position,
    QueueCursor queueStart,
    long queueEndOffset,
    Version confirmedPosition,
    Version purgedThrough,
    UndoState undo,
    DivergenceState divergence,
    long mergedWriteCount) {
  /** The flags share a byte with the ordinal of the role. Each announces a trailing component. */
  private static final int ROLE_MASK = 0x0f;

  private static final int MERGED_WRITES_FLAG = 0x10;
  private static final int DIVERGENCE_FLAG = 0x20;
  private static final int UNDO_FLAG = 0x40;

  /** Only releases 0.2.0 and 0.3.0 write it. See {@link UndoState#convertPublication}. */
  private static final int PUBLISHING_FLAG = 0x80;

  private static final List<PartitionRole> ROLES = List.of(PartitionRole.values());

  static final PartitionState EMPTY =
      new PartitionState(
          PartitionRole.SINK,
          Version.ZERO,
          new QueueCursor(Version.ZERO, 0),
          0,
          Version.ZERO,
          Version.ZERO,
          UndoState.EMPTY,
          DivergenceState.EMPTY,
          0);

  static PartitionState readFrom(ByteReader reader) {
    int flags = reader.readByte();
    if ((flags & ROLE_MASK) >= ROLES.size()) {
      throw new MalformedDataException("partition state has unknown flags=" + flags);
    }
    Version position = Version.readFrom(reader);
    long epoch = position.epoch();
    return new PartitionState(
        ROLES.get(flags & ROLE_MASK),
        position,
        new QueueCursor(Version.readRelative(reader, epoch), reader.readVarint()),
        reader.readVarint(),
        Version.readRelative(reader, epoch),
        Version.readRelative(reader, epoch),
        readUndoState(reader, flags),
        (flags & DIVERGENCE_FLAG) != 0 ? DivergenceState.readFrom(reader) : DivergenceState.EMPTY,
        (flags & MERGED_WRITES_FLAG) != 0 ? reader.readVarint() : 0);
  }

  private static UndoState readUndoState(ByteReader reader, int flags) {
    if ((flags & PUBLISHING_FLAG) != 0) {
      return UndoState.convertPublication(LeafRange.readFrom(reader));
    }
    return (flags & UNDO_FLAG) != 0 ? UndoState.readFrom(reader) : UndoState.EMPTY;
  }

  void writeTo(ByteWriter writer) {
    boolean hasUndo = undo.groups() != SlotGroups.NONE;
    boolean hasDivergence =
        (divergence.groups() | divergence.getQuarantineGroups()) != SlotGroups.NONE;
    writer.writeByte(
        ROLES.indexOf(role)
            | (hasUndo ? UNDO_FLAG : 0)
            | (hasDivergence ? DIVERGENCE_FLAG : 0)
            | (mergedWriteCount != 0 ? MERGED_WRITES_FLAG : 0));
    position.writeTo(writer);
    queueStart.position().writeRelative(writer, position.epoch());
    writer.writeVarint(queueStart.byteOffset()).writeVarint(queueEndOffset);
    confirmedPosition.writeRelative(writer, position.epoch());
    purgedThrough.writeRelative(writer, position.epoch());
    if (hasUndo) {
      undo.writeTo(writer);
    }
    if (hasDivergence) {
      divergence.writeTo(writer);
    }
    if (mergedWriteCount != 0) {
      writer.writeVarint(mergedWriteCount);
    }
  }

  public QueueCursor getQueueEnd() {
    return new QueueCursor(position, queueEndOffset);
  }

  public long getQueueBytes() {
    return queueEndOffset - queueStart.byteOffset();
  }

  /** Returns the {@link SlotGroups} whose records may differ from the {@code PublishedView}. */
  public long getUnpublishedGroups() {
    return undo.groups();
  }

  /** Returns the number of stored records minus the number that reads see. */
  public long getUnpublishedKeyCount() {
    return undo.addedKeyCounts().computeSum();
  }

  public boolean isRollingBack() {
    return undo.rollbackGroups() != SlotGroups.NONE;
  }

  /** Returns whether the {@code RepairFinisher} has neither a rollback nor a listing to do. */
  public boolean isSettled() {
    return (undo.rollbackGroups() | divergence.listingGroups()) == SlotGroups.NONE;
  }

  /** Returns the number of quarantined keys, which is complete if {@link #isSettled}. */
  public long getQuarantinedKeyCount() {
    return divergence.quarantinedKeyCounts().computeSum();
  }

  /** Returns false if {@code key}, whose record or tombstone has {@code stored}, is published. */
  public boolean mayHaveUndoRow(Key key, @Nullable KeyMetadata stored) {
    return SlotGroups.containsKey(undo.groups(), key)
        && !undo.firstVersion().isAfter(stored == null ? purgedThrough : stored.version());
  }

  /** Returns this state in {@code newRole} at {@code newPosition}, with an empty queue. */
  public PartitionState withRole(PartitionRole newRole, Version newPosition) {
    return withQueue(newRole, newPosition, new QueueCursor(newPosition, queueEndOffset));
  }

  /** Returns the state of a former source. It keeps its queue, which delimits its transactions. */
  public PartitionState beginRejoining() {
    return withQueue(PartitionRole.REJOINING, position, queueStart);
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
        undo,
        divergence,
        mergedWriteCount);
  }

  public PartitionState withQueueEnd(Version newPosition, long newQueueEndOffset) {
    return new PartitionState(
        role,
        newPosition,
        queueStart,
        newQueueEndOffset,
        confirmedPosition,
        purgedThrough,
        undo,
        divergence,
        mergedWriteCount);
  }

  public PartitionState withPurgedThrough(Version version) {
    return new PartitionState(
        role,
        position,
        queueStart,
        queueEndOffset,
        confirmedPosition,
        Version.max(purgedThrough, version),
        undo,
        divergence,
        mergedWriteCount);
  }

  public PartitionState withUndo(UndoState newUndo) {
    return new PartitionState(
        role,
        position,
        queueStart,
        queueEndOffset,
        confirmedPosition,
        purgedThrough,
        newUndo,
        divergence,
        mergedWriteCount);
  }

  public PartitionState withDivergence(DivergenceState newDivergence) {
    return new PartitionState(
        role,
        position,
        queueStart,
        queueEndOffset,
        confirmedPosition,
        purgedThrough,
        undo,
        newDivergence,
        mergedWriteCount);
  }

  public PartitionState addMergedWrites(int count) {
    return new PartitionState(
        role,
        position,
        queueStart,
        queueEndOffset,
        confirmedPosition,
        purgedThrough,
        undo,
        divergence,
        mergedWriteCount + count);
  }

  private PartitionState withQueue(
      PartitionRole newRole, Version newPosition, QueueCursor newQueueStart) {
    return new PartitionState(
        newRole,
        newPosition,
        newQueueStart,
        queueEndOffset,
        confirmedPosition,
        purgedThrough,
        undo,
        divergence,
        newRole == PartitionRole.SOURCE ? mergedWriteCount : 0);
  }
}
