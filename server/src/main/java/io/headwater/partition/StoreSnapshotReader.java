package io.headwater.partition;

import io.headwater.partition.log.StoreHeader;
import io.headwater.raft.LogPosition;
import io.headwater.raft.StateMachine;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Export;
import io.headwater.storage.Exporter;
import io.headwater.storage.PartitionStore;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Streams a store to another replica or a backup, and reports damage that it finds on the way. */
record StoreSnapshotReader(Export export, Consumer<String> damageListener)
    implements StateMachine.SnapshotReader, Exporter {
  static CompletableFuture<StoreSnapshotReader> openReader(
      PartitionStore store, Consumer<String> damageListener) {
    return store
        .openExport()
        .whenComplete(
            (_, failure) -> {
              if (failure != null && failure.getCause() instanceof DamagedDataException damage) {
                damageListener.accept(String.valueOf(damage.getMessage()));
              }
            })
        .thenApply(export -> new StoreSnapshotReader(export, damageListener));
  }

  @Override
  public void resumeFrom(byte[] resumeToken) {
    export.exporter().resumeFrom(resumeToken);
  }

  @Override
  public void preferDifferences() {
    export.exporter().preferDifferences();
  }

  @Override
  public LogPosition getPosition() {
    return StoreHeader.decodeHeader(export.header()).applied();
  }

  @Override
  public long getByteCount() {
    return export.fileBytes();
  }

  @Override
  public boolean isCopyingFiles() {
    return export.exporter().isCopyingFiles();
  }

  @Override
  public boolean isNextChunkLarge() {
    return export.exporter().isNextChunkLarge();
  }

  @Override
  public byte @Nullable [] readChunk() {
    try {
      return export.exporter().readChunk();
    } catch (DamagedDataException damage) {
      damageListener.accept(String.valueOf(damage.getMessage()));
      throw damage;
    }
  }

  @Override
  public void close() {
    export.exporter().close();
  }
}
