package io.headwater.replication;

import io.headwater.link.Packet;
import io.headwater.partition.Replica;
import io.headwater.partition.scheduling.ReplicaContext;
import io.headwater.raft.Membership;
import io.headwater.record.Key;
import io.headwater.replication.backup.BackupSnapshot;
import io.headwater.replication.backup.RestoreStep;
import io.headwater.replication.fullsync.FullsyncResult;
import io.headwater.replication.fullsync.VerifyResult;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.lostwrites.DiscardResult;
import io.headwater.replication.lostwrites.OverwritePreview;
import io.headwater.replication.lostwrites.RepeatedWrites;
import io.headwater.replication.migration.ReplicationStateReader;
import io.headwater.replication.protocol.SinkMessage.OverwriteLimit;
import io.headwater.replication.state.ReplicationContext;
import io.headwater.replication.state.ReplicationStatus;
import io.headwater.replication.state.TakeoverStatus;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import io.headwater.replication.synchronous.SynchronousGate;
import io.headwater.replication.takeover.ForkProgress;
import io.headwater.replication.takeover.PartitionAnswer;
import io.headwater.replication.takeover.PromotionRequest;
import io.headwater.runtime.HeapBudget;
import io.headwater.runtime.Scheduler;
import io.headwater.storage.PartitionStore;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica of a partition that, while it leads, replicates to or from other sites. Thread-safe.
 */
public final class ReplicatedPartition implements ReplicationControl {
  private final Replica replica;
  private final ReplicationContext replicationContext;
  private final SynchronousGate gate;
  private final HeapBudget.Account packetMemory;
  private volatile @Nullable PartitionReplicator replicator;

  /** Opens the replica and starts its Raft group. */
  public ReplicatedPartition(
      int partition,
      Membership initialMembership,
      PartitionStore store,
      Scheduler scheduler,
      ReplicaContext replicaContext,
      ReplicationContext replicationContext) {
    this.replicationContext = replicationContext;
    packetMemory = replicationContext.budgets().getReceiveBudget().openAccount();
    long startNanos = replicaContext.clock().getNanoTime();
    replica =
        new Replica(
            partition,
            store,
            scheduler,
            replicaContext,
            () ->
                replicationContext.directive().get().remoteSites().isEmpty()
                        || replicaContext.diskFull().getAsBoolean()
                    ? 0
                    : replicationContext.config().get().queueMaxBytes(),
            ReplicationStateReader.FORMAT,
            new IncarnationGuard(partition, replicationContext.served(), replicaContext.clock()),
            state ->
                RestartBarrier.getStatus(
                    ReplicationStateReader.decodeState(state),
                    startNanos,
                    replicationContext.pauseDetector(),
                    replicaContext.clock()),
            replicationContext.pauseDetector(),
            leader -> {
              PartitionReplicator created =
                  new PartitionReplicator(
                      leader, replicationContext, startNanos, getGate(), this::endLeadership);
              replicator = created;
              return created;
            });
    gate =
        new SynchronousGate(
            replicationContext.config().get().synchronousKeys(),
            replica,
            ReplicationStateReader::decodeState);
    replica.startGroup(initialMembership);
  }

  private void endLeadership() {
    replicator = null;
    gate.endLeadership();
  }

  /** Clients' operations must pass it before they reach the replica. */
  public SynchronousGate getGate() {
    return gate;
  }

  public Replica getReplica() {
    return replica;
  }

  @Override
  public CompletableFuture<BackupSnapshot> openBackupSnapshot() {
    return BackupSnapshot.openSnapshot(replica, replicationContext);
  }

  /** Returns null unless this replica leads. */
  public @Nullable LeaderView findLeaderView() {
    PartitionReplicator leading = replicator;
    return leading == null ? null : leading.getView();
  }

  /**
   * Like {@link Replica#transferLeadership}, but a source first awaits and stores its sinks'
   * progress.
   */
  public void transferLeadership(int nodeId) {
    Runnable transfer =
        () -> {
          if (replicator != null) {
            replicator.prepareLeadershipTransfer();
          }
          replica.transferLeadership(nodeId);
        };
    replica.getScheduler().execute(() -> gate.drainWrites(transfer));
  }

  /**
   * Hands over a packet from {@code remoteSite}. It is dropped unless this replica leads and the
   * node has memory for it.
   */
  public void onPacket(String remoteSite, Packet packet) {
    long heapBytes = packet.estimateHeapBytes();
    if (!packetMemory.tryCharge(heapBytes)) {
      return;
    }
    replica
        .getScheduler()
        .execute(
            () -> {
              if (replicator != null) {
                replicator.receivePacket(remoteSite, packet);
              }
              packetMemory.releaseBytes(heapBytes);
            });
  }

  @Override
  public CompletableFuture<ReplicationStatus> getStatus() {
    return submitRequest(
        replica.getScheduler().getPriorityView(),
        (leading, result) -> leading.getStatusReporter().reportStatus(result));
  }

  @Override
  public CompletableFuture<TakeoverStatus> getTakeoverStatus() {
    return submitRequest(
        (leading, result) -> result.complete(leading.getStatusReporter().getTakeoverStatus()));
  }

  @Override
  public CompletableFuture<PartitionAnswer> probePartition() {
    return submitRequest(PartitionReplicator::probePartition);
  }

  @Override
  public CompletableFuture<PartitionAnswer> promiseEpoch(long epoch) {
    return submitRequest((leading, result) -> leading.promiseEpoch(epoch, result));
  }

  @Override
  public CompletableFuture<ForkProgress> forkEpoch(
      PromotionRequest request, Map<String, PartitionAnswer> answers) {
    return submitRequest((leading, result) -> leading.forkEpoch(request, answers, result));
  }

  @Override
  public CompletableFuture<Boolean> admitLearner(long epoch) {
    return submitRequest((leading, result) -> leading.admitLearner(epoch, result));
  }

  @Override
  public CompletableFuture<FullsyncResult> runFullsync(String sink) {
    return submitRequest((leading, result) -> leading.getSink(sink).requestFullsync(result));
  }

  @Override
  public CompletableFuture<VerifyResult> verifySink(String sink) {
    return submitRequest((leading, result) -> leading.getSink(sink).requestVerification(result));
  }

  @Override
  public CompletableFuture<WritePage> listUnresolvedWrites(
      UnresolvedWrite.Kind kind, WriteSelection selection, byte[] cursor) {
    return submitRequest(
        (leading, result) -> leading.getLostWrites().listWrites(kind, selection, cursor, result));
  }

  @Override
  public CompletableFuture<ApplyResult> applyLostWrites(
      long commandId,
      WriteSelection selection,
      boolean overwrite,
      @Nullable OverwriteLimit overwriteLimit) {
    return submitRequest(
        (leading, result) ->
            leading
                .getLostWrites()
                .applyWrites(commandId, selection, overwrite, overwriteLimit, result));
  }

  @Override
  public CompletableFuture<OverwriteLimit> readOverwriteLimit() {
    return submitRequest((leading, result) -> leading.getLostWrites().awaitOverwriteLimit(result));
  }

  @Override
  public CompletableFuture<Boolean> checkLostWriteChange(WriteSelection selection) {
    return submitRequest(
        (leading, result) -> leading.getLostWrites().checkChange(selection, result));
  }

  @Override
  public CompletableFuture<Long> findLastIncidentEpoch() {
    return submitRequest(
        (leading, result) -> leading.getLostWrites().findLastIncidentEpoch(result));
  }

  @Override
  public CompletableFuture<OverwritePreview> previewOverwrite(WriteSelection selection) {
    return submitRequest(
        (leading, result) -> leading.getLostWrites().previewOverwrite(selection, result));
  }

  @Override
  public CompletableFuture<RepeatedWrites.Page> readRepeatedWrites(byte[] lastHash) {
    return submitRequest(
        (leading, result) -> result.complete(leading.getLostWrites().readRepeatedWrites(lastHash)));
  }

  @Override
  public CompletableFuture<Boolean> addRepeatedWrites(RepeatedWrites.Page page) {
    return submitRequest(
        (leading, result) -> leading.getLostWrites().addRepeatedWrites(page, result));
  }

  @Override
  public CompletableFuture<DiscardResult> discardUnresolvedWrites(
      long commandId, WriteSelection selection) {
    return submitRequest(
        (leading, result) -> leading.getLostWrites().discardWrites(commandId, selection, result));
  }

  @Override
  public CompletableFuture<Boolean> recordDrain(long revision) {
    return submitRequest((leading, result) -> leading.recordDrain(revision, result));
  }

  @Override
  public CompletableFuture<Boolean> prepareCreation() {
    return submitRequest(PartitionReplicator::prepareCreation);
  }

  @Override
  public CompletableFuture<Boolean> createPartition(long epoch) {
    return submitRequest((leading, result) -> leading.createPartition(epoch, result));
  }

  @Override
  public CompletableFuture<Boolean> runRestoreStep(RestoreStep step) {
    return submitRequest((leading, result) -> leading.runRestoreStep(step, result));
  }

  @Override
  public CompletableFuture<KeyVersion> getKeyVersion(byte[] key) {
    return submitRequest(
        (leading, result) ->
            leading
                .getContext()
                .getScheduler()
                .confirmLeadership(
                    () ->
                        result.complete(
                            KeyVersion.describeKey(leading.getContext(), new Key(key)))));
  }

  private <T> CompletableFuture<T> submitRequest(
      BiConsumer<PartitionReplicator, CompletableFuture<T>> request) {
    return submitRequest(replica.getScheduler(), request);
  }

  private <T> CompletableFuture<T> submitRequest(
      Scheduler scheduler, BiConsumer<PartitionReplicator, CompletableFuture<T>> request) {
    CompletableFuture<T> result = new CompletableFuture<>();
    scheduler.execute(
        () -> {
          PartitionReplicator leading = replicator;
          if (leading == null) {
            result.completeExceptionally(new NotLeaderException(replica.getPartition()));
          } else {
            leading.serveRequest(result, () -> request.accept(leading, result));
          }
        });
    return result;
  }
}
