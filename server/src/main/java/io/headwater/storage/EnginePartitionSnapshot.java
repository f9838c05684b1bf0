package io.headwater.storage;

import io.headwater.binary.ByteReader;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.storage.RowKeys.Section;
import org.jspecify.annotations.Nullable;

/** A partition as of an engine snapshot. */
final class EnginePartitionSnapshot extends AbstractPartitionView implements PartitionSnapshot {
  private final Engine.Snapshot snapshot;
  private final KeyRows keyRows;

  EnginePartitionSnapshot(Engine.Snapshot snapshot, RowKeys rowKeys, KeyRows keyRows) {
    super(snapshot, rowKeys);
    this.snapshot = snapshot;
    this.keyRows = keyRows;
  }

  @Override
  public @Nullable KeyState getState(Key key) {
    return keyRows.readState(snapshot, key);
  }

  @Override
  public byte @Nullable [] getRecord(Key key) {
    KeyState state = getState(key);
    return state == null ? null : state.record();
  }

  @Override
  public @Nullable KeyMetadata getMetadata(Key key) {
    return keyRows.readMetadata(snapshot, key);
  }

  /** The cursor reads the engine only, never the record cache. */
  StateCursor openStateCursor(LeafRange range) {
    return new StateCursor(
        snapshot, rowKeys.getLeafStart(range.start()), rowKeys.getLeafStart(range.end()));
  }

  /** Starts after {@code lastKey}, or at the partition's first key if that is null. */
  StateCursor openStateCursorAfter(@Nullable Key lastKey) {
    byte[] startKey =
        lastKey == null
            ? rowKeys.getPartitionStart()
            : RowKeys.getSuccessor(rowKeys.encodeKey(lastKey));
    return new StateCursor(snapshot, startKey, rowKeys.getPartitionEnd());
  }

  @Override
  public byte @Nullable [] readHeader() {
    ByteReader reader = readStateRow(new QueueBounds(rowKeys));
    return reader == null ? null : reader.readNullable(ByteReader::readSizedBytes);
  }

  @Override
  QueueBounds.Range getQueueRange() {
    QueueBounds bounds = new QueueBounds(rowKeys);
    readStateRow(bounds);
    return bounds.getRange();
  }

  /** Reads the first field of the state row into {@code bounds}, and returns the other fields. */
  private @Nullable ByteReader readStateRow(QueueBounds bounds) {
    byte[] stateKey = rowKeys.getSectionStart(Section.STATE);
    byte[] stateRow = snapshot.getValue(Family.STATE, stateKey);
    if (stateRow == null) {
      return null;
    }
    ByteReader reader = RowChecksums.verifyChecksum(stateKey, stateRow);
    bounds.readFrom(reader);
    return reader;
  }

  @Override
  IndexHead.@Nullable Row findFirstRow(Section section, byte[] endKey, byte[] searchEndKey) {
    return new IndexHead(snapshot, rowKeys.getSectionStart(section)).findFirstRow(endKey, endKey);
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
