package io.headwater.partition.write;

import io.headwater.keyspace.Failure;
import io.headwater.keyspace.Operation;
import io.headwater.keyspace.TimeSliceException;
import io.headwater.keyspace.WorkMeter;
import io.headwater.partition.leader.EntryReservation;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.leader.PendingState;
import io.headwater.partition.leader.UncachedKeyException;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.runtime.Clock;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.KeyReads;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the write operations of one Raft term into log entries. */
public final class WritePipeline {
  private static final Logger LOGGER = LoggerFactory.getLogger(WritePipeline.class);

  /** Further operations wait, and so share the next entry. */
  private static final int MAX_ENTRIES_IN_FLIGHT = 4;

  /** Beyond this many, an entry is proposed only for {@link #MIN_PIPELINED_OPERATIONS}. */
  private static final int MAX_SMALL_ENTRIES_IN_FLIGHT = 2;

  private static final int MIN_PIPELINED_OPERATIONS = 8;
  private static final int MAX_ENTRY_OPERATIONS = 64;
  private static final int MAX_ENTRY_KEY_READS = 2048;
  private static final long MAX_ENTRY_HEAP_BYTES = 3 << 20;
  private static final int MAX_WAITING_OPERATIONS = 1 << 15;

  /** Leaves room for the entry's earlier operations within the limit of a Raft payload. */
  private static final long MAX_OPERATION_ENTRY_BYTES = 74 << 20;

  private final PartitionLeader leader;
  private final WriteObserver observer;
  private final EntryReservation memory;
  private final KeyExpirer expirer;
  private final PageReclaimer reclaimer;
  private final LargeOperations largeOperations;
  private final Deque<Operation> waitingOperations = new ArrayDeque<>();

  /** By unapplied entry. The thread that removes an operation completes it. */
  private final Deque<Queue<Operation>> proposedOperations = new ArrayDeque<>();

  private boolean proposalScheduled;
  private boolean waitingForMemory;

  private boolean closing;
  private @Nullable Runnable onDrained;

  public WritePipeline(PartitionLeader leader, WriteObserver observer) {
    this.leader = leader;
    this.observer = observer;
    this.memory = new EntryReservation(leader, this::resumeProposals);
    this.expirer =
        new KeyExpirer(leader, batch -> submitOperations(List.of(batch)), this::submitFirst);
    this.reclaimer = new PageReclaimer(leader, this::submitFirst, this::isGuard);
    this.largeOperations =
        new LargeOperations(
            leader,
            observer,
            reclaimer,
            operations -> {
              operations.reversed().forEach(waitingOperations::addFirst);
              scheduleProposal();
            });
  }

  private boolean isGuard(Key garbageRow) {
    return largeOperations.isGuard(garbageRow);
  }

  public void submitOperations(List<? extends Operation> operations) {
    if (closing || waitingOperations.size() >= MAX_WAITING_OPERATIONS) {
      Operation.failOperations(operations, closing ? Failure.NOT_LEADER : Failure.OVERLOADED);
      return;
    }
    waitingOperations.addAll(operations);
    scheduleProposal();
  }

  /**
   * Puts {@code deletion} ahead of the waiting operations, except one that has requested memory.
   */
  private void submitFirst(Operation deletion) {
    if (closing) {
      deletion.onFailure(Failure.NOT_LEADER);
      return;
    }
    Operation requester = waitingForMemory ? waitingOperations.poll() : null;
    waitingOperations.addFirst(deletion);
    if (requester != null) {
      waitingOperations.addFirst(requester);
    }
    scheduleProposal();
  }

  /**
   * Refuses new operations, and runs {@code callback} once none can take effect any more. A large
   * operation fails, with all that are not yet proposed, because every slot would wait for it.
   */
  public void drainOperations(Runnable callback) {
    closing = true;
    onDrained = callback;
    scheduleProposal();
  }

  /** Fails every unfinished operation, because the leadership has ended. */
  public void abortOperations() {
    memory.closeReservation();
    for (Queue<Operation> operations : proposedOperations) {
      completeOperations(operations, operation -> operation.onFailure(Failure.UNKNOWN_OUTCOME));
    }
    proposedOperations.clear();
    abortUnproposedOperations();
  }

  private void abortUnproposedOperations() {
    largeOperations.abortOperations();
    Operation.failOperations(waitingOperations, Failure.NOT_LEADER);
    waitingOperations.clear();
  }

  private static void completeOperations(
      Queue<Operation> operations, Consumer<Operation> completion) {
    for (Operation operation; (operation = operations.poll()) != null; ) {
      completion.accept(operation);
    }
  }

  /**
   * Proposes in a task of its own, so that operations already in the scheduler's queue join the
   * entry.
   */
  private void scheduleProposal() {
    if (!proposalScheduled && (closing || !waitingOperations.isEmpty())) {
      proposalScheduled = true;
      leader.getScheduler().execute(this::proposeOperations);
    }
  }

  private void proposeOperations() {
    proposalScheduled = false;
    if (closing && !largeOperations.isIdle()) {
      abortUnproposedOperations();
    }
    Failure refusal = leader.getWriteFailure();
    if (refusal != null) {
      List<Operation> refused = List.copyOf(waitingOperations);
      waitingOperations.clear();
      Operation.failOperations(refused, refusal);
      refused.forEach(largeOperations::releaseResult);
      memory.cancelReservation();
    }
    int maxEntryCount =
        waitingOperations.size() < MIN_PIPELINED_OPERATIONS
            ? MAX_SMALL_ENTRIES_IN_FLIGHT
            : MAX_ENTRIES_IN_FLIGHT;
    if (waitingForMemory) {
      return;
    }
    if (!waitingOperations.isEmpty() && proposedOperations.size() < maxEntryCount) {
      proposeEntry();
      scheduleProposal();
    } else if (onDrained != null && proposedOperations.isEmpty()) {
      onDrained.run();
      onDrained = null;
    }
  }

  private void resumeProposals() {
    waitingForMemory = false;
    if (waitingOperations.isEmpty()) {
      memory.cancelReservation();
    }
    scheduleProposal();
  }

  /** Loads those keys of the next entry that are in memory. */
  private void prefetchKeys() {
    KeyReads reads = new KeyReads();
    int keyCount = 0;
    Iterator<Operation> upcoming = waitingOperations.iterator();
    for (int count = 0;
        count < MAX_ENTRY_OPERATIONS && keyCount < MAX_ENTRY_KEY_READS && upcoming.hasNext();
        count++) {
      Operation operation = upcoming.next();
      if (largeOperations.needsKeyReads(operation) && largeOperations.mayDeferReads(operation)) {
        keyCount += operation.getKeys().size();
        Prefetcher.addReads(operation, reads);
      }
    }
    PendingState pending = leader.getPendingState();
    pending.runFromMemory(() -> pending.prefetchKeys(reads));
  }

  /**
   * Runs {@code operation} on the partition's scheduler, unless {@code keyspace} is its result
   * already. Returns the units of work.
   *
   * @throws UncachedKeyException if it should wait for the disk on the read pool instead
   */
  private long executeOperation(Operation operation, WriteKeyspace keyspace, boolean executed) {
    PendingState pending = leader.getPendingState();
    long maxUnits =
        keyspace.isTimeSliced() ? WorkMeter.SHARED_THREAD_UNITS : WorkMeter.UNLIMITED_UNITS;
    if (largeOperations.mayDeferReads(operation)) {
      return WorkMeter.runWithLimit(
          maxUnits,
          () ->
              pending.runFromMemory(
                  () -> {
                    operation.execute(keyspace);
                    if (keyspace.checkLimits() == null) {
                      keyspace.loadChangedKeys();
                    }
                  }));
    }
    if (largeOperations.needsKeyReads(operation)) {
      KeyReads reads = new KeyReads();
      Prefetcher.addReads(operation, reads);
      pending.prefetchKeys(reads);
    }
    return executed ? 0 : WorkMeter.runWithLimit(maxUnits, () -> operation.execute(keyspace));
  }

  /**
   * Repeats the first waiting operation after other operations have deleted {@code expiredKeys}, so
   * that those deletes do not count toward its limits.
   */
  private void repeatAfterExpiry(List<Key> expiredKeys) {
    Operation operation = waitingOperations.remove();
    largeOperations.suspendOperation(operation);
    expirer.deleteKeys(expiredKeys, () -> largeOperations.resumeOperation(operation));
  }

  private void proposeEntry() {
    prefetchKeys();
    Clock clock = leader.getReplica().getContext().clock();
    long timeMillis = clock.getWallTimeMillis();
    Queue<Operation> accepted = new ConcurrentLinkedQueue<>();
    int acceptedCount = 0;
    int keyCount = 0;
    long entryUnits = 0;
    proposedOperations.add(accepted);
    while (!waitingOperations.isEmpty()
        && acceptedCount < MAX_ENTRY_OPERATIONS
        && keyCount < MAX_ENTRY_KEY_READS
        && entryUnits < WorkMeter.SHARED_THREAD_UNITS
        && leader.getEntryBuilder().getEntryHeapBytes() < MAX_ENTRY_HEAP_BYTES) {
      Operation operation = waitingOperations.element();
      if (!largeOperations.hasResult(operation) && operation.isAbandoned()) {
        waitingOperations.remove().onFailure(Failure.OVERLOADED);
        continue;
      }
      keyCount += largeOperations.needsKeyReads(operation) ? operation.getKeys().size() : 0;
      if (largeOperations.tryDefer(operation)) {
        waitingOperations.remove();
        continue;
      }
      WriteKeyspace executed = largeOperations.findResult(operation);
      WriteKeyspace keyspace =
          executed != null
              ? executed
              : new WriteKeyspace(
                  leader,
                  leader.getPendingState(),
                  timeMillis,
                  !largeOperations.hasResult(operation));
      Failure failure;
      long byteCount = 0;
      try {
        entryUnits += executeOperation(operation, keyspace, executed != null);
        failure = keyspace.checkLimits();
        if (failure == null) {
          byteCount = keyspace.countBytes();
          failure =
              byteCount > MAX_OPERATION_ENTRY_BYTES ? Failure.TOO_LARGE : operation.findRefusal();
        }
      } catch (TimeSliceException _) {
        largeOperations.deferSlowOperation(waitingOperations.remove());
        break;
      } catch (UncachedKeyException miss) {
        largeOperations.deferUncachedOperation(waitingOperations.remove(), miss.key);
        break;
      } catch (DamagedDataException damage) {
        throw damage;
      } catch (RuntimeException exception) {
        // Stopping the node would let one command stop each leader in turn.
        LOGGER.error("a write operation failed and changed nothing", exception);
        failure = Failure.UNAVAILABLE;
      }
      List<Key> expiredKeys = failure == Failure.TOO_LARGE ? keyspace.getExpiredKeys() : List.of();
      if (!expiredKeys.isEmpty()) {
        repeatAfterExpiry(expiredKeys);
        break;
      }
      if (failure == null && largeOperations.tryLogSpilledPages(operation)) {
        waitingOperations.remove();
        continue;
      }
      if (failure != null) {
        waitingOperations.remove().onFailure(failure);
      } else if (memory.tryReserve(keyspace.getChangeCount(), byteCount)) {
        Version startPosition = leader.getPendingState().getState().position();
        keyspace.writeChanges(observer, operation);
        Version position = leader.getPendingState().getState().position();
        if (position.equals(startPosition)) {
          leader.recordUnchangedWrite();
        }
        operation.setPosition(position);
        accepted.add(waitingOperations.remove());
        acceptedCount++;
      } else {
        // The result is dropped, and the operation runs again.
        waitingForMemory = true;
        break;
      }
      largeOperations.releaseResult(operation);
      if (failure == null) {
        expirer.addExpiringRecords(keyspace.getExpiringRecordCount());
        reclaimer.addCreatedPages(keyspace.getCreatedPageCount());
      }
      if (operation.containsScript()
          && clock.getWallTimeMillis() - timeMillis > Operation.SCRIPT_TIME_SLICE.toMillis()) {
        break;
      }
    }
    if (accepted.isEmpty()) {
      proposedOperations.removeLast();
    } else {
      // An entry without changes still proves that this replica led when the operations read.
      leader
          .getEntryBuilder()
          .commitEntry(
              () -> completeOperations(accepted, Operation::onSuccess),
              () -> {
                proposedOperations.remove();
                scheduleProposal();
              });
    }
    if (!waitingForMemory) {
      memory.cancelReservation();
    }
  }
}
