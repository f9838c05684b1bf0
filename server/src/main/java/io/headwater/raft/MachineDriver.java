package io.headwater.raft;

import io.headwater.runtime.HeapBudget;
import io.headwater.runtime.Scheduler;
import io.headwater.wal.GroupLog;
import io.headwater.wal.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a {@link StateMachine} on its own scheduler. Committed entries beyond a byte window stay in
 * the log until the machine has room for them.
 */
final class MachineDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(MachineDriver.class);
  private static final byte[] NO_PAYLOAD = new byte[0];

  /**
   * A busy follower collects this much for one store batch, or the entries of this time
   * (journal/decisions/one-worker.md).
   */
  private static final long DEFERRED_BYTES = 48 << 10;

  private static final long MAX_DEFERRAL_NANOS = 100_000_000;

  private static final int BUSY_ENTRIES_PER_TICK = 6;

  /**
   * The window for the entries that arrived during an installation. Their keys are uncached, and
   * the machine's scheduler may also run groups that this node leads
   * (journal/decisions/replica-transfer.md).
   */
  private static final long POST_INSTALL_WINDOW_BYTES = 32 << 10;

  private enum State {
    VALID,
    /** The machine applied entries that the log lost; it waits for the log to catch up. */
    AHEAD_OF_LOG,
    /** The machine is damaged, behind the log's base, or being replaced. */
    INVALID
  }

  private final GroupReplica replica;
  private final GroupLog log;
  private final StateMachine machine;
  private final Scheduler machineScheduler;
  private final MachineQueue machineQueue;
  private final LogPosition initialPosition;
  private final HeapBudget.Account memory;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean awaitingWindow = new AtomicBoolean();
  private final ReplayTracker replay = new ReplayTracker();

  /** A ring of the commit indexes at the last ticks. */
  private final long[] recentCommitIndexes = new long[Ticks.MAX_APPLY_LAG];

  private int oldestTickIndex;
  private State state = State.AHEAD_OF_LOG;
  private long dispatchedIndex;
  private long lastDispatchNanos;
  private long commitIndexAtInstall;
  private boolean reading;
  private long commitIndexAtTick;
  private long appliedIndexAtTick;
  private long verifiedIndex;
  private boolean busy;
  private int ticksWithoutSnapshotSource;

  /** Counts invalidations; results of work started before the last one are ignored. */
  private int generation;

  /** Confined to the machine's scheduler. */
  private boolean leadershipReported;

  private volatile boolean stopped;
  private volatile long appliedIndex;
  private volatile long stateBytes = StateMachine.UNKNOWN_BYTES;
  private volatile boolean measuring;

  MachineDriver(GroupReplica replica, GroupReplica.Definition definition) {
    this.replica = replica;
    this.log = replica.log;
    this.memory = replica.context.applyBudget.openAccount();
    this.machine = definition.machine();
    this.machineScheduler = definition.machineScheduler();
    this.machineQueue =
        new MachineQueue(machineScheduler, this::applyOnMachine, () -> leadershipReported);
    this.lastDispatchNanos = replica.context.getNanoTime();
    this.initialPosition = definition.appliedPosition();
  }

  void start() {
    log.setFlushRequester(this::flushState);
    compareInitialPositionWithLog();
  }

  void stop() {
    stopped = true;
    memory.closeAccount();
    generation++;
  }

  boolean isValid() {
    return state != State.INVALID;
  }

  boolean isAheadOfLog() {
    return state == State.AHEAD_OF_LOG;
  }

  /**
   * Returns whether the machine's state derives only from the log's entries up to {@code index}.
   * After an override, a later entry may be one that the group has lost.
   */
  boolean hasOnlyEntriesThrough(long index) {
    return state == State.VALID && dispatchedIndex <= index;
  }

  /** Returns whether the machine fell far behind its group and has not caught up since. */
  boolean isReplaying() {
    return state == State.VALID && replay.isReplaying();
  }

  /** Called when the log lacks committed entries, which will arrive faster than they apply. */
  void noteMissedEntries() {
    replay.startReplay();
  }

  /**
   * Returns the index that the machine had applied a full tick ago, so its report of an entry that
   * it could not apply has arrived.
   */
  long getVerifiedIndex() {
    return verifiedIndex;
  }

  /** Returns the commit index of {@link Ticks#MAX_APPLY_LAG} ago. */
  long getOverdueIndex() {
    return Math.min(recentCommitIndexes[oldestTickIndex], replica.getCommitIndex());
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the last {@link StateMachine#getStateBytes}, and starts to measure it again. */
  long pollStateBytes() {
    if (!measuring) {
      measuring = true;
      runUnlessStopped(
          () -> {
            stateBytes = machine.getStateBytes();
            measuring = false;
          });
    }
    return stateBytes;
  }

  /**
   * Returns the size that the state had when the disk became exhausted, or after a later snapshot.
   * It is unknown while the disk is not exhausted.
   */
  long pollStateBytesAtExhaustion() {
    if (!replica.context.isDiskExhausted() || state != State.VALID) {
      stateBytes = StateMachine.UNKNOWN_BYTES;
      return StateMachine.UNKNOWN_BYTES;
    }
    return stateBytes == StateMachine.UNKNOWN_BYTES ? pollStateBytes() : stateBytes;
  }

  long getDispatchedIndex() {
    return dispatchedIndex;
  }

  /** A stopped machine has skipped entries, so it must not start to lead. */
  void reportLeadershipGained(long term) {
    runUnlessStopped(
        () -> {
          leadershipReported = true;
          machine.onLeadershipGained(term);
        });
  }

  void reportLeadershipLost() {
    machineQueue.submitCall(
        () -> {
          if (leadershipReported) {
            leadershipReported = false;
            machine.onLeadershipLost();
          }
        });
  }

  void runOnMachine(Consumer<StateMachine> action) {
    machineQueue.submitCall(() -> action.accept(machine));
  }

  private void compareInitialPositionWithLog() {
    long commitIndex = replica.getCommitIndex();
    if (replica.containsPosition(initialPosition)) {
      markValidAt(initialPosition.index());
      // This normally writes nothing. Without it, all groups would block the oldest segment.
      log.requestFlush();
    } else if (commitIndex >= initialPosition.index()
        || log.getTermAt(commitIndex) > initialPosition.term()) {
      replica.invalidateState("the log does not contain its state machine's " + initialPosition);
    }
  }

  /**
   * Called before this replica starts to lead. If the winning log lacks the machine's position, all
   * logs lost committed entries, and a newer machine is the best remaining copy.
   */
  void reconcileWithLeaderLog() {
    if (state != State.AHEAD_OF_LOG) {
      return;
    }
    if (!replica.containsPosition(initialPosition)) {
      if (log.getTermAt(log.getLastIndex()) > initialPosition.term()) {
        replica.invalidateState("the log does not contain its state machine's " + initialPosition);
        return;
      }
      replica.resetLog(initialPosition, log.getConfigurationAt(initialPosition.index()));
    }
    markValidAt(initialPosition.index());
  }

  private void markValidAt(long index) {
    state = State.VALID;
    dispatchedIndex = index;
    appliedIndex = index;
    replica.advanceCommitIndex(index);
    log.markApplied(index);
    replica.markChanged();
  }

  void invalidate() {
    state = State.INVALID;
    appliedIndexAtTick = 0;
    verifiedIndex = 0;
    replay.cancelReplay();
    generation++;
    dispatchedIndex = log.getBaseIndex();
    log.resetAppliedIndex();
  }

  void handleTick() {
    long commitIndex = replica.getCommitIndex();
    busy =
        commitIndex - commitIndexAtTick >= BUSY_ENTRIES_PER_TICK
            || replica.context.requests.isBatching();
    commitIndexAtTick = commitIndex;
    recentCommitIndexes[oldestTickIndex] = commitIndex;
    oldestTickIndex = (oldestTickIndex + 1) % recentCommitIndexes.length;
    verifiedIndex = appliedIndexAtTick;
    appliedIndexAtTick = state == State.VALID ? appliedIndex : 0;
    replay.handleTick(appliedIndex, getGroupCommitIndex());
    if (state != State.INVALID
        || (replica.getRole() instanceof Follower follower && follower.hasServingLeader())) {
      ticksWithoutSnapshotSource = 0;
    } else if (++ticksWithoutSnapshotSource >= Ticks.REOPEN_INTERVAL) {
      ticksWithoutSnapshotSource = 0;
      reopenState();
    }
  }

  /**
   * The local state may be the last copy, and its read errors may have ended. It is used if the log
   * continues it. The new generation ignores the flushes of the entries that the machine discards.
   */
  private void reopenState() {
    invalidate();
    int startGeneration = generation;
    runUnlessStopped(
        () -> {
          LogPosition position = machine.reopenState();
          if (position != null) {
            runInGeneration(startGeneration, () -> resumeState(position));
          }
        });
  }

  private void resumeState(LogPosition position) {
    if (replica.containsPosition(position)) {
      LOGGER.warn("{} continues from its own state at {}: no leader has a copy", replica, position);
      runUnlessStopped(machine::resumeState);
      markValidAt(position.index());
    }
  }

  private long getGroupCommitIndex() {
    long leaderCommitIndex =
        replica.getRole() instanceof Follower follower ? follower.getLeaderCommitIndex() : 0;
    return Math.max(replica.getCommitIndex(), leaderCommitIndex);
  }

  /** Nobody waits for a follower that serves no reads, and a larger batch costs less per entry. */
  private boolean isDeferringEntries() {
    return busy
        && !replay.isReplaying()
        && replica.getRole() instanceof Follower
        && !replica.reads.hasRecentReads()
        && log.getUnappliedBytes() < DEFERRED_BYTES
        && replica.context.getNanoTime() - lastDispatchNanos < MAX_DEFERRAL_NANOS;
  }

  /** A leader's next writes wait for its entries, and at a follower only reads do. */
  private Executor selectExecutor() {
    if (!(replica.getRole() instanceof Follower)) {
      return machineScheduler::executeInBatch;
    }
    return replica.reads.hasRecentReads() ? machineScheduler : machineScheduler::executeAfterBatch;
  }

  void applyCommittedEntries() {
    if (state == State.AHEAD_OF_LOG) {
      compareInitialPositionWithLog();
    }
    long commitIndex = replica.getCommitIndex();
    long windowBytes = replica.context.getGroupWindowBytes();
    if (dispatchedIndex < commitIndexAtInstall) {
      windowBytes = Math.min(windowBytes, POST_INSTALL_WINDOW_BYTES);
    }
    while (state == State.VALID
        && !reading
        && dispatchedIndex < commitIndex
        && !isDeferringEntries()
        && hasRoom(windowBytes)) {
      if (!replica.tryReserveBatch(
          memory, log.getBatchBytes(dispatchedIndex + 1, commitIndex, windowBytes))) {
        return;
      }
      List<LogEntry> entries = log.getCachedEntries(dispatchedIndex + 1, commitIndex, windowBytes);
      if (entries != null) {
        dispatchEntries(entries);
      } else {
        reading = true;
        replay.startReplay();
        log.readEntries(
            dispatchedIndex + 1, commitIndex, windowBytes, this::dispatchEntriesFromDisk);
      }
    }
    if (!reading) {
      memory.cancelReservation();
    }
  }

  private boolean hasRoom(long windowBytes) {
    if (queuedBytes.get() < windowBytes) {
      return true;
    }
    awaitingWindow.set(true);
    return queuedBytes.get() < windowBytes;
  }

  private void dispatchEntriesFromDisk(List<LogEntry> entries) {
    reading = false;
    if (state == State.VALID
        && !entries.isEmpty()
        && entries.getFirst().index() == dispatchedIndex + 1) {

      dispatchEntries(entries);
    }
    replica.markChanged();
  }

  private void dispatchEntries(List<LogEntry> entries) {
    long lastIndex = entries.getLast().index();
    long byteCount = log.getEntryBytes(dispatchedIndex + 1, lastIndex);
    dispatchedIndex = lastIndex;
    lastDispatchNanos = replica.context.getNanoTime();
    log.markApplied(lastIndex);
    queuedBytes.addAndGet(byteCount);
    long excessBytes = replica.context.getExcessBytes(byteCount);
    memory.chargeBytes(excessBytes);
    memory.cancelReservation();
    List<StateMachine.Entry> committed = new ArrayList<>(entries.size());
    for (LogEntry entry : entries) {
      var position = new LogPosition(entry.term(), entry.index());
      committed.add(new StateMachine.Entry(position, getPayload(entry)));
    }
    machineQueue.submitEntries(
        committed, selectExecutor(), () -> releaseWindow(byteCount, excessBytes));
    if (replica.getRole() instanceof Leader leader) {
      leader.noteEntriesDispatched(lastIndex);
    }
  }

  private int applyOnMachine(List<StateMachine.Entry> entries) {
    if (stopped) {
      return entries.size();
    }
    int appliedCount = machine.applyEntries(entries);
    appliedIndex = entries.get(appliedCount - 1).position().index();
    return appliedCount;
  }

  private void releaseWindow(long byteCount, long excessBytes) {
    memory.releaseBytes(excessBytes);
    queuedBytes.addAndGet(-byteCount);
    if (awaitingWindow.getAndSet(false)) {
      replica.context.scheduler.execute(replica::markChanged);
    }
  }

  private static byte[] getPayload(LogEntry entry) {
    return entry.configuration() ? NO_PAYLOAD : entry.payload();
  }

  private void flushState() {
    int startGeneration = generation;
    runUnlessStopped(
        () ->
            machine.flushState(
                position ->
                    runInGeneration(startGeneration, () -> log.markFlushed(position.index()))));
  }

  /** Discards the state, which a snapshot at {@code position}, contained in the log, replaces. */
  void beginInstall(LogPosition position, Consumer<byte[]> tokenCallback) {
    invalidate();
    dispatchedIndex = position.index();
    log.markFlushed(position.index());
    int startGeneration = generation;
    runUnlessStopped(
        () -> {
          byte[] resumeToken = machine.beginInstall();
          runInGeneration(startGeneration, () -> tokenCallback.accept(resumeToken));
        });
  }

  void installChunk(byte[] chunk, Runnable callback) {
    int startGeneration = generation;
    runUnlessStopped(
        () -> machine.installChunk(chunk, () -> runInGeneration(startGeneration, callback)));
  }

  void finishInstall(LogPosition position, Runnable callback) {
    int startGeneration = generation;
    Runnable completion =
        () -> {
          markValidAt(position.index());
          commitIndexAtInstall = getGroupCommitIndex();
          callback.run();
        };
    runUnlessStopped(
        () -> machine.finishInstall(position, () -> runInGeneration(startGeneration, completion)));
  }

  private void runUnlessStopped(Runnable task) {
    machineQueue.submitCall(
        () -> {
          if (!stopped) {
            task.run();
          }
        });
  }

  /** Runs {@code task} on the consensus scheduler, unless the state was invalidated meanwhile. */
  private void runInGeneration(int expectedGeneration, Runnable task) {
    replica.context.scheduler.execute(
        () -> {
          if (generation == expectedGeneration) {
            task.run();
          }
        });
  }
}
