package io.headwater.storage;

import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.storage.RowKeys.Section;
import org.jspecify.annotations.Nullable;

/** A partition as of an engine snapshot. Its reads bypass every cache above the engine. */
final class EnginePartitionSnapshot extends AbstractPartitionView implements PartitionSnapshot {
  private final Engine.Snapshot snapshot;
  private final QueueBounds.Range queueRange;

  EnginePartitionSnapshot(Engine.Snapshot snapshot, RowKeys rowKeys, QueueBounds.Range queueRange) {
    super(snapshot, rowKeys);
    this.snapshot = snapshot;
    this.queueRange = queueRange;
  }

  @Override
  public @Nullable KeyState getState(Key key) {
    return readState(snapshot, key);
  }

  StateCursor openStateCursor(LeafRange range) {
    return new StateCursor(
        snapshot, rowKeys.getLeafStart(range.start()), rowKeys.getLeafStart(range.end()));
  }

  @Override
  QueueBounds.Range getQueueRange() {
    return queueRange;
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
