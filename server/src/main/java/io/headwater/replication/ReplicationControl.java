package io.headwater.replication;

import io.headwater.replication.backup.BackupSnapshot;
import io.headwater.replication.backup.RestoreStep;
import io.headwater.replication.fullsync.FullsyncResult;
import io.headwater.replication.fullsync.VerifyResult;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.lostwrites.DiscardResult;
import io.headwater.replication.lostwrites.OverwritePreview;
import io.headwater.replication.lostwrites.RepeatedWrites;
import io.headwater.replication.protocol.SinkMessage.OverwriteLimit;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.TakeoverStatus;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import io.headwater.replication.takeover.DonorSelection;
import io.headwater.replication.takeover.ForkProgress;
import io.headwater.replication.takeover.PartitionAnswer;
import io.headwater.replication.takeover.PromotionRequest;
import java.util.List;
import java.util.Map;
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

  /** Unresolved writes, and the cursor that continues after them. Only the last page is empty. */
  record WritePage(List<UnresolvedWrite> writes, byte[] cursor) {}

  CompletableFuture<ReplicationStatus> getStatus();

  CompletableFuture<TakeoverStatus> getTakeoverStatus();

  /** Returns what the partition would answer to a promise now, and changes nothing. */
  CompletableFuture<PartitionAnswer> probePartition();

  /**
   * Waits for a directive with at least {@code epoch}, and answers once the partition has durably
   * promised that. Unless it is a source that raises its epoch, its positions then stay until the
   * candidate has forked.
   */
  CompletableFuture<PartitionAnswer> promiseEpoch(long epoch);

  /**
   * At the candidate, starts or continues the catch-up from the most advanced of {@code answers},
   * after which the partition forks. Repeat it until it has, because a new leader does not know the
   * answers. Fails with the message of a {@link DonorSelection.Refusal}.
   *
   * @param answers by site, the results of {@link #promiseEpoch} for this partition
   */
  CompletableFuture<ForkProgress> forkEpoch(
      PromotionRequest request, Map<String, PartitionAnswer> answers);

  /**
   * Makes a learner that is exact in {@code epoch} a voter, and returns whether the partition is a
   * voter.
   */
  CompletableFuture<Boolean> admitLearner(long epoch);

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
   * Repeats each selected group of lost writes at the current source as one new write, and forgets
   * those that were applied. A group with a key that has changed since is applied only if {@code
   * overwrite} is set. The result includes what earlier leaders have done for {@code commandId}.
   *
   * @param overwriteLimit the result of {@link #readOverwriteLimit} at the start of the command, or
   *     null for the current one
   */
  CompletableFuture<ApplyResult> applyLostWrites(
      long commandId,
      WriteSelection selection,
      boolean overwrite,
      @Nullable OverwriteLimit overwriteLimit);

  /** Runs a command that starts with this call. */
  default CompletableFuture<ApplyResult> applyLostWrites(
      long commandId, WriteSelection selection, boolean overwrite) {
    return applyLostWrites(commandId, selection, overwrite, /* overwriteLimit= */ null);
  }

  /** Returns a limit that precedes every write which the source acknowledges after the result. */
  CompletableFuture<OverwriteLimit> readOverwriteLimit();

  /**
   * Fails during a rejoin, an apply or a discard, which make the partition refuse both commands.
   */
  CompletableFuture<Boolean> checkLostWriteChange(WriteSelection selection);

  /** Returns {@code Incidents#findLastEpoch}, once the partition has listed all lost writes. */
  CompletableFuture<Long> findLastIncidentEpoch();

  /** Returns what {@link #applyLostWrites} would replace with {@code overwrite}. */
  CompletableFuture<OverwritePreview> previewOverwrite(WriteSelection selection);

  /** See {@link RepeatedWrites#readPage}. */
  CompletableFuture<RepeatedWrites.Page> readRepeatedWrites(byte[] lastHash);

  /** Commits {@link RepeatedWrites#addPage}. */
  CompletableFuture<Boolean> addRepeatedWrites(RepeatedWrites.Page page);

  /** Forgets the selected lost writes and conflicts, and releases their keys from quarantine. */
  CompletableFuture<DiscardResult> discardUnresolvedWrites(
      long commandId, WriteSelection selection);

  /** Compares the hash trees after this call, repairs all differences, and completes then. */
  CompletableFuture<FullsyncResult> runFullsync(String sink);

  /** Runs {@code step}, and returns whether this partition has finished that restore. */
  CompletableFuture<Boolean> runRestoreStep(RestoreStep step);

  CompletableFuture<KeyVersion> getKeyVersion(byte[] key);

  /** See {@link BackupSnapshot#openSnapshot}. A follower serves this request too. */
  CompletableFuture<BackupSnapshot> openBackupSnapshot();

  /** Compares {@code sink} with the source at one stream position. Repairs nothing. */
  CompletableFuture<VerifyResult> verifySink(String sink);

  /**
   * Commits to the partition's log that a drain began in the directive of {@code revision}. In this
   * epoch, no leader with an older directive accepts writes afterwards.
   */
  CompletableFuture<Boolean> recordDrain(long revision);
}
