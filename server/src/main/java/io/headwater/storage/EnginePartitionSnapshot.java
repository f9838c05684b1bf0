package io.headwater.storage;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import java.util.function.Consumer;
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
    KeyChangeLog.Entry entry = snapshot.view.findBufferedEntry(key);
    KeyMetadata metadata = entry == null ? null : entry.readMetadata();
    KeyState cachedState = metadata == null ? null : keyRows.findCachedState(key, metadata);
    return cachedState != null ? cachedState : keyRows.readState(snapshot.view, key);
  }

  @Override
  public @Nullable KeyMetadata getMetadata(Key key) {
    return snapshot.view.getMetadata(key);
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
