package io.headwater.storage;

import io.headwater.hashtree.TreeSummary;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.record.Version;
import io.headwater.runtime.BackgroundExecutor;
import io.headwater.storage.EnginePartitionStore.TreeSnapshot;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a partition that verifies each record against its hash, records against metadata,
 * and recomputed leaves against the hash tree, while writes continue. Each step checks a few leaves
 * in a snapshot of its own, in as many short tasks as it needs. The pass then verifies the
 * checksums of all other rows.
 */
public final class Scrubber {
  /**
   * Called on background threads, one call at a time. Unless the pass is cancelled, it ends with
   * either {@link #onFinished} or {@link #onDamageFound}.
   */
  public interface Listener {
    /**
     * The leaves below {@code nextLeaf}, of {@link Key#LEAF_COUNT}, are intact.
     *
     * @param keyCount the number of records that this pass has verified
     */
    default void onProgress(int nextLeaf, long keyCount) {}

    /** The replica must be replaced. */
    void onDamageFound(String cause);

    default void onFinished() {}
  }

  /** About two milliseconds of reading, decompressing and hashing. */
  private static final int TASK_BYTES = 512 << 10;

  private static final int MAX_STEP_LEAVES = 512;

  private final EnginePartitionStore store;
  private final BackgroundExecutor executor;
  private final Listener listener;
  private byte[] nextRowKey;
  private boolean finished;
  private int nextLeaf;
  private long verifiedKeyCount;
  private @Nullable Step step;
  private volatile boolean cancelled;

  private Scrubber(
      EnginePartitionStore store, int firstLeaf, BackgroundExecutor executor, Listener listener) {
    this.store = store;
    this.nextLeaf = firstLeaf;
    this.nextRowKey = RowKeys.getPartitionStart();
    this.executor = executor;
    this.listener = listener;
  }

  /**
   * Starts a pass. Thread-safe.
   *
   * @param store a partition of an {@link EngineNodeStore}
   * @param firstLeaf 0, or the {@code nextLeaf} that an interrupted pass reported last
   */
  public static Scrubber startPass(
      PartitionStore store, int firstLeaf, BackgroundExecutor executor, Listener listener) {
    if (firstLeaf < 0 || firstLeaf > Key.LEAF_COUNT) {
      throw new IllegalArgumentException(
          "firstLeaf=%d must be between 0 and %d".formatted(firstLeaf, Key.LEAF_COUNT));
    }
    Scrubber scrubber = new Scrubber((EnginePartitionStore) store, firstLeaf, executor, listener);
    executor.submitDeferrable(scrubber::runTask);
    return scrubber;
  }

  /** Ends the pass at its next task. Thread-safe. */
  public void cancelPass() {
    cancelled = true;
  }

  private long runTask() {
    if (cancelled) {
      closeStep();
      return 0;
    }
    if (finished) {
      listener.onFinished();
      return 0;
    }
    long readBytes;
    try {
      readBytes = nextLeaf < Key.LEAF_COUNT ? continueStep() : verifyNextRows();
    } catch (DamagedDataException exception) {
      closeStep();
      listener.onDamageFound(String.valueOf(exception.getMessage()));
      return TASK_BYTES;
    }
    executor.submitDeferrable(this::runTask);
    return readBytes;
  }

  private long continueStep() {
    if (step == null) {
      step =
          new Step(new LeafRange(nextLeaf, Math.min(Key.LEAF_COUNT, nextLeaf + MAX_STEP_LEAVES)));
    }
    Step current = step;
    long startBytes = current.readBytes;
    while (current.readBytes - startBytes < TASK_BYTES) {
      StateCursor.Entry entry = current.cursor.readEntry();
      if (entry == null) {
        verifiedKeyCount += current.verifyLeaves();
        nextLeaf = current.range.end();
        closeStep();
        listener.onProgress(nextLeaf, verifiedKeyCount);
        break;
      }
      current.addEntry(entry);
    }
    return current.readBytes - startBytes;
  }

  private long verifyNextRows() {
    long readBytes = 0;
    try (EnginePartitionSnapshot snapshot = store.openSnapshot();
        EngineView.Cursor cursor =
            snapshot.openRowCursor(Family.STATE, nextRowKey, Section.FORMAT.getStartKey())) {
      while (readBytes < TASK_BYTES) {
        Row row = RowCursor.readRow(cursor);
        if (row == null) {
          finished = true;
          break;
        }
        RowChecksums.verifyChecksum(row.key(), row.value());
        nextRowKey = RowKeys.getSuccessor(row.key());
        readBytes += row.key().length + row.value().length + StateCursor.METADATA_BYTES;
      }
    }
    return readBytes;
  }

  private void closeStep() {
    if (step != null) {
      step.cursor.close();
      step.treeSnapshot.snapshot().close();
      step = null;
    }
  }

  /** The verification of {@code range} in one snapshot. */
  private final class Step {
    private static final TreeSummary EMPTY_LEAF =
        new TreeSummary(RecordHash.ZERO, 0, 0, 0, Version.ZERO);

    private final LeafRange range;
    private final TreeSnapshot treeSnapshot;
    private final StateCursor cursor;
    private final TreeSummary[] recomputedLeaves;
    private long readBytes;

    /** Takes the first leaves of {@code candidates} that fill one task. */
    Step(LeafRange candidates) {
      treeSnapshot = store.openTreeSnapshot(candidates);
      int leafCount = 0;
      for (long byteCount = 0;
          leafCount < candidates.getLeafCount() && byteCount < TASK_BYTES;
          leafCount++) {
        TreeSummary leaf = treeSnapshot.leaves().get(leafCount);
        byteCount += leaf.recordBytes() + leaf.getRecordCount() * StateCursor.METADATA_BYTES;
      }
      range = new LeafRange(candidates.start(), candidates.start() + leafCount);
      cursor = treeSnapshot.snapshot().openStateCursor(range);
      recomputedLeaves = new TreeSummary[range.getLeafCount()];
      Arrays.fill(recomputedLeaves, EMPTY_LEAF);
    }

    void addEntry(StateCursor.Entry entry) {
      KeyMetadata metadata = entry.state().metadata();
      int index = entry.key().getLeaf() - range.start();
      int recordCount = metadata.isTombstone() ? 0 : 1;
      TreeSummary sum = recomputedLeaves[index];
      recomputedLeaves[index] =
          new TreeSummary(
              sum.hash().add(metadata.hash()),
              sum.keyCount() + (entry.key().hasSuffix() ? 0 : recordCount),
              sum.subRowCount() + (entry.key().hasSuffix() ? recordCount : 0),
              sum.recordBytes() + metadata.recordBytes(),
              Version.max(sum.maxVersion(), metadata.version()));
      readBytes += entry.getSizeBytes();
    }

    /** Returns the number of records in the range. */
    long verifyLeaves() {
      List<TreeSummary> storedLeaves = treeSnapshot.leaves();
      long keyCount = 0;
      for (int index = 0; index < recomputedLeaves.length; index++) {
        TreeSummary stored = storedLeaves.get(index);
        TreeSummary recomputed = recomputedLeaves[index];
        if (!stored.hash().equals(recomputed.hash())
            || stored.keyCount() != recomputed.keyCount()
            || stored.subRowCount() != recomputed.subRowCount()
            || stored.recordBytes() != recomputed.recordBytes()
            || recomputed.maxVersion().isAfter(stored.maxVersion())) {
          throw new DamagedDataException(
              "hash tree leaf=%d is %s, but its records give %s"
                  .formatted(range.start() + index, stored, recomputed));
        }
        keyCount += stored.keyCount();
      }
      return keyCount;
    }
  }
}
