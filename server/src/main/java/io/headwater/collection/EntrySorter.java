package io.headwater.collection;

import io.headwater.collection.CollectionView.RunVisitor;
import io.headwater.keyspace.Keyspace;
import io.headwater.record.Records;
import io.headwater.runtime.RequestBudget;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * An external merge sort of entries, through the write's spill file. Of the entries with equal
 * keys, the last one remains.
 */
final class EntrySorter {
  /** This many bytes are sorted in the heap. */
  private static final int BUFFER_BYTES = 4 << 20;

  /** A block ends with the entry that reaches this size. */
  private static final int BLOCK_BYTES = 16 << 10;

  /** A merge holds one block of each run. It takes over two runs only if those fit this size. */
  private static final int MAX_MERGE_BYTES = 16 << 20;

  private final Keyspace keyspace;
  private final ValueType type;
  private final EntryOrder order;
  private List<Run> runs = new ArrayList<>();
  private CollectionBuilder buffer;

  /** Of the last run. Input that is already sorted extends that run, and needs no merge. */
  private @Nullable SortKey lastKey;

  EntrySorter(Keyspace keyspace, ValueType type, EntryOrder order) {
    this.keyspace = keyspace;
    this.type = type;
    this.order = order;
    buffer = CollectionBuilder.createUnordered(type);
  }

  /** Adds the entries of {@code page} from {@code start} to {@code end}, exclusive. */
  void addEntries(PackedCollection page, int start, int end) {
    buffer.addEntries(page, start, end);
    if (buffer.getByteCount() >= BUFFER_BYTES) {
      spillBuffer();
    }
  }

  private PackedCollection sortBuffer() {
    return buffer.createCollection(Records.NO_EXPIRY).sortEntries(order);
  }

  private void spillBuffer() {
    PackedCollection sorted = sortBuffer();
    buffer = CollectionBuilder.createUnordered(type);
    if (lastKey == null || lastKey.compareTo(sorted.getSortKey(0)) >= 0) {
      runs.add(new Run());
    }
    runs.getLast().addEntries(sorted, 0, sorted.getCount());
    runs.getLast().writeBlock();
    lastKey = sorted.getSortKey(sorted.getCount() - 1);
  }

  /** Visits all entries in order. It may be called again, but no entry may be added after it. */
  void visitSorted(RunVisitor visitor) {
    if (runs.isEmpty()) {
      PackedCollection sorted = sortBuffer();
      sorted.visitRuns(0, sorted.getCount(), visitor);
      return;
    }
    if (buffer.getCount() > 0) {
      spillBuffer();
    }
    while (findMergeEnd(0) < runs.size()) {
      reduceRuns();
    }
    mergeRuns(runs, visitor);
  }

  /** Merges neighbours, which keeps the order of equal keys. */
  private void reduceRuns() {
    List<Run> reduced = new ArrayList<>();
    for (int start = 0; start < runs.size(); ) {
      int end = findMergeEnd(start);
      var merged = new Run();
      mergeRuns(runs.subList(start, end), merged::addEntries);
      merged.writeBlock();
      reduced.add(merged);
      start = end;
    }
    runs = reduced;
  }

  /** Returns the end of the runs from {@code start} on that one merge can take. */
  private int findMergeEnd(int start) {
    long byteCount = 0;
    for (int end = start; end < runs.size(); end++) {
      byteCount += runs.get(end).maxBlockBytes;
      if (byteCount > MAX_MERGE_BYTES && end >= start + 2) {
        return end;
      }
    }
    return runs.size();
  }

  private void mergeRuns(List<Run> inputs, RunVisitor visitor) {
    RequestBudget.getCurrent()
        .reserveBytes(inputs.stream().mapToLong(run -> run.maxBlockBytes).sum());
    Comparator<Cursor> byKey = Comparator.comparing(cursor -> cursor.key);
    var queue = new PriorityQueue<>(byKey.thenComparingInt(cursor -> cursor.runIndex));
    inputs.forEach(run -> queue.add(new Cursor(run, queue.size())));
    for (Cursor cursor; (cursor = queue.poll()) != null; ) {
      if (queue.isEmpty() || byKey.compare(cursor, queue.element()) != 0) {
        visitor.visitRun(cursor.block, cursor.index, cursor.index + 1);
      }
      if (cursor.advanceEntry()) {
        queue.add(cursor);
      }
    }
  }

  /** Sorted entries with distinct keys, in blocks of the spill file. */
  private final class Run {
    final IntArrayList fileIndexes = new IntArrayList();
    int maxBlockBytes;
    private CollectionBuilder block = CollectionBuilder.createUnordered(type);

    void addEntries(PackedCollection page, int start, int end) {
      for (int index = start; index < end; index++) {
        if (block.addEntries(page, index, index + 1).getByteCount() >= BLOCK_BYTES) {
          writeBlock();
        }
      }
    }

    void writeBlock() {
      if (block.getCount() > 0) {
        byte[] record = block.createCollection(Records.NO_EXPIRY).record;
        block = CollectionBuilder.createUnordered(type);
        fileIndexes.add(keyspace.getSpillFile().appendRecord(record));
        maxBlockBytes = Math.max(maxBlockBytes, record.length);
      }
    }

    PackedCollection readBlock(int blockIndex) {
      byte[] record = keyspace.getSpillFile().readRecord(fileIndexes.getInt(blockIndex));
      return new PackedCollection(type, order, null, record);
    }
  }

  /** The next entry of a run. */
  private static final class Cursor {
    final Run run;
    final int runIndex;
    int blockIndex;
    PackedCollection block;
    int index;
    SortKey key;

    Cursor(Run run, int runIndex) {
      this.run = run;
      this.runIndex = runIndex;
      block = run.readBlock(0);
      key = block.getSortKey(0);
    }

    /** Returns false after the last entry. */
    boolean advanceEntry() {
      if (++index == block.getCount()) {
        if (++blockIndex == run.fileIndexes.size()) {
          return false;
        }
        block = run.readBlock(blockIndex);
        index = 0;
      }
      key = block.getSortKey(index);
      return true;
    }
  }
}
