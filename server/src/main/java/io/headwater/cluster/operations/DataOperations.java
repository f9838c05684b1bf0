package io.headwater.cluster.operations;

import static io.headwater.cluster.model.OperationException.Kind.INVALID_REQUEST;
import static io.headwater.cluster.model.OperationException.Kind.REFUSED;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.cluster.leadership.LeaderDirectory;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.status.StatusCollector;
import io.headwater.record.Epochs;
import io.headwater.record.Slots;
import io.headwater.replication.KeyVersion;
import io.headwater.replication.ReplicationControl;
import io.headwater.replication.ReplicationControl.NotLeaderException;
import io.headwater.replication.backup.RestoreStep;
import io.headwater.replication.state.TakeoverStatus;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * The steps of {@code restore} that go through the log, and the lookup of a key's version. Any node
 * forwards them to the node concerned. Forwarding is slow for chunks, so results name that node's
 * admin address. Thread-safe; futures fail with {@link OperationException}.
 */
public final class DataOperations {
  /** Starts or resumes a restore. With {@code asSource}, a promotion follows it. */
  public record BeginRequest(long restoreId, int partitionCount, boolean asSource) {}

  /** The partitions that remain to be loaded. */
  public record RestorePlan(List<Integer> partitions) {}

  /** Loads one partition from the files that {@link CopyOperations} has given its replicas. */
  public record InstallRequest(int partition, RestoreStep.Install step) {
    public InstallRequest {
      Objects.requireNonNull(step, "step is required");
    }
  }

  /** Loads some keys of one partition from a backup of format 1. */
  public record LoadRequest(int partition, RestoreStep.Load step) {
    /** Returns the HTTP body: a version byte, the partition, then the step's components. */
    public byte[] encodeBody() {
      return new ByteWriter(step.bytes().length + MAX_HEADER_BYTES)
          .writeByte(PART_FORMAT_VERSION)
          .writeVarint(partition)
          .writeLong(step.restoreId())
          .writeVarint(step.chunkBytes())
          .writeVarint(step.offset())
          .writeSizedBytes(step.bytes())
          .toByteArray();
    }

    public static LoadRequest decodeBody(byte[] body) {
      var reader = new ByteReader(body);
      reader.readFormatVersion("restore part", PART_FORMAT_VERSION);
      return new LoadRequest(
          reader.readVarintAsInt(),
          new RestoreStep.Load(
              reader.readLong(),
              reader.readVarintAsInt(),
              reader.readVarintAsInt(),
              reader.readSizedBytes()));
    }
  }

  /** The last step for one partition. */
  public record FinishRequest(int partition, RestoreStep.Finish step) {
    public FinishRequest {
      Objects.requireNonNull(step, "step is required");
    }
  }

  /** Whether the partition has finished its restore, and the admin address of its leader. */
  public record StepReport(boolean finished, String adminAddress) {}

  /** Asks for the version of a key. */
  public record KeyRequest(byte[] keyBase64) {
    public KeyRequest {
      Objects.requireNonNull(keyBase64, "key_base64 is required");
    }
  }

  private static final Procedure<RestoreStep.Install, Boolean> INSTALL_RESTORE =
      new Procedure<>("install_restore", RestoreStep.Install.class, Boolean.class);
  private static final Procedure<RestoreStep.Begin, Boolean> BEGIN_RESTORE =
      new Procedure<>(
          "begin_restore", RestoreStep.Begin.class, Boolean.class, Procedure.Effect.MUTATION);
  private static final Procedure<RestoreStep.Load, Boolean> LOAD_RESTORE =
      new Procedure<>("load_restore", RestoreStep.Load.class, Boolean.class);
  private static final Procedure<RestoreStep.Finish, Boolean> FINISH_RESTORE =
      new Procedure<>("finish_restore", RestoreStep.Finish.class, Boolean.class);
  private static final Procedure<byte[], KeyVersion> GET_KEY_VERSION =
      new Procedure<>("get_key_version", byte[].class, KeyVersion.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private static final int PART_FORMAT_VERSION = 1;
  private static final int MAX_HEADER_BYTES = 32;

  private final ControlContext context;
  private final MetadataGroup group;
  private final StatusCollector collector;
  private final CallClient calls;
  private final LeaderDirectory directory;
  private final IntFunction<ReplicationControl> controls;

  /** {@code controls} returns the local replica, or throws {@link NotLeaderException}. */
  public DataOperations(
      ControlContext context,
      MetadataGroup group,
      StatusCollector collector,
      CallClient calls,
      LeaderDirectory directory,
      IntFunction<ReplicationControl> controls) {
    this.context = context;
    this.group = group;
    this.collector = collector;
    this.calls = calls;
    this.directory = directory;
    this.controls = controls;
  }

  public void registerHandlers(CallServer server) {
    server.registerProcedure(
        INSTALL_RESTORE, (partition, step) -> controls.apply(partition).runRestoreStep(step));
    server.registerProcedure(
        BEGIN_RESTORE, (partition, step) -> controls.apply(partition).runRestoreStep(step));
    server.registerProcedure(
        LOAD_RESTORE, (partition, step) -> controls.apply(partition).runRestoreStep(step));
    server.registerProcedure(
        FINISH_RESTORE, (partition, step) -> controls.apply(partition).runRestoreStep(step));
    server.registerProcedure(
        GET_KEY_VERSION, (partition, key) -> controls.apply(partition).getKeyVersion(key));
  }

  /**
   * Returns the partitions that {@link #beginRestore} would, or fails as it would. Changes nothing.
   */
  public CompletableFuture<RestorePlan> checkRestore(BeginRequest request) {
    return context.runOperation(
        () -> {
          validateRequest(request);
          return beginPartitions(request, true)
              .thenCompose(plan -> requireRemainingStep(request, plan));
        });
  }

  /** Changes nothing unless every partition is empty or part of the same restore. */
  public CompletableFuture<RestorePlan> beginRestore(BeginRequest request) {
    return checkRestore(request)
        .thenComposeAsync(_ -> beginPartitions(request, false), context.scheduler());
  }

  public CompletableFuture<StepReport> installRestore(InstallRequest request) {
    return callLeader(INSTALL_RESTORE, request.step(), request.partition())
        .thenApply(finished -> createReport(finished, request.partition()));
  }

  public CompletableFuture<StepReport> loadRestore(LoadRequest request) {
    int partition = request.partition();
    return context
        .runLocalCall(() -> controls.apply(partition).runRestoreStep(request.step()))
        .exceptionallyCompose(
            failure ->
                OperationException.unwrapFailure(failure) instanceof NotLeaderException
                    ? callLeader(LOAD_RESTORE, request.step(), partition)
                    : CompletableFuture.failedFuture(failure))
        .thenApply(finished -> createReport(finished, partition));
  }

  public CompletableFuture<StepReport> finishRestore(FinishRequest request) {
    int epochNumber = Epochs.getNumber(request.step().descriptor().position().epoch());
    if (epochNumber > SiteOperations.MAX_EPOCH_NUMBER) {
      return CompletableFuture.failedFuture(
          new OperationException(
              INVALID_REQUEST,
              "the backup has epoch number %d; expected at most %d"
                  .formatted(epochNumber, SiteOperations.MAX_EPOCH_NUMBER)));
    }
    return callLeader(FINISH_RESTORE, request.step(), request.partition())
        .thenApply(finished -> createReport(finished, request.partition()));
  }

  public CompletableFuture<KeyVersion> getKeyVersion(KeyRequest request) {
    int partition =
        Slots.getPartition(Slots.computeSlot(request.keyBase64()), getPartitions().size());
    return callLeader(GET_KEY_VERSION, request.keyBase64(), partition);
  }

  private StepReport createReport(boolean finished, int partition) {
    return new StepReport(finished, getAdminAddress(directory.findLeader(partition)));
  }

  /** Returns an empty string if {@code nodeId} is not a known node. */
  private String getAdminAddress(int nodeId) {
    return group
        .getDocument()
        .layout()
        .findNode(member -> member.nodeId() == nodeId)
        .map(member -> context.resolveAddresses(member).admin().toString())
        .orElse("");
  }

  private void validateRequest(BeginRequest request) {
    if (request.restoreId() == 0) {
      throw new OperationException(INVALID_REQUEST, "restore_id=0; expected another value");
    }
    if (request.partitionCount() != getPartitions().size()) {
      throw new OperationException(
          REFUSED,
          "the backup has %d partitions, but %s has cluster.partition_count = %d"
              .formatted(request.partitionCount(), context.getSiteName(), getPartitions().size()));
    }
  }

  private CompletableFuture<RestorePlan> beginPartitions(BeginRequest request, boolean dryRun) {
    return calls
        .callLeaders(
            BEGIN_RESTORE,
            new RestoreStep.Begin(request.restoreId(), dryRun),
            getPartitions(),
            TIMEOUT)
        .thenApply(
            results -> {
              List<Boolean> finished = results.requireAll();
              return new RestorePlan(
                  getPartitions().stream().filter(partition -> !finished.get(partition)).toList());
            });
  }

  /** The promotion of a loaded source remains while a partition is a learner. */
  private CompletableFuture<RestorePlan> requireRemainingStep(
      BeginRequest request, RestorePlan plan) {
    if (!plan.partitions().isEmpty()) {
      return CompletableFuture.completedFuture(plan);
    }
    return collector
        .awaitTakeoverStatuses()
        .thenApply(
            statuses -> {
              if (!request.asSource() || statuses.stream().noneMatch(TakeoverStatus::learner)) {
                throw new OperationException(
                    REFUSED, context.getSiteName() + " has already been restored from this backup");
              }
              return plan;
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
