package io.headwater.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A state machine whose state is a hash of its entries. It checks the contract of its callers. */
final class HashingMachine implements StateMachine {
  private static final Duration FLUSH_DURATION = Duration.ofMillis(30);

  record State(LogPosition position, long hash) {
    static final State EMPTY = new State(LogPosition.START, 0);
  }

  Duration chunkInstallDuration = Duration.ZERO;
  int maxSliceEntryCount = 32;
  Consumer<Scheduler> sliceListener = _ -> {};
  int maxBatchEntryCount;
  int openedSnapshotCount;
  int readChunkCount;
  boolean largeChunks;
  long snapshotBytes;

  private final int nodeId;
  private final HistoryChecker checker;
  private final Scheduler scheduler;
  private State state;
  private State durableState;
  private int installCount;
  private int installedChunkCount;
  private long installedHash;
  private boolean installing;
  private boolean damaged;
  private long leaderTerm;
  private int flushCount;

  HashingMachine(int nodeId, HistoryChecker checker, Scheduler scheduler, State initialState) {
    this.nodeId = nodeId;
    this.checker = checker;
    this.scheduler = scheduler;
    this.state = initialState;
    this.durableState = initialState;
  }

  @Override
  public int applyEntries(List<Entry> entries) {
    maxBatchEntryCount = Math.max(maxBatchEntryCount, entries.size());
    assertFalse(installing, "entries applied during an installation");
    // The hash varies the length of the slices without drawing from the simulation's generator.
    int entryCount = Math.min(entries.size(), 1 + Math.floorMod(state.hash(), maxSliceEntryCount));
    for (Entry entry : damaged ? List.<Entry>of() : entries.subList(0, entryCount)) {
      assertEquals(state.position().index() + 1, entry.position().index());
      checker.checkApplied(entry);
      state = new State(entry.position(), HistoryChecker.hashEntry(state.hash(), entry));
      checker.checkState(state.position(), state.hash());
    }
    sliceListener.accept(scheduler);
    return entryCount;
  }

  @Override
  public void onLeadershipGained(long term) {
    assertEquals(0, leaderTerm, "onLeadershipLost was not called");
    assertFalse(installing, "leadership gained during an installation");
    if (!damaged) {
      checker.checkLeadership(nodeId, term, state.position());
    }
    leaderTerm = term;
  }

  @Override
  public void onLeadershipLost() {
    assertTrue(leaderTerm > 0, "onLeadershipGained was not called");
    leaderTerm = 0;
  }

  @Override
  public void flushState(Consumer<LogPosition> callback) {
    flushCount++;
    State flushedState = state;
    int startInstallCount = installCount;
    scheduler.schedule(
        FLUSH_DURATION,
        () -> {
          if (installCount == startInstallCount) {
            durableState = flushedState;
          }
          callback.accept(flushedState.position());
        });
  }

  /** Varies at random. */
  @Override
  public long getStateBytes() {
    return Math.floorMod(state.hash(), 100L);
  }

  /** The snapshot has one chunk for each byte of the hash. */
  @Override
  public CompletableFuture<SnapshotReader> openSnapshot() {
    openedSnapshotCount++;
    State copy = state;
    return CompletableFuture.completedFuture(
        new SnapshotReader() {
          private int chunkCount;

          @Override
          public LogPosition getPosition() {
            return copy.position();
          }

          @Override
          public long getByteCount() {
            return snapshotBytes;
          }

          @Override
          public boolean isNextChunkLarge() {
            return largeChunks && chunkCount < Long.BYTES;
          }

          @Override
          public byte[] readChunk() {
            readChunkCount += chunkCount < Long.BYTES ? 1 : 0;
            return chunkCount == Long.BYTES
                ? null
                : new byte[] {(byte) (copy.hash() >>> (8 * chunkCount++))};
          }

          @Override
          public void close() {}
        });
  }

  @Override
  public byte[] beginInstall() {
    assertEquals(0, leaderTerm, "installation on a leader");
    installCount++;
    installing = true;
    damaged = false;
    installedChunkCount = 0;
    installedHash = 0;
    state = State.EMPTY;
    durableState = State.EMPTY;
    return new byte[0];
  }

  @Override
  public void installChunk(byte[] chunk, Runnable callback) {
    assertTrue(installing);
    installedHash |= (chunk[0] & 0xFFL) << (8 * installedChunkCount++);
    if (chunkInstallDuration.isZero()) {
      callback.run();
    } else {
      scheduler.schedule(chunkInstallDuration, callback);
    }
  }

  @Override
  public void finishInstall(LogPosition position, Runnable callback) {
    assertEquals(Long.BYTES, installedChunkCount);
    checker.checkState(position, installedHash);
    installing = false;
    state = new State(position, installedHash);
    flushState(_ -> callback.run());
  }

  /** Ignores entries until the next installation. */
  void markDamaged() {
    damaged = true;
  }

  boolean isUsable() {
    return !damaged && !installing;
  }

  State getState() {
    return state;
  }

  State getDurableState() {
    return durableState;
  }

  /** Returns the term in which this machine leads, or 0. */
  long getLeaderTerm() {
    return leaderTerm;
  }

  int getInstallCount() {
    return installCount;
  }

  int getFlushCount() {
    return flushCount;
  }
}
