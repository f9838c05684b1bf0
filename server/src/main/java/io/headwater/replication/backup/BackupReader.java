package io.headwater.replication.backup;

import io.headwater.hashtree.TreeSummary;
import io.headwater.partition.PartitionState;
import io.headwater.partition.Replica;
import io.headwater.partition.Role;
import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.replication.state.LeaderContext;
import io.headwater.replication.state.ReplicationState;
import io.headwater.replication.state.RequestRefusedException;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads one snapshot of a partition as {@link BackupChunks}, at the background rate. It outlives
 * the leadership that opened it. Use it from one thread at a time.
 */
public final class BackupReader implements AutoCloseable {
  /** An encoded chunk, and whether it is the snapshot's last. */
  public static final class Chunk {
    private final byte[] bytes;
    private final boolean last;

    private Chunk(byte[] bytes, boolean last) {
      this.bytes = bytes;
      this.last = last;
    }

    public byte[] getBytes() {
      return bytes;
    }

    public boolean isLast() {
      return last;
    }
  }

  private final Replica replica;
  private final PartitionSnapshot snapshot;
  private final BackupDescriptor descriptor;

  /** Completes after all reads, which run one after another. */
  private CompletableFuture<?> reads = CompletableFuture.completedFuture(null);

  private @Nullable Key lastKey;
  private long contentBytes;
  private RecordHash scannedHash = RecordHash.ZERO;

  private BackupReader(Replica replica, BackupDescriptor descriptor) {
    this.replica = replica;
    this.snapshot = replica.getStore().openSnapshot();
    this.descriptor = descriptor;
  }

  /** Completes {@code result} with a snapshot that has every write that this site has shown. */
  public static void openReader(LeaderContext context, CompletableFuture<BackupReader> result) {
    long startMillis = context.getClock().getWallTimeMillis();
    context
        .leader()
        .confirmLeadership(
            () -> {
              PartitionState applied = context.getAppliedState();
              ReplicationState state =
                  ReplicationState.decodeState(context.getReplica().getAppliedReplicationState());
              if (state.coverage.hasGap()
                  || !context.getReplica().isServing()
                  || state.epoch != state.history.getLastEpoch()) {
                result.completeExceptionally(
                    new RequestRefusedException(
                        "its data is incomplete until a fullsync has finished; wait, or back up another site"));
                return;
              }
              TreeSummary tree = context.getStore().summarizeLeaves(LeafRange.ALL);
              result.complete(
                  new BackupReader(
                      context.getReplica(),
                      new BackupDescriptor(
                          state.sourceSite,
                          state.history,
                          applied.position(),
                          Version.max(state.inheritedHorizon, applied.purgedThrough()),
                          tree.hash(),
                          tree.keyCount(),
                          applied.role() == Role.SOURCE
                              ? startMillis
                              : state.sink.completeThroughMillis)));
            });
  }

  public BackupDescriptor getDescriptor() {
    return descriptor;
  }

  /** Returns the next chunk. If it finds damage, the replica starts its repair. */
  public CompletableFuture<Chunk> readChunk() {
    CompletableFuture<Chunk> chunk = reads.thenCompose(_ -> submitRead());
    reads = chunk;
    return chunk;
  }

  /** Releases the snapshot once no read is running. */
  @Override
  public void close() {
    var _ = reads.whenComplete((_, _) -> snapshot.close());
  }

  private CompletableFuture<Chunk> submitRead() {
    var result = new CompletableFuture<Chunk>();
    replica
        .getContext()
        .backgroundExecutor()
        .submit(
            () -> {
              try {
                result.complete(scanChunk());
              } catch (DamagedDataException damage) {
                replica.reportDamage(String.valueOf(damage.getMessage()));
                result.completeExceptionally(damage);
              }
              return BackupChunks.TARGET_BYTES;
            });
    return result;
  }

  private Chunk scanChunk() {
    List<Key> keys = new ArrayList<>();
    Key previousKey = lastKey;
    contentBytes = 0;
    snapshot.scanMetadata(
        new LeafRange(previousKey == null ? 0 : previousKey.getLeaf(), Key.LEAF_COUNT),
        (key, metadata) -> {
          if (previousKey == null || key.compareTo(previousKey) > 0) {
            keys.add(key);
            contentBytes +=
                key.getBytes().length + metadata.recordBytes() + BackupChunks.KEY_OVERHEAD_BYTES;
          }
          return contentBytes < BackupChunks.TARGET_BYTES;
        });
    SortedMap<Key, KeyState> states = new TreeMap<>();
    for (Key key : keys) {
      KeyState state = snapshot.getState(key);
      if (state == null) {
        throw new DamagedDataException("key=" + key + " is found by a scan but not by a lookup");
      }
      states.put(key, state);
      scannedHash = scannedHash.add(state.metadata().hash());
      lastKey = key;
    }
    boolean last = contentBytes < BackupChunks.TARGET_BYTES;
    if (last && !scannedHash.equals(descriptor.rootHash())) {
      throw new DamagedDataException("the stored records do not match the hash tree");
    }
    return new Chunk(BackupChunks.encodeChunk(states), last);
  }
}
