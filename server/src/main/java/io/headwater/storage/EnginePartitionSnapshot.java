package io.headwater.storage;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A partition as of one batch. */
final class EnginePartitionSnapshot extends AbstractPartitionView implements PartitionSnapshot {
  private final WriteBuffer.Snapshot snapshot;
  private final KeyRows keyRows;
  private final CheckpointScheduler scheduler;

  EnginePartitionSnapshot(
      WriteBuffer.Snapshot snapshot, KeyRows keyRows, CheckpointScheduler scheduler) {
    super(snapshot.view);
    this.snapshot = snapshot;
    this.keyRows = keyRows;
    this.scheduler = scheduler;
  }

  @Override
  public @Nullable KeyState getState(Key key) {
    KeyState cachedState = keyRows.findCachedState(key);
    return cachedState != null && keyRows.isUnchangedSince(snapshot, key)
        ? cachedState
        : readState(key, cachedState);
  }

  /** Unlike {@link #getState}, which repairs use, this adds the record to the cache. */
  @Override
  public byte @Nullable [] getRecord(Key key) {
    if (keyRows.isUnchangedSince(snapshot, key)) {
      byte[] record = keyRows.getRecord(key);
      if (keyRows.isUnchangedSince(snapshot, key)) {
        return record;
      }
    }
    KeyState state = getState(key);
    return state == null ? null : state.record();
  }

  private @Nullable KeyState readState(Key key, @Nullable KeyState cachedState) {
    KeyChangeLog.Entry entry = cachedState == null ? null : snapshot.view.findBufferedEntry(key);
    return cachedState != null
            && entry != null
            && cachedState.metadata().equals(entry.readMetadata())
        ? cachedState
        : keyRows.readState(snapshot.view, key);
  }

  @Override
  public @Nullable KeyMetadata getMetadata(Key key) {
    return snapshot.view.getMetadata(key);
  }

  @Override
  public <T> List<@Nullable T> mapMetadataRows(List<Key> keys, Function<MetadataRow, T> mapper) {
    return this.<T>readKeys(
        keys,
        _ -> null,
        key -> {
          byte[] rowKey = RowKeys.encodeKey(key);
          byte[] value = view.getValue(Family.METADATA, rowKey);
          return value == null ? null : mapper.apply(MetadataRow.decodeRow(rowKey, value));
        });
  }

  @Override
  public List<byte @Nullable []> getBaseRecords(List<Key> keys) {
    return this.<byte[]>readKeys(
        keys, _ -> null, key -> view.getValue(Family.RECORDS, RowKeys.encodeKey(key)));
  }

  @Override
  public boolean scanChangedKeys(int slotGroup, Version start, Version end, Consumer<Key> visitor) {
    return new RecentChangeRows(snapshot.view).scanKeys(slotGroup, start, end, visitor);
  }

  /** The cursor reads the engine only, never the record cache. */
  StateCursor openStateCursor(LeafRange range) {
    return new StateCursor(
        snapshot.view, RowKeys.getLeafStart(range.start()), RowKeys.getLeafStart(range.end()));
  }

  /** Opens the rows of {@code family} from {@code startKey} to {@code endKey}, exclusive. */
  EngineView.Cursor openRowCursor(Family family, byte[] startKey, byte[] endKey) {
    return snapshot.view.openCursor(family, startKey, endKey);
  }

  @Override
  public byte @Nullable [] readHeader() {
    return snapshot.header;
  }

  @Override
  public boolean exceedsHeapShare() {
    return snapshot.getHeapBytes() > scheduler.getSnapshotBufferBytes();
  }

  @Override
  public PartitionSnapshot openCheckpointSnapshot() {
    return new EnginePartitionSnapshot(snapshot.openCheckpointSnapshot(), keyRows, scheduler);
  }

  @Override
  QueueRange getQueueRange() {
    return snapshot.queueRange;
  }

  @Override
  @Nullable Row findFirstRow(Section section, byte[] endKey, byte[] searchEndKey) {
    return new IndexHead(snapshot.view, section.getStartKey()).findFirstRow(endKey, endKey);
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
