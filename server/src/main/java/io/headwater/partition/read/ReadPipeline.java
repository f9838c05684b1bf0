package io.headwater.partition.read;

import io.headwater.collection.PagedHeader;
import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Operation;
import io.headwater.keyspace.QuarantinedKeyException;
import io.headwater.keyspace.TimeSliceException;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.leader.ReplicaView;
import io.headwater.partition.leader.UnappliedChanges;
import io.headwater.partition.log.KeyMutation;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.log.StoreHeader;
import io.headwater.partition.repair.PublishedView;
import io.headwater.partition.repair.UndoLog;
import io.headwater.partition.scheduling.CostClass;
import io.headwater.partition.scheduling.ReadBarrier;
import io.headwater.partition.scheduling.ReplicaContext;
import io.headwater.raft.RaftGroup;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.SlotGroups;
import io.headwater.runtime.RequestBudget;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.PartitionView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs linearizable read operations on a replica, off the partition's scheduler. Thread-safe. */
public final class ReadPipeline {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReadPipeline.class);

  /** The replica that a pipeline reads. */
  public interface Host extends ReplicaView {
    /** Thread-safe. */
    RaftGroup getRaftGroup();

    ReadBarrier getReadBarrier();

    /** Returns whether the replica leads at a source without a lease. Call it on the scheduler. */
    boolean lacksWriteLease();

    /** Gives up the replica's state. Call it on the partition's scheduler. */
    void handleDamage(DamagedDataException damage);
  }

  private enum Outcome {
    SUCCEEDED,
    EXPIRED_KEY_READ,
    NOT_READABLE,
    TOO_SLOW,
    TOO_LARGE,
    KEY_QUARANTINED,
    SNAPSHOT_REQUIRED,
    FAILED
  }

  /**
   * The states at a log {@code index} of the keys whose changes up to it were not yet applied.
   *
   * @param publishedGroups the slot group that the unapplied entry {@code publicationIndex}, at or
   *     below {@code index}, publishes, or none
   */
  private record Overlay(
      long index, Map<Key, KeyState> states, long publishedGroups, long publicationIndex) {
    static final Overlay EMPTY = new Overlay(0, Map.of(), SlotGroups.NONE, 0);

    /**
     * Returns the state to read a snapshot with {@code header} in. A group's changes are applied
     * before its publication is evaluated, so the snapshot only has to ignore their undo rows.
     */
    PartitionState selectState(StoreHeader header) {
      PartitionState state = header.state();
      return header.applied().index() >= publicationIndex
          ? state
          : state.withUndo(state.undo().removeGroups(publishedGroups));
    }

    /**
     * Returns the states to read instead of those of a snapshot with {@code header}, which was
     * opened after they were collected. A snapshot past {@code index} is read alone, because its
     * other keys are newer.
     */
    Map<Key, KeyState> selectStates(StoreHeader header) {
      return header.applied().index() >= index ? Map.of() : states;
    }
  }

  private final Host replica;
  private final RestartReadGate restartGate;

  /**
   * Odd while reads are refused. A read counts only if the value is the same before and after it.
   */
  private volatile int accessNumber = 1;

  /** A read without a snapshot counts only if this is the same object before and after it. */
  private volatile ReadFilter filter = ReadFilter.CLOSED;

  public ReadPipeline(Host replica, RestartReadGate restartGate) {
    this.restartGate = restartGate;
    this.replica = replica;
  }

  /** Call this on the partition's scheduler: with false before the store stops being readable. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes.
  public void setReadable(boolean readable) {
    if (readable != isReadable(accessNumber)) {
      accessNumber++;
    }
  }

  /** Call this on the partition's scheduler, before the store changes to {@code state}. */
  public void prepareState(PartitionState state) {
    if (!ReadFilter.createFilter(state).equals(filter)) {
      filter = ReadFilter.CLOSED;
    }
  }

  /** Call this on the partition's scheduler, once the store has {@code state}. */
  public void setState(PartitionState state) {
    ReadFilter next = ReadFilter.createFilter(state);
    if (!next.equals(filter)) {
      filter = next;
    }
  }

  /**
   * Runs {@code operations} once this replica has applied everything committed before this call.
   */
  public void submitOperations(List<? extends Operation> operations) {
    // A replica is also withheld while it replays its log, which the barrier waits for.
    if (!replica.isServing() && !replica.isWithheld()) {
      Operation.failOperations(operations, Failure.LOADING);
      return;
    }
    replica
        .getReadBarrier()
        .awaitCurrentState(
            () -> {
              if (!restartGate.isClosed()
                  || !restartGate.tryDelayRead(() -> submitOperations(operations))) {
                completeOperations(operations);
              }
            },
            () -> Operation.failOperations(operations, Failure.UNAVAILABLE));
  }

  /** Reads the applied state: on the caller's thread if it is cached. */
  private void completeOperations(List<? extends Operation> operations) {
    List<Operation> uncached = new ArrayList<>(0);
    for (Operation operation : operations) {
      if (tryExecuteCached(operation, Overlay.EMPTY)) {
        operation.onSuccess();
      } else {
        uncached.add(operation);
      }
    }
    runOnReadPool(
        uncached, operation -> runOperation(operation, Overlay.EMPTY, Operation::onSuccess));
  }

  /**
   * Runs {@code operations} on the leader. It knows what its unapplied entries change, so a read of
   * known keys needs only the confirmation that it still leads, and rarely waits for the
   * partition's scheduler. Keys without such a change are read meanwhile: on the caller's thread if
   * they are cached (journal/decisions/read-path.md).
   */
  public void submitToLeader(PartitionLeader leader, List<? extends Operation> operations) {
    if (!replica.isServing() || restartGate.isClosed()) {
      submitOperations(operations);
      return;
    }
    List<Operation> awaitingApply = new ArrayList<>(0);
    List<Operation> deferred = new ArrayList<>(0);
    List<Operation> uncached = new ArrayList<>(0);
    UnconfirmedReads unconfirmed = new UnconfirmedReads();
    for (Operation operation : operations) {
      List<Key> keys = operation.getKeys();
      if (keys.isEmpty() || operation.containsScript()) {
        awaitingApply.add(operation);
      } else if (hasUnappliedChange(leader, keys)) {
        deferred.add(operation);
      } else if (tryExecuteCached(operation, Overlay.EMPTY)) {
        unconfirmed.addOperation(operation);
      } else {
        uncached.add(operation);
      }
    }
    if (!awaitingApply.isEmpty()) {
      submitOperations(awaitingApply);
    }
    runOnReadPool(
        uncached, operation -> runOperation(operation, Overlay.EMPTY, unconfirmed::addOperation));
    if (awaitingApply.size() < operations.size()) {
      RaftGroup group = replica.getRaftGroup();
      group.requestLeaderReadIndex(
          index -> {
            if (index != RaftGroup.READ_FAILED && group.getStatus().term() == leader.getTerm()) {
              unconfirmed.endRound(Operation::onSuccess);
              deferred.removeIf(operation -> tryCompleteFromMemory(leader, operation, index));
              runOnReadPool(deferred, operation -> runAtIndex(leader, operation, index));
            } else {
              unconfirmed.endRound(operation -> operation.onFailure(Failure.UNAVAILABLE));
              Operation.failOperations(deferred, Failure.UNAVAILABLE);
            }
          });
    }
  }

  private static boolean hasUnappliedChange(PartitionLeader leader, List<Key> keys) {
    // The event loop must not look up thousands of keys.
    if (keys.size() > CachedRecords.MAX_KEY_COUNT) {
      return true;
    }
    long pendingGroups = UndoLog.getPendingGroups(leader);
    UnappliedChanges unapplied = leader.getPendingState().getUnappliedChanges();
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      if (SlotGroups.containsKey(pendingGroups, key) || unapplied.containsKey(key)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Executes {@code operation} if {@code overlay} and the cache hold its keys. Several keys are
   * consistent, without a snapshot, if the store has published no batch during their read.
   */
  @SuppressWarnings("ReferenceEquality") // Each batch has a new header array.
  private boolean tryExecuteCached(Operation operation, Overlay overlay) {
    List<Key> keys = operation.getKeys();
    if (keys.isEmpty() || operation.containsScript()) {
      return false;
    }
    int initialAccessNumber = accessNumber;
    ReadFilter initialFilter = filter;
    PartitionStore store = replica.getStore();
    byte[] header = store.getHeader();
    Overlay selected =
        keys.size() > 1
                && !overlay.states.isEmpty()
                && overlay.selectStates(StoreHeader.decodeHeader(header)).isEmpty()
            ? Overlay.EMPTY
            : overlay;
    boolean published =
        !SlotGroups.containsKey(initialFilter.undoGroups(), keys.getFirst())
            && !hasFilterChanged(initialFilter);
    CachedRecords records =
        CachedRecords.tryLoadRecords(store, published ? header : null, keys, selected.states);
    return records != null
        && executeOperation(
                operation, CostClass.EVENT_LOOP, records, selected, initialAccessNumber, false)
            == Outcome.SUCCEEDED
        && !hasFilterChanged(initialFilter)
        && (keys.size() == 1 || store.getHeader() == header);
  }

  /** Like {@link #runAtIndex}, but returns false instead of blocking. */
  private boolean tryCompleteFromMemory(PartitionLeader leader, Operation operation, long index) {
    List<Key> keys = operation.getKeys();
    Overlay overlay =
        keys.size() > CachedRecords.MAX_KEY_COUNT ? null : findOverlay(leader, keys, index);
    boolean executed =
        overlay != null
            && overlay.publishedGroups == SlotGroups.NONE
            && tryExecuteCached(operation, overlay);
    if (executed) {
      operation.onSuccess();
    }
    return executed;
  }

  /** Runs {@code operation} on a state that includes its keys' changes through {@code index}. */
  private void runAtIndex(PartitionLeader leader, Operation operation, long index) {
    Overlay overlay = findOverlay(leader, operation.getKeys(), index);
    if (overlay == null) {
      submitOperations(List.of(operation));
    } else {
      runOperation(operation, overlay, Operation::onSuccess);
    }
  }

  /** Returns null if a read of {@code keys} must wait until {@code index} is applied. */
  private @Nullable Overlay findOverlay(PartitionLeader leader, List<Key> keys, long index) {
    ReadFilter initialFilter = filter;
    long pendingGroups = UndoLog.getPendingGroups(leader);
    PartitionState applied = replica.getAppliedState();
    UnappliedChanges unapplied = leader.getPendingState().getUnappliedChanges();
    long publishedGroups = SlotGroups.NONE;
    long publicationIndex = 0;
    Map<Key, KeyState> committedStates = new HashMap<>();
    for (Key key : keys) {
      UnappliedChanges.Node node = unapplied.findCommittedNode(key, index);
      boolean unpublished = SlotGroups.containsKey(applied.getUnpublishedGroups(), key);
      if (SlotGroups.containsKey(pendingGroups, key)) {
        // The node may lie on either side of the transition, and a publication may quarantine.
        int group = key.getSlotGroup();
        if (node != null
            || SlotGroups.containsGroup(applied.divergence().groups(), group)
            || keys.getFirst().getSlotGroup() != group) {
          return null;
        }
        long lastIndex = unapplied.getPublicationIndex(group);
        if (unpublished && lastIndex <= index) {
          publishedGroups = SlotGroups.createMask(group);
          publicationIndex = lastIndex;
        }
      }
      if (node == null || unpublished) {
        continue;
      }
      KeyState state = findVisibleState(node.mutation);
      // The overlay lacks the pages that were changed with a header.
      if (state == null
          || (state.record() != null && PagedHeader.isHeader(state.record()))
          || node.entry.role != replica.getAppliedState().role()) {
        return null;
      }
      committedStates.put(key, state);
    }
    return hasFilterChanged(initialFilter)
        ? null
        : new Overlay(index, committedStates, publishedGroups, publicationIndex);
  }

  /** An equal filter may be a later one, with a whole repair between the two. */
  @SuppressWarnings("ReferenceEquality")
  private boolean hasFilterChanged(ReadFilter initialFilter) {
    return filter != initialFilter || initialFilter == ReadFilter.CLOSED;
  }

  /** A purge changes nothing that a client sees, so its key is read as the purged tombstone. */
  private static @Nullable KeyState findVisibleState(KeyMutation mutation) {
    KeyMetadata previous = mutation.previous();
    return mutation.next() == null && previous != null && previous.isTombstone()
        ? new KeyState(previous, null)
        : mutation.next();
  }

  private static boolean isReadable(int accessNumber) {
    return accessNumber % 2 == 0;
  }

  /**
   * Takes the elements of {@code operations}. Each is a task of its own, so none waits for the disk
   * reads of another, or stays reachable after its {@code action}.
   */
  private void runOnReadPool(List<Operation> operations, Consumer<Operation> action) {
    for (Operation operation : operations) {
      replica.getContext().readExecutor().execute(() -> action.accept(operation));
    }
    operations.clear();
  }

  private void runOperation(Operation operation, Overlay overlay, Consumer<Operation> onExecuted) {
    runOperation(operation, CostClass.READ_POOL, overlay, accessNumber, onExecuted);
  }

  private void runOperation(
      Operation operation,
      CostClass costClass,
      Overlay overlay,
      int initialAccessNumber,
      Consumer<Operation> onExecuted) {
    if (operation.isAbandoned()) {
      operation.onFailure(Failure.OVERLOADED);
      return;
    }
    boolean snapshotRequired =
        operation.getKeys().size() > 1
            || operation.containsScript()
            || overlay.publishedGroups != SlotGroups.NONE;
    Outcome outcome =
        executeOperation(
            operation, costClass, null, overlay, initialAccessNumber, snapshotRequired);
    if (outcome == Outcome.SNAPSHOT_REQUIRED) {
      outcome = executeOperation(operation, costClass, null, overlay, initialAccessNumber, true);
    }
    switch (outcome) {
      case TOO_SLOW, TOO_LARGE -> {
        boolean tooSlow = outcome == Outcome.TOO_SLOW;
        CostClass nextClass =
            tooSlow && costClass == CostClass.READ_POOL && operation.containsScript()
                ? CostClass.SCRIPT
                : costClass.selectNextClass(tooSlow);
        ReplicaContext context = replica.getContext();
        operation.onDeferred();
        context
            .permits()
            .getClassPermits(nextClass)
            .reads()
            .submitRead(
                context.readExecutor(),
                operation,
                () -> runOperation(operation, nextClass, overlay, initialAccessNumber, onExecuted));
      }
      case SUCCEEDED -> onExecuted.accept(operation);
      case EXPIRED_KEY_READ ->
          replica.getScheduler().execute(() -> handleExpiredKey(operation, onExecuted));
      case KEY_QUARANTINED -> operation.onFailure(Failure.DIVERGED);
      case NOT_READABLE -> operation.onFailure(Failure.LOADING);
      case FAILED, SNAPSHOT_REQUIRED -> operation.onFailure(Failure.UNAVAILABLE);
    }
  }

  /**
   * Repeats {@code operation} as a write, which deletes the key. Without a lease, another source
   * may have extended the key, so the result stands, as at a sink.
   */
  private void handleExpiredKey(Operation operation, Consumer<Operation> onExecuted) {
    if (replica.lacksWriteLease()) {
      onExecuted.accept(operation);
    } else {
      replica.submitWrites(List.of(operation));
    }
  }

  private Outcome executeOperation(
      Operation operation,
      CostClass costClass,
      @Nullable CachedRecords cachedRecords,
      Overlay overlay,
      int initialAccessNumber,
      boolean snapshotRequired) {
    if (!isReadable(initialAccessNumber) || accessNumber != initialAccessNumber) {
      return Outcome.NOT_READABLE;
    }
    PartitionStore store = replica.getStore();
    ReadFilter initialFilter = filter;
    try (PartitionSnapshot snapshot = snapshotRequired ? store.openSnapshot() : null) {
      PartitionView view = store;
      PartitionState state = replica.getAppliedState();
      Map<Key, KeyState> committedStates = overlay.states;
      if (snapshot != null) {
        StoreHeader header = StoreHeader.decodeHeader(snapshot.readHeader());
        state = overlay.selectState(header);
        view = PublishedView.createView(snapshot, state);
        committedStates = overlay.selectStates(header);
      }
      ReadKeyspace keyspace =
          new ReadKeyspace(
              view,
              replica.getRemovedKeys(),
              cachedRecords,
              committedStates,
              () -> PublishedView.countKeys(store),
              state,
              snapshot != null,
              replica.getContext().clock().getWallTimeMillis(),
              costClass.isTimeSliced(operation));
      costClass.runRead(operation, keyspace);
      if (accessNumber != initialAccessNumber || keyspace.isMetadataUncached()) {
        return Outcome.FAILED;
      }
      if (snapshot == null
          && (!initialFilter.passesRead(
                  operation.getKeys(),
                  costClass == CostClass.EVENT_LOOP
                      ? store::findCachedMetadata
                      : store::getMetadata)
              || hasFilterChanged(initialFilter))) {
        return Outcome.SNAPSHOT_REQUIRED;
      }
      return keyspace.isExpiredKeyRead() ? Outcome.EXPIRED_KEY_READ : Outcome.SUCCEEDED;
    } catch (QuarantinedKeyException _) {
      return Outcome.KEY_QUARANTINED;
    } catch (SnapshotRequiredException _) {
      return Outcome.SNAPSHOT_REQUIRED;
    } catch (TimeSliceException _) {
      return Outcome.TOO_SLOW;
    } catch (RequestBudget.RefusedException _) {
      return Outcome.TOO_LARGE;
    } catch (DamagedDataException damage) {
      replica
          .getScheduler()
          .execute(
              () -> {
                // A read that overlaps the replacement of the store proves nothing about the new
                // one.
                if (accessNumber == initialAccessNumber) {
                  replica.handleDamage(damage);
                }
              });
    } catch (RuntimeException exception) {
      LOGGER.error("a read operation failed", exception);
    }
    return Outcome.FAILED;
  }
}
