package io.headwater.partition;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Operation;
import io.headwater.partition.changelog.ChangeQueue;
import io.headwater.partition.changelog.RemovedKeys;
import io.headwater.partition.changelog.RetainedSnapshot;
import io.headwater.partition.leader.EntryBuilder;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.log.ChangeResolver;
import io.headwater.partition.log.KeyMutation;
import io.headwater.partition.log.PartitionEntry;
import io.headwater.partition.log.PartitionRole;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.log.ReplicationStateChange;
import io.headwater.partition.log.StoreHeader;
import io.headwater.partition.read.ReadPipeline;
import io.headwater.partition.read.RestartReadGate;
import io.headwater.partition.scheduling.LeaderScheduler;
import io.headwater.partition.scheduling.ReadBarrier;
import io.headwater.partition.scheduling.ReplicaContext;
import io.headwater.partition.write.Prefetcher;
import io.headwater.partition.write.WritePipeline;
import io.headwater.raft.LogPosition;
import io.headwater.raft.Membership;
import io.headwater.raft.RaftGroup;
import io.headwater.raft.StateMachine;
import io.headwater.raft.Terms;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.runtime.Futures;
import io.headwater.runtime.PauseDetector;
import io.headwater.runtime.RequestBudget;
import io.headwater.runtime.Scheduler;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.KeyWrite;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.Scrubber;
import io.headwater.storage.StoreBatch;
import io.headwater.storage.recent.EntryContext;
import io.headwater.wal.GroupLog;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The local replica of a partition. */
public final class Replica implements ReadPipeline.Host {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  /** Bounds the memory of one store batch, and the time for which other partitions wait for it. */
  private static final long MAX_BATCH_BYTES = 1 << 20;

  private record Leadership(
      PartitionLeader leader, LeaderListener listener, WritePipeline writes) {}

  private final int partition;
  private final PartitionStore store;
  private final Scheduler scheduler;
  private final ReplicaContext context;
  private final Function<PartitionLeader, LeaderListener> listenerFactory;
  private final ReplicationStateFormat stateFormat;
  private final ServingGuard guard;
  private final RestartReadGate restartGate;
  private final ChangeQueue queue;
  private final RetainedSnapshot retainedSnapshot;
  private final RemovedKeys removedKeys = new RemovedKeys();
  private final ReadBarrier readBarrier;
  private final ReadPipeline reads;
  private final Prefetcher prefetcher;
  private final CompletableFuture<RaftGroup> group = new CompletableFuture<>();
  private volatile StoreHeader header;
  private volatile boolean valid = true;
  private volatile boolean withheld;

  /** Why the store's files must be replaced. A valid replica serves until a peer can do that. */
  private @Nullable String damage;

  /** The verification of files that were damaged or unreadable before they were reopened. */
  private @Nullable Scrubber verification;

  private boolean deleted;
  private volatile @Nullable Leadership leadership;

  /**
   * Creates a replica, which does nothing before {@link #startGroup}.
   *
   * @param retainedMaxBytes the bound of the {@link RetainedSnapshot} and the queue together
   * @param barrierStatus evaluates a replication state for the {@link RestartReadGate}
   * @param listenerFactory called whenever the replica becomes the leader
   */
  public Replica(
      int partition,
      PartitionStore store,
      Scheduler scheduler,
      ReplicaContext context,
      LongSupplier retainedMaxBytes,
      ReplicationStateFormat stateFormat,
      ServingGuard guard,
      Function<byte[], RestartReadGate.BarrierStatus> barrierStatus,
      PauseDetector pauseDetector,
      Function<PartitionLeader, LeaderListener> listenerFactory) {
    this.partition = partition;
    this.store = store;
    this.scheduler = scheduler;
    this.context = context;
    this.stateFormat = stateFormat;
    this.guard = guard;
    this.listenerFactory = listenerFactory;
    this.queue = new ChangeQueue(store);
    this.retainedSnapshot = new RetainedSnapshot(store, retainedMaxBytes);
    this.readBarrier = new ReadBarrier(this::getRaftGroup, context.clock());
    this.prefetcher = new Prefetcher(store, scheduler, this::acceptWrites);
    this.restartGate =
        new RestartReadGate(barrierStatus, pauseDetector, scheduler, context.clock());
    this.reads = new ReadPipeline(this, restartGate);
    this.header = StoreHeader.loadHeader(store);
    removedKeys.resetRemovals(header.state().purgedThrough());
    publishHeader(header);
  }

  /** Starts the replica's Raft group. Call it once, before any other method. */
  public void startGroup(Membership initialMembership) {
    group.complete(
        context
            .consensus()
            .startGroup(partition, initialMembership, header.applied(), new Machine(), scheduler));
    scheduleMaintenance();
  }

  /**
   * Stops the replica for good, deletes its log and its data, and then runs {@code onDeleted} on
   * its scheduler. Thread-safe.
   */
  public void deleteReplica(Runnable onDeleted) {
    context.consensus().removeGroup(partition);
    // Calls reach the consensus scheduler in order, so this one fails once the group has stopped.
    getRaftGroup()
        .requestReadIndex(
            _ ->
                scheduler.execute(
                    () -> {
                      invalidateState();
                      deleted = true;
                      readBarrier.failAllWaiters();
                      store.clear();
                      store.getRestoreArea().deleteCopies();
                      onDeleted.run();
                    }));
  }

  private void scheduleMaintenance() {
    scheduler.schedule(
        ReadBarrier.TIMEOUT,
        () -> {
          readBarrier.failExpiredWaiters();
          if (!deleted) {
            replaceDamagedStore();
            if (withheld && valid) {
              publishHeader(header);
            }
            if (hasHeldData()) {
              store.getRestoreArea().deleteCopies();
            }
            scheduleMaintenance();
          }
        });
  }

  @Override
  public boolean lacksWriteLease() {
    Leadership current = leadership;
    return current != null && current.leader.getWriteFailure() == Failure.NO_LEASE;
  }

  @Override
  public void submitReads(boolean followerAllowed, List<? extends Operation> operations) {
    Leadership current = leadership;
    if (current != null) {
      reads.submitToLeader(current.leader, operations);
    } else if (followerAllowed) {
      reads.submitOperations(operations);
    } else {
      Operation.failOperations(operations, Failure.NOT_LEADER);
    }
  }

  @Override
  public void submitWrites(List<? extends Operation> operations) {
    scheduler.executeInBatch(
        () -> {
          if (leadership == null) {
            Operation.failOperations(operations, Failure.NOT_LEADER);
          } else {
            prefetcher.submitOperations(operations);
          }
        });
  }

  private void acceptWrites(List<? extends Operation> operations) {
    Objects.requireNonNull(leadership).writes.submitOperations(operations);
  }

  /**
   * Completes or fails the accepted writes, then hands leadership to {@code nodeId}. Thread-safe.
   */
  public void transferLeadership(int nodeId) {
    scheduler.execute(
        () -> {
          Leadership current = leadership;
          if (current != null) {
            current.writes.drainOperations(() -> getRaftGroup().transferLeadership(nodeId));
          }
        });
  }

  /** Replaces this replica with a copy of a healthy one, as soon as there is one. Thread-safe. */
  public void reportDamage(String cause) {
    scheduler.execute(
        () -> {
          if (damage == null) {
            LOGGER.error("partition={} has damaged or unreadable data: {}", partition, cause);
            damage = cause;
          }
          replaceDamagedStore();
        });
  }

  @Override
  public boolean isServing() {
    StoreHeader current = header;
    return valid && !withheld && isReadable(current);
  }

  @Override
  public boolean isWithheld() {
    return withheld;
  }

  private boolean isReadable(StoreHeader candidate) {
    return candidate.state().role() != PartitionRole.REJOINING
        && stateFormat.hasData(candidate.replicationState());
  }

  /** Returns whether the applied state rules out a restore. Thread-safe. */
  public boolean hasHeldData() {
    return header.state().position().sequence() != 0;
  }

  @Override
  public RaftGroup getRaftGroup() {
    return group.join();
  }

  @Override
  public PartitionState getAppliedState() {
    return header.state();
  }

  @Override
  public byte[] getAppliedReplicationState() {
    return header.replicationState();
  }

  @Override
  public int getPartition() {
    return partition;
  }

  @Override
  public PartitionStore getStore() {
    return store;
  }

  @Override
  public Scheduler getScheduler() {
    return scheduler;
  }

  @Override
  public ReplicaContext getContext() {
    return context;
  }

  @Override
  public ChangeQueue getQueue() {
    return queue;
  }

  @Override
  public RetainedSnapshot getRetainedSnapshot() {
    return retainedSnapshot;
  }

  boolean isValid() {
    return valid;
  }

  /** See {@link io.headwater.keyspace.KeyValueService#registerWatch}. Thread-safe. */
  public Runnable registerWatch(List<Key> keys) {
    return removedKeys.registerWatch(keys);
  }

  @Override
  public RemovedKeys getRemovedKeys() {
    return removedKeys;
  }

  @Override
  public ReadBarrier getReadBarrier() {
    return readBarrier;
  }

  /**
   * Acts on damage that no request has met. The undamaged keys remain available here until another
   * replica can supply a copy.
   */
  private void replaceDamagedStore() {
    String cause = damage != null ? damage : store.getDamage();
    if (cause != null) {
      RaftGroup.Status status = getRaftGroup().getStatus();
      boolean following =
          status.leaderNodeId() != RaftGroup.NO_LEADER && status.currentNodeIds().isEmpty();
      if (following || status.currentNodeIds().size() > 1) {
        handleDamage(new DamagedDataException(cause));
      }
    }
  }

  @Override
  public void handleDamage(DamagedDataException exception) {
    damage = String.valueOf(exception.getMessage());
    if (valid) {
      LOGGER.error(
          "partition={} is damaged and will be copied from another replica: {}", partition, damage);
      invalidateState();
      getRaftGroup().requestSnapshot();
    }
  }

  private void invalidateState() {
    valid = false;
    reads.setReadable(false);
    retainedSnapshot.discardSnapshot();
    endLeadership();
    if (verification != null) {
      verification.cancelPass();
      verification = null;
    }
  }

  private void endLeadership() {
    Leadership ended = leadership;
    if (ended != null) {
      leadership = null;
      queue.clearRecentRows();
      ended.leader.stopLeading();
      ended.writes.abortOperations();
      prefetcher.abortOperations();
      ended.listener.onLeadershipLost();
    }
  }

  private void publishHeader(StoreHeader newHeader) {
    int incarnation =
        group.isDone() ? getRaftGroup().getStatus().incarnation() : GroupLog.NO_INCARNATION;
    withheld =
        isReadable(newHeader)
            && !guard.admitState(
                incarnation, Terms.getRollbackGeneration(newHeader.applied().term()), newHeader);
    header = newHeader;
    reads.setState(newHeader.state());
    reads.setReadable(isServing());
    restartGate.updateState(newHeader);
    readBarrier.setAppliedIndex(newHeader.applied().index());
  }

  /** Applies some of {@code entries} in one store batch. */
  private void applyBatch(Iterator<StateMachine.Entry> entries) {
    Leadership current = leadership;
    StoreBatch batch = store.beginBatch();
    ChangeResolver resolver = new ChangeResolver(store);
    List<EntryBuilder.Proposal> proposals = new ArrayList<>();
    StoreHeader next = header;
    long batchBytes = 0;
    long restoredCopyId = 0;
    while (entries.hasNext() && batchBytes < MAX_BATCH_BYTES && restoredCopyId == 0) {
      StateMachine.Entry raftEntry = entries.next();
      if (raftEntry.payload().length == 0) {
        next = new StoreHeader(raftEntry.position(), next.state(), next.replicationState());
        continue;
      }

      if (current != null && raftEntry.position().term() != current.leader.getTerm()) {
        throw new IllegalStateException(
            "partition=%d leads in term=%d but applies %s"
                .formatted(partition, current.leader.getTerm(), raftEntry.position()));
      }
      RequestBudget.getCurrent().reserveBytes(raftEntry.payload().length);
      PartitionEntry entry;
      if (current != null) {
        proposals.add(current.leader.getEntryBuilder().takeProposal());
        entry = proposals.getLast().entry();
        beginEntry(batch, next.state(), entry.state());
        for (KeyMutation mutation : proposals.getLast().mutations()) {
          batchBytes += addWrite(mutation.write(), batch);
        }
      } else {
        entry = PartitionEntry.decodeEntry(raftEntry.payload());
        beginEntry(batch, next.state(), entry.state());
        for (KeyWrite write : resolver.resolveChanges(entry)) {
          batchBytes += addWrite(write, batch);
        }
      }
      batchBytes += raftEntry.payload().length;
      restoredCopyId = entry.restoredCopyId();
      entry.rows().forEach(row -> row.addToBatch(batch));
      queue.applyEntry(next.state(), entry, batch, current != null);
      ReplicationStateChange change = entry.replicationState();
      byte[] replicationState =
          change == null ? next.replicationState() : change.applyTo(next.replicationState());
      // No read may see the changes that follow this entry in the batch.
      if (entry.state().role() != next.state().role()
          || (change != null && !stateFormat.hasData(replicationState))) {
        reads.setReadable(false);
      }
      next = new StoreHeader(raftEntry.position(), entry.state(), replicationState);
    }
    reads.prepareState(next.state());
    if (restoredCopyId == 0) {
      batch.commit(next.encodeHeader());
    } else {
      store.installRestoredCopy(restoredCopyId, next.encodeHeader());
    }
    publishHeader(next);
    retainedSnapshot.updateSnapshot(next.state());
    if (current != null) {
      proposals.forEach(current.leader.getEntryBuilder()::releaseProposal);
      proposals.forEach(proposal -> current.leader.getScheduler().runTask(proposal.onApplied()));
      current.leader.getScheduler().runTask(current.listener::onEntriesApplied);
    }
  }

  private void beginEntry(StoreBatch batch, PartitionState before, PartitionState after) {
    retainedSnapshot.prepareCommit(header.state(), after);
    // A former source keeps the writes that no sink has confirmed, which it may have to list.
    Version neededPosition =
        after.role() == PartitionRole.SINK ? after.position() : after.confirmedPosition();
    batch.beginEntry(
        new EntryContext(
            before.position(),
            after.position(),
            neededPosition,
            context.clock().getWallTimeMillis()));
  }

  /** Returns the size of the largest record that {@code write} may have needed. */
  private long addWrite(KeyWrite write, StoreBatch batch) {
    KeyMetadata previous = write.previous();
    KeyMetadata next = write.next();
    batch.changeKey(write);
    retainedSnapshot.recordOverwrite(previous);
    if (next == null && previous != null) {
      removedKeys.recordRemoval(write.key(), previous);
    }
    return next == null || next.isTombstone()
        ? 0
        : Math.max(next.recordBytes(), previous == null ? 0 : previous.recordBytes());
  }

  private final class Machine implements StateMachine {
    private static final Duration INSTALL_RETRY_DELAY = Duration.ofSeconds(5);

    /** Changes whenever an installation begins or fails. */
    private int installNumber;

    /** Whether the store holds the result of {@link #reopenState}, which is not in use yet. */
    private boolean reopened;

    @Override
    public int applyEntries(List<Entry> entries) {
      ListIterator<Entry> remaining = entries.listIterator();
      try {
        if (valid) {
          applyBatch(remaining);
          RequestBudget.getCurrent().releaseBytes();
        }
      } catch (DamagedDataException exception) {
        handleDamage(exception);
      }
      return valid ? remaining.nextIndex() : entries.size();
    }

    @Override
    public void onLeadershipGained(long term) {
      if (valid) {
        var tasks =
            new LeaderScheduler(
                scheduler,
                context.backgroundExecutor(),
                context.clock(),
                store,
                readBarrier,
                Replica.this::handleDamage);
        PartitionLeader leader = new PartitionLeader(Replica.this, getRaftGroup(), term, tasks);
        LeaderListener listener = listenerFactory.apply(leader);
        leader.setAdmissionCheck(listener::getWriteFailure);
        leadership = new Leadership(leader, listener, new WritePipeline(leader, listener));
      }
    }

    @Override
    public void onLeadershipLost() {
      endLeadership();
    }

    @Override
    public void flushState(Consumer<LogPosition> callback) {
      LogPosition applied = header.applied();
      store.flush(() -> callback.accept(applied));
    }

    @Override
    public long getStateBytes() {
      return valid ? store.summarizeLeaves(LeafRange.ALL).recordBytes() : UNKNOWN_BYTES;
    }

    @Override
    public CompletableFuture<StoreSnapshotReader> openSnapshot() {
      return StoreSnapshotReader.openReader(store, Replica.this::reportDamage);
    }

    @Override
    public byte[] beginInstall() {
      invalidateState();
      installNumber++;
      byte[] resumeToken = damage != null || reopened ? store.beginImport() : store.beginUpdate();
      reopened = false;
      publishHeader(StoreHeader.EMPTY);
      return resumeToken;
    }

    @Override
    public @Nullable LogPosition reopenState() {
      if (!reopened && (!valid || store.getHeader() == null)) {
        invalidateState();
        installNumber++;
        store.reopenFiles();
        publishHeader(StoreHeader.EMPTY);
        reopened = store.getHeader() != null;
      }
      return store.getHeader() == null ? null : StoreHeader.loadHeader(store).applied();
    }

    @Override
    public void resumeState() {
      if (reopened) {
        reopened = false;
        useStoredState();
        verification =
            Scrubber.startPass(store, 0, context.backgroundExecutor(), Replica.this::reportDamage);
      }
    }

    private void useStoredState() {
      valid = true;
      damage = null;
      StoreHeader stored = StoreHeader.loadHeader(store);
      removedKeys.resetRemovals(stored.state().purgedThrough());
      publishHeader(stored);
    }

    @Override
    public void installChunk(byte[] chunk, Runnable callback) {
      int chunkInstallNumber = installNumber;
      Futures.endChain(
          store
              .importChunk(chunk)
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null) {
                      callback.run();
                    } else {
                      scheduler.execute(() -> abortInstall(chunkInstallNumber, failure));
                    }
                  }));
    }

    @Override
    public void finishInstall(LogPosition position, Runnable callback) {
      try {
        store.finishImport();
      } catch (DamagedDataException | UncheckedIOException failure) {
        abortInstall(installNumber, failure);
        return;
      }
      useStoredState();
      store.flush(callback);
    }

    /** Asks for another snapshot after a delay, unless {@code failedNumber} is outdated by then. */
    private void abortInstall(int failedNumber, Throwable failure) {
      if (failedNumber == installNumber) {
        LOGGER.warn("partition={} cannot install a snapshot: {}", partition, failure.getMessage());
        int abortedNumber = ++installNumber;
        scheduler.schedule(
            INSTALL_RETRY_DELAY,
            () -> {
              if (abortedNumber == installNumber && !deleted) {
                getRaftGroup().requestSnapshot();
              }
            });
      }
    }
  }
}
