package io.headwater.replication;

import io.headwater.record.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Operator requests to one partition. Methods are thread-safe. A future fails with {@link
 * NotLeaderException} unless this node leads the partition until the request ends, and with {@link
 * IllegalStateException} if the request cannot be served, for example because the sink is
 * disconnected.
 */
public interface ReplicationControl {
  /** The request must be repeated on the partition's leader. */
  final class NotLeaderException extends RuntimeException {
    public NotLeaderException(int partition) {
      super("this node does not lead partition=" + partition);
    }
  }

  /** What one fullsync sent; {@code bytesSent} is in compressed link bytes. */
  record FullsyncResult(long keysSent, long bytesSent) {}

  /**
   * One comparison of a partition with a sink.
   *
   * @param knownGap whether the sink was known to lack changes at the compared position. A
   *     divergence that a fullsync of the current session has found is not a known gap.
   */
  record VerifyResult(boolean equal, boolean knownGap) {}

  /**
   * The last write to a key that a former source acknowledged and did not replicate.
   *
   * @param record null for a delete
   * @param superseded whether the new source had already written the key when this site rejoined
   */
  record LostWrite(byte[] key, Version version, byte @Nullable [] record, boolean superseded) {}

  /**
   * How many lost writes were applied, and how many were kept because their key has changed since.
   */
  record ApplyResult(long appliedCount, long conflictCount) {}

  /** A key that a promoted site took from another sink, and the position of the adopted change. */
  record AdoptedKey(byte[] key, Version origin) {}

  CompletableFuture<ReplicationStatus> getStatus();

  /**
   * Returns up to {@code limit} lost writes, and about 1 MiB, with versions above {@code after}, in
   * version order.
   */
  CompletableFuture<List<LostWrite>> listLostWrites(Version after, int limit);

  /**
   * At a former source, repeats its lost writes at the current source as new writes, and forgets
   * those that were applied. A key that has changed since is overwritten only if {@code overwrite}
   * is set.
   */
  CompletableFuture<ApplyResult> applyLostWrites(boolean overwrite);

  /** Returns up to {@code limit} keys that this site adopted since its last promotion. */
  CompletableFuture<List<AdoptedKey>> listAdoptedKeys(int limit);

  /** Compares the hash trees after this call, repairs all differences, and completes then. */
  CompletableFuture<FullsyncResult> runFullsync(String sink);

  /** Opens a snapshot for a backup. The caller must close it. */
  CompletableFuture<BackupReader> openBackup();

  /** Runs {@code step}, and returns whether this partition has finished that restore. */
  CompletableFuture<Boolean> runRestoreStep(RestoreStep step);

  CompletableFuture<KeyVersion> getKeyVersion(byte[] key);

  /** Compares {@code sink} with the source at one stream position. Repairs nothing. */
  CompletableFuture<VerifyResult> verifySink(String sink);

  /**
   * Commits to the partition's log that a drain began in the directive of {@code revision}. In this
   * epoch, no leader with an older directive accepts writes afterwards.
   */
  CompletableFuture<Boolean> recordDrain(long revision);
}
