package io.headwater.partition;

import io.headwater.hashtree.TreeSummary;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.log.StoreHeader;
import io.headwater.storage.Exporter;
import java.util.concurrent.CompletableFuture;

/** A started copy of a leader or a follower, and its state. The caller closes {@code exporter}. */
public record ReplicaExport(
    PartitionState state, byte[] replicationState, TreeSummary tree, Exporter exporter) {
  /**
   * Starts a copy that has every entry committed before this call. The result fails with {@link
   * IllegalStateException} if {@code replica} is not current. Thread-safe.
   */
  public static CompletableFuture<ReplicaExport> openExport(Replica replica) {
    var current = new CompletableFuture<Boolean>();
    replica
        .getReadBarrier()
        .awaitCurrentState(
            () -> current.complete(true), () -> current.completeExceptionally(createStaleError()));
    return current.thenComposeAsync(_ -> exportAppliedState(replica), replica.getScheduler());
  }

  private static CompletableFuture<ReplicaExport> exportAppliedState(Replica replica) {
    if (!replica.isValid()) {
      throw createStaleError();
    }
    long minIndex = StoreHeader.loadHeader(replica.getStore()).applied().index();
    return StoreSnapshotReader.openReader(replica.getStore(), replica::reportDamage)
        .thenApply(
            reader -> {
              StoreHeader header = StoreHeader.decodeHeader(reader.export().header());
              if (header.applied().index() < minIndex) {
                reader.close(); // A snapshot has replaced the store meanwhile.
                throw createStaleError();
              }
              return new ReplicaExport(
                  header.state(), header.replicationState(), reader.export().tree(), reader);
            });
  }

  private static IllegalStateException createStaleError() {
    return new IllegalStateException("its replica has no leader or has not caught up with it");
  }
}
