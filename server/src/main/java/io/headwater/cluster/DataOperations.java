package io.headwater.cluster;

import static io.headwater.cluster.OperationException.Kind.INVALID_REQUEST;
import static io.headwater.cluster.OperationException.Kind.REFUSED;

import io.headwater.record.Epochs;
import io.headwater.record.Slots;
import io.headwater.replication.BackupDescriptor;
import io.headwater.replication.KeyVersion;
import io.headwater.replication.ReplicationControl;
import io.headwater.replication.RestoreStep;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * The steps of {@code backup} and {@code restore}, and the lookup of a key's version. Any node
 * forwards them to the node concerned. Thread-safe; futures fail with {@link OperationException}.
 */
public final class DataOperations {
  /** Asks for a snapshot of {@code partition}. */
  public record OpenRequest(int partition) {}

  /** A snapshot, which stays on {@code nodeId} when leadership moves. */
  public record BackupSession(int nodeId, long sessionId, BackupDescriptor descriptor) {}

  /** Asks for the part at {@code offset} of a chunk. Chunks are read in order, from index 0. */
  public record ReadRequest(int nodeId, long sessionId, long chunkIndex, int offset) {}

  /** Some {@code bytes} of a chunk of {@code chunkBytes}. */
  public record BackupPart(int chunkBytes, boolean lastChunk, byte[] bytes) {}

  /**
   * Starts or resumes a restore.
   *
   * @param aboveEpoch 0, or an epoch number seen elsewhere that a source's epoch must exceed
   */
  public record BeginRequest(
      long restoreId, int partitionCount, boolean asSource, long backupEpoch, int aboveEpoch) {}

  /** What remains of a restore; {@code ownEpoch} is the argument of {@link RestoreStep.Finish}. */
  public record RestorePlan(long ownEpoch, List<Integer> partitions) {}

  /** A step for one partition. */
  public record LoadRequest(int partition, RestoreStep.Load step) {
    public LoadRequest {
      Objects.requireNonNull(step, "step is required");
    }
  }

  /** The last step for one partition. */
  public record FinishRequest(int partition, RestoreStep.Finish step) {
    public FinishRequest {
      Objects.requireNonNull(step, "step is required");
    }
  }

  /** Whether the partition has finished its restore. */
  public record StepReport(boolean finished) {}

  /** Asks for the version of a key. */
  public record KeyRequest(byte[] keyBase64) {
    public KeyRequest {
      Objects.requireNonNull(keyBase64, "key_base64 is required");
    }
  }

  private static final Procedure<String, BackupSession> OPEN_BACKUP =
      new Procedure<>("open_backup", String.class, BackupSession.class);
  private static final Procedure<ReadRequest, BackupPart> READ_BACKUP =
      new Procedure<>("read_backup", ReadRequest.class, BackupPart.class);
  private static final Procedure<RestoreStep.Begin, Boolean> BEGIN_RESTORE =
      new Procedure<>("begin_restore", RestoreStep.Begin.class, Boolean.class);
  private static final Procedure<RestoreStep.Load, Boolean> LOAD_RESTORE =
      new Procedure<>("load_restore", RestoreStep.Load.class, Boolean.class);
  private static final Procedure<RestoreStep.Finish, Boolean> FINISH_RESTORE =
      new Procedure<>("finish_restore", RestoreStep.Finish.class, Boolean.class);
  private static final Procedure<byte[], KeyVersion> GET_KEY_VERSION =
      new Procedure<>("get_key_version", byte[].class, KeyVersion.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final ControlContext context;
  private final MetadataGroup group;
  private final MetadataClient metadata;
  private final CallClient calls;

  DataOperations(
      ControlContext context, MetadataGroup group, MetadataClient metadata, CallClient calls) {
    this.context = context;
    this.group = group;
    this.metadata = metadata;
    this.calls = calls;
  }

  static void registerHandlers(
      ControlContext context, CallServer server, IntFunction<ReplicationControl> controls) {
    var sessions = new BackupSessions(context);
    server.registerProcedure(
        OPEN_BACKUP,
        (partition, _) ->
            controls
                .apply(partition)
                .openBackup()
                .thenApplyAsync(sessions::addSession, context.scheduler()));
    server.registerProcedure(READ_BACKUP, (_, request) -> sessions.readPart(request));
    server.registerProcedure(
        BEGIN_RESTORE, (partition, step) -> controls.apply(partition).runRestoreStep(step));
    server.registerProcedure(
        LOAD_RESTORE, (partition, step) -> controls.apply(partition).runRestoreStep(step));
    server.registerProcedure(
        FINISH_RESTORE, (partition, step) -> controls.apply(partition).runRestoreStep(step));
    server.registerProcedure(
        GET_KEY_VERSION, (partition, key) -> controls.apply(partition).getKeyVersion(key));
  }

  public CompletableFuture<BackupSession> openBackup(OpenRequest request) {
    return callLeader(OPEN_BACKUP, "", request.partition());
  }

  public CompletableFuture<BackupPart> readBackup(ReadRequest request) {
    return context.runOperation(
        () -> {
          if (!group.getDocument().getNodeIds().contains(request.nodeId())) {
            throw new OperationException(
                REFUSED, "node_id=" + request.nodeId() + " is not a member of this site");
          }
          return calls
              .callNodes(READ_BACKUP, request, List.of(request.nodeId()), TIMEOUT)
              .thenApply(results -> results.requireAll().getFirst());
        });
  }

  /** Changes nothing unless every partition is empty or part of the same restore. */
  public CompletableFuture<RestorePlan> beginRestore(BeginRequest request) {
    return context.runOperation(
        () -> {
          validateRequest(request);
          return beginPartitions(request, true)
              .thenCompose(_ -> beginPartitions(request, false))
              .thenCompose(partitions -> planRestore(request, partitions));
        });
  }

  public CompletableFuture<StepReport> loadRestore(LoadRequest request) {
    return callLeader(LOAD_RESTORE, request.step(), request.partition()).thenApply(StepReport::new);
  }

  public CompletableFuture<StepReport> finishRestore(FinishRequest request) {
    return callLeader(FINISH_RESTORE, request.step(), request.partition())
        .thenApply(StepReport::new);
  }

  public CompletableFuture<KeyVersion> getKeyVersion(KeyRequest request) {
    int partition =
        Slots.getPartition(Slots.computeSlot(request.keyBase64()), getPartitions().size());
    return callLeader(GET_KEY_VERSION, request.keyBase64(), partition);
  }

  private void validateRequest(BeginRequest request) {
    int backupNumber = Epochs.getNumber(request.backupEpoch());
    if (request.restoreId() == 0
        || request.aboveEpoch() < 0
        || Math.max(request.aboveEpoch(), backupNumber) > SiteOperations.MAX_EPOCH_NUMBER) {
      throw new OperationException(
          INVALID_REQUEST,
          "expected a restore_id other than 0 and epoch numbers from 0 to %d; got %s"
              .formatted(SiteOperations.MAX_EPOCH_NUMBER, request));
    }
    if (request.partitionCount() != getPartitions().size()) {
      throw new OperationException(
          REFUSED,
          "the backup has %d partitions, but %s has cluster.partition_count = %d"
              .formatted(request.partitionCount(), context.getSiteName(), getPartitions().size()));
    }
  }

  /** Returns the partitions that have not finished this restore. */
  private CompletableFuture<List<Integer>> beginPartitions(BeginRequest request, boolean dryRun) {
    return calls
        .callLeaders(
            BEGIN_RESTORE,
            new RestoreStep.Begin(request.restoreId(), dryRun),
            getPartitions(),
            TIMEOUT)
        .thenApply(
            results -> {
              List<Boolean> finished = results.requireAll();
              if (!finished.contains(false)) {
                throw new OperationException(
                    REFUSED, context.getSiteName() + " has already been restored from this backup");
              }
              return getPartitions().stream()
                  .filter(partition -> !finished.get(partition))
                  .toList();
            });
  }

  /**
   * Loading partitions ignore the site's epoch, so no other site learns of it before they finish.
   */
  private CompletableFuture<RestorePlan> planRestore(
      BeginRequest request, List<Integer> partitions) {
    boolean needsEpoch = request.asSource() && partitions.size() == getPartitions().size();
    return metadata
        .readDocument()
        .thenCompose(
            document -> {
              long floor = Math.max(document.epoch(), request.backupEpoch());
              long epoch =
                  needsEpoch
                      ? Epochs.createAbove(floor, request.aboveEpoch(), context.random())
                      : Epochs.NONE;
              return metadata.updateDocument(
                  current -> current.raiseEpoch(epoch, context.getSiteName()));
            })
        .thenApply(
            document -> {
              boolean source = document.sourceSite().equals(context.getSiteName());
              if (request.asSource() && !source) {
                throw new OperationException(
                    REFUSED,
                    document.sourceSite()
                        + " has become the source; empty this site and restore it as a sink");
              }
              return new RestorePlan(source ? document.epoch() : Epochs.NONE, partitions);
            });
  }

  private <A, R> CompletableFuture<R> callLeader(
      Procedure<A, R> procedure, A argument, int partition) {
    return context.runOperation(
        () -> {
          if (!getPartitions().contains(partition)) {
            throw new OperationException(
                INVALID_REQUEST,
                "partition=%d; expected 0 to %d".formatted(partition, getPartitions().size() - 1));
          }
          return calls
              .callLeaders(procedure, argument, List.of(partition), TIMEOUT)
              .thenApply(results -> results.requireAll().getFirst());
        });
  }

  private List<Integer> getPartitions() {
    return group.getDocument().placement().getPartitions();
  }
}
