package io.headwater.storage;

import io.headwater.record.Key;
import io.headwater.storage.recent.ChangedKeyLog;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Holds a partition's batches on the heap until a checkpoint writes them to the engine, and shows
 * the engine as if it had them already (journal/decisions/write-back.md). New batches join the
 * <i>active</i> changes. A checkpoint <i>freezes</i> those, and drops them once the engine holds
 * them.
 *
 * <p>Reads are thread-safe and see published batches only. All other methods need the partition's
 * lock. This object's own lock orders snapshots with the start and the end of a checkpoint.
 */
final class WriteBuffer implements EngineView {
  /** The {@code view} after one batch, which had {@code header} and {@code queueRange}. */
  static final class Snapshot implements AutoCloseable {
    final BufferedView view;
    final byte @Nullable [] header;
    final QueueRange queueRange;
    private final SharedSnapshot stored;
    private final LongSupplier heapBytes;
    private final AtomicBoolean closed = new AtomicBoolean();

    private Snapshot(
        byte @Nullable [] header,
        QueueRange queueRange,
        BufferedView view,
        SharedSnapshot stored,
        LongSupplier heapBytes) {
      this.header = header;
      this.queueRange = queueRange;
      this.view = view;
      this.stored = stored;
      this.heapBytes = heapBytes;
    }

    /** Returns the size of the changes that it references. Only for the committing thread. */
    long getHeapBytes() {
      return heapBytes.getAsLong();
    }

    /** See {@link PartitionSnapshot#openCheckpointSnapshot}. */
    Snapshot openCheckpointSnapshot() {
      var keyLog = new KeyChangeLog();
      var noChanges =
          new BufferedChanges(
              keyLog, keyLog.getEndAddress(), RowChanges.NONE, new ChangedKeyLog(false));
      return new Snapshot(
          null,
          QueueRange.EMPTY,
          new BufferedView(noChanges, stored.snapshot),
          stored.addReference(),
          () -> 0);
    }

    @Override
    public void close() {
      if (!closed.getAndSet(true)) {
        stored.releaseReference();
      }
    }
  }

  private record SharedSnapshot(Engine.Snapshot snapshot, AtomicInteger referenceCount) {
    SharedSnapshot(Engine engine) {
      this(engine.openSnapshot(), new AtomicInteger(1));
    }

    SharedSnapshot addReference() {
      referenceCount.incrementAndGet();
      return this;
    }

    void releaseReference() {
      if (referenceCount.decrementAndGet() == 0) {
        snapshot.close();
      }
    }
  }

  /** Patches must apply once, so {@code stored} is the engine from before it gets the changes. */
  private record Frozen(BufferedChanges changes, SharedSnapshot stored, long heapBytes) {}

  private record State(
      BufferedChanges active,
      @Nullable Frozen frozen,
      byte @Nullable [] header,
      QueueRange queueRange) {}

  private final Engine engine;
  private KeyChangeLog keyLog = new KeyChangeLog();
  private RowChanges stateRows = RowChanges.NONE;
  private ChangedKeyLog changedKeys = new ChangedKeyLog(false);
  private volatile State state;

  WriteBuffer(Engine engine) {
    this.engine = engine;
    state = new State(captureChanges(), null, null, QueueRange.EMPTY);
  }

  /** See {@link KeyChangeLog#prefetchEntries}. */
  void prefetchKeys(long[] keyHashes) {
    keyLog.prefetchEntries(keyHashes);
  }

  void changeKey(KeyWrite write) {
    keyLog.appendChange(write);
  }

  /** Returns the log of the active changes for {@link Table#RECENT_CHANGES}. */
  ChangedKeyLog getChangedKeys() {
    return changedKeys;
  }

  /** Empties the index of recent changes, with its buffered part. */
  void clearRecentChanges() {
    Section section = Table.RECENT_CHANGES.getSection();
    stateRows = stateRows.deleteRange(section.getStartKey(), section.getEndKey());
    changedKeys = new ChangedKeyLog(true);
  }

  void changeRows(UnaryOperator<RowChanges> change) {
    stateRows = change.apply(stateRows);
  }

  /** Shows the changes so far to readers, all at once. */
  void publishBatch(byte @Nullable [] header, QueueRange queueRange) {
    Frozen frozen = state.frozen;
    state = new State(captureChanges(), frozen, header, queueRange);
  }

  /** Returns the active changes and starts new ones. There must be no frozen changes. */
  synchronized BufferedChanges freezeChanges() {
    Frozen frozen = new Frozen(state.active, new SharedSnapshot(engine), getHeapBytes());
    restartChanges(frozen);
    return frozen.changes;
  }

  /** Call this once the engine holds the frozen changes. */
  synchronized void dropFrozenChanges() {
    State previous = state;
    state = new State(previous.active, null, previous.header, previous.queueRange);
    if (previous.frozen != null) {
      previous.frozen.stored.releaseReference();
    }
  }

  /** Discards all changes. No checkpoint may be running. */
  synchronized void discardChanges() {
    Frozen frozen = state.frozen;
    restartChanges(frozen);
    dropFrozenChanges();
  }

  /** Returns the size of the active and the frozen changes. */
  long getHeapBytes() {
    Frozen frozen = state.frozen;
    return keyLog.getHeapBytes()
        + stateRows.getHeapBytes()
        + changedKeys.getHeapBytes()
        + (frozen == null ? 0 : frozen.heapBytes);
  }

  /** Returns about how much heap the checkpoint of the active changes needs beside them. */
  long getCheckpointBytes() {
    return keyLog.getCheckpointBytes() + stateRows.getHeapBytes();
  }

  byte @Nullable [] getHeader() {
    return state.header;
  }

  QueueRange getQueueRange() {
    return state.queueRange;
  }

  /** Returns false only if the active changes have none of {@code key}. Thread-safe. */
  boolean mayHaveActiveChange(Key key) {
    return state.active.keyLog().mayHaveChangedSince(key, HashIndex.ABSENT + 1);
  }

  /** Returns a condition that is false once a change of {@code key} follows those published now. */
  BooleanSupplier watchKey(Key key) {
    BufferedChanges start = state.active;
    return () -> isUnchangedSince(start, key);
  }

  /** Returns false if a change of {@code key} may follow the active changes {@code start}. */
  boolean isUnchangedSince(BufferedChanges start, Key key) {
    return state.active.keyLog().equals(start.keyLog())
        && !start.keyLog().mayHaveChangedSince(key, start.endAddress());
  }

  /**
   * Returns a view for point reads that needs no engine snapshot. If a checkpoint overlaps its use,
   * a record that it gives may fail its hash; the caller must then read again in a snapshot.
   */
  BufferedView getCurrentView() {
    return createView(state, engine);
  }

  /** Like {@link #getCurrentView}, over the engine's {@link MemoryView}. */
  BufferedView getCurrentMemoryView() {
    return createView(state, engine.getMemoryView());
  }

  @Override
  public byte @Nullable [] getValue(Family family, byte[] key) {
    try (Snapshot snapshot = openSnapshot()) {
      return snapshot.view.getValue(family, key);
    }
  }

  @Override
  public Cursor openCursor(Family family, byte[] startKey, byte[] endKey) {
    Snapshot snapshot = openSnapshot();
    Cursor cursor = snapshot.view.openCursor(family, startKey, endKey);
    return new RowCursor() {
      @Override
      @Nullable Row readNextRow() {
        return readRow(cursor);
      }

      @Override
      public void close() {
        cursor.close();
        snapshot.close();
      }
    };
  }

  @Override
  public void runReads(int count, IntConsumer read) {
    engine.runReads(count, read);
  }

  synchronized Snapshot openSnapshot() {
    State current = state;
    SharedSnapshot stored =
        current.frozen == null ? new SharedSnapshot(engine) : current.frozen.stored.addReference();
    BufferedChanges active = current.active;
    long frozenBytes = current.frozen == null ? 0 : current.frozen.heapBytes;
    return new Snapshot(
        current.header,
        current.queueRange,
        createView(current, stored.snapshot),
        stored,
        () -> frozenBytes + active.getHeapBytes());
  }

  private static BufferedView createView(State source, EngineView stored) {
    EngineView belowActive =
        source.frozen == null ? stored : new BufferedView(source.frozen.changes, stored);
    return new BufferedView(source.active, belowActive);
  }

  private void restartChanges(@Nullable Frozen frozen) {
    keyLog = new KeyChangeLog();
    changedKeys = new ChangedKeyLog(false);
    stateRows = RowChanges.NONE;
    State previous = state;
    state = new State(captureChanges(), frozen, previous.header, previous.queueRange);
  }

  private BufferedChanges captureChanges() {
    return new BufferedChanges(keyLog, keyLog.getEndAddress(), stateRows, changedKeys);
  }
}
