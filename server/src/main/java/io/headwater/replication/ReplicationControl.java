package io.headwater.replication;

import io.headwater.record.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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

  /** Unresolved writes, and the cursor that continues after them. Only the last page is empty. */
  record WritePage(List<UnresolvedWrite> writes, byte[] cursor) {}

  /**
   * What happened to a site's lost writes, in keys.
   *
   * @param conflictCount kept because a key of their group may have changed since
   * @param refusedCount kept because their group exceeds the limits of one write, or may be
   *     incomplete
   * @param unselectedCount kept because they were not selected
   */
  record ApplyResult(
      long appliedCount, long conflictCount, long refusedCount, long unselectedCount) {
    public ApplyResult addResult(ApplyResult other) {
      return new ApplyResult(
          appliedCount + other.appliedCount,
          conflictCount + other.conflictCount,
          refusedCount + other.refusedCount,
          unselectedCount + other.unselectedCount);
    }
  }

  /** A key that a promoted site took from another sink, and the position of the adopted change. */
  record AdoptedKey(byte[] key, Version origin) {}

  CompletableFuture<ReplicationStatus> getStatus();

  CompletableFuture<TakeoverStatus> getTakeoverStatus();

  /**
   * Makes a partition that lacks its data serve what it holds. One that never had its data becomes
   * the source of {@code epoch}, unless that is {@code Epochs.NONE}.
   */
  CompletableFuture<Boolean> createPartition(long epoch);

  /**
   * Makes a partition without an epoch name this site as its source, which proves that it is new.
   */
  CompletableFuture<Boolean> prepareCreation();

  /**
   * Returns the page after {@code cursor}, which is empty at first. A group's keys are consecutive.
   */
  CompletableFuture<WritePage> listUnresolvedWrites(
      UnresolvedWrite.Kind kind, WriteSelection selection, byte[] cursor);

  /**
   * At a former source, repeats each selected group of lost writes at the current source as one new
   * write, and forgets those that were applied. A group with a key that has changed since is
   * applied only if {@code overwrite} is set.
   */
  CompletableFuture<ApplyResult> applyLostWrites(WriteSelection selection, boolean overwrite);

  /** Forgets the selected lost writes and conflicts, and returns their numbers. */
  CompletableFuture<UnresolvedWrite.Counts> discardUnresolvedWrites(WriteSelection selection);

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
