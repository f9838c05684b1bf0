package io.headwater.partition;

import io.headwater.raft.LogPosition;
import io.headwater.raft.StateMachine;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Exporter;
import io.headwater.storage.PartitionStore;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Streams a store to another replica, and reports damage that it finds on the way. */
record StoreSnapshotReader(LogPosition position, Exporter exporter, Consumer<String> damageListener)
    implements StateMachine.SnapshotReader {
  static CompletableFuture<StateMachine.SnapshotReader> openReader(
      PartitionStore store, Consumer<String> damageListener) {
    return store
        .openExport()
        .whenComplete(
            (_, failure) -> {
              if (failure != null && failure.getCause() instanceof DamagedDataException damage) {
                damageListener.accept(String.valueOf(damage.getMessage()));
              }
            })
        .thenApply(
            export ->
                new StoreSnapshotReader(
                    StoreHeader.decodeHeader(export.header()).applied(),
                    export.exporter(),
                    damageListener));
  }

  @Override
  public void resumeFrom(byte[] resumeToken) {
    exporter.resumeFrom(resumeToken);
  }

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
