package io.headwater.partition;

import io.headwater.raft.LogPosition;
import io.headwater.raft.StateMachine;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionStore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Streams a store to another replica, and reports damage that it finds on the way. */
record StoreSnapshotReader(
    LogPosition position, PartitionStore.Exporter exporter, Consumer<String> damageListener)
    implements StateMachine.SnapshotReader {
  @Override
  public LogPosition getPosition() {
    return position;
  }

  @Override
  public byte @Nullable [] readChunk() {
    try {
      return exporter.readChunk();
    } catch (DamagedDataException damage) {
      damageListener.accept(String.valueOf(damage.getMessage()));
      throw damage;
    }
  }

  @Override
  public void close() {
    exporter.close();
  }
}
