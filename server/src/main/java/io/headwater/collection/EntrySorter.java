package io.headwater.collection;

import io.headwater.collection.CollectionView.RunVisitor;
import io.headwater.keyspace.Keyspace;
import io.headwater.keyspace.SpillFile;
import io.headwater.record.Records;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * An external merge sort of entries, through the write's {@link SpillFile}. Of the entries with
 * equal keys, the last one remains.
 */
final class EntrySorter {
  /** This many bytes are sorted in the heap. */
  private static final int RUN_BYTES = 4 << 20;

  /** The merge holds one block of each run. */
  private static final int BLOCK_BYTES = 16 << 10;

  /** The blocks of a sorted run, by their indexes in the file; the last one is exclusive. */
  private record Run(int startBlock, int endBlock) {}

  private final Keyspace keyspace;
  private final ValueType type;
  private final EntryOrder order;
  private final List<Run> runs = new ArrayList<>();
  private CollectionBuilder buffer;

  EntrySorter(Keyspace keyspace, ValueType type, EntryOrder order) {
    this.keyspace = keyspace;
    this.type = type;
    this.order = order;
    buffer = CollectionBuilder.createUnordered(type);
  }

  /** Adds the entries of {@code page} from {@code start} to {@code end}, exclusive. */
  void addEntries(PackedCollection page, int start, int end) {
    buffer.addEntries(page, start, end);
    if (buffer.getByteCount() >= RUN_BYTES) {
      spillRun();
    }
  }

  private PackedCollection sortBuffer() {
    return buffer.createCollection(Records.NO_EXPIRY).sortEntries(order);
  }

  private void spillRun() {
    SpillFile file = keyspace.getSpillFile();
    PackedCollection sorted = sortBuffer();
    buffer = CollectionBuilder.createUnordered(type);
    int blockCount = 0;
    int lastBlock = 0;
    for (int start = 0, end = 1; end <= sorted.getCount(); end++) {
      if (end == sorted.getCount() || sorted.countBytes(start, end) >= BLOCK_BYTES) {
        lastBlock = file.appendRecord(sorted.copyItems(start, end).record);
        blockCount++;
        start = end;
      }
    }
    runs.add(new Run(lastBlock + 1 - blockCount, lastBlock + 1));
  }

  /** Visits all entries in order. It may be called again. */
  void visitSorted(RunVisitor visitor) {
    if (runs.isEmpty()) {
      PackedCollection sorted = sortBuffer();
      sorted.visitRuns(0, sorted.getCount(), visitor);
      return;
    }
    if (buffer.getCount() > 0) {
      spillRun();
    }
    Comparator<Cursor> byKey = Comparator.comparing(cursor -> cursor.key);
    var queue = new PriorityQueue<>(byKey.thenComparingInt(cursor -> cursor.blockIndex));
    runs.forEach(run -> queue.add(new Cursor(run)));
    for (Cursor cursor; (cursor = queue.poll()) != null; ) {
      if (queue.isEmpty() || byKey.compare(cursor, queue.element()) != 0) {
        visitor.visitRun(cursor.block, cursor.index, cursor.index + 1);
      }
      if (cursor.advanceEntry()) {
        queue.add(cursor);
      }
    }
  }

  /** The next entry of a run. */
  private final class Cursor {
    final int endBlock;
    int blockIndex;
    PackedCollection block;
    int index;
    SortKey key;

    Cursor(Run run) {
      endBlock = run.endBlock;
      blockIndex = run.startBlock;
      block = readBlock(blockIndex);
      key = block.getSortKey(0);
    }

    /** Returns false after the last entry. */
    boolean advanceEntry() {
      if (++index == block.getCount()) {
        if (++blockIndex == endBlock) {
          return false;
        }
        block = readBlock(blockIndex);
        index = 0;
      }
      key = block.getSortKey(index);
      return true;
    }
  }

  private PackedCollection readBlock(int blockIndex) {
    return new PackedCollection(type, order, null, keyspace.getSpillFile().readRecord(blockIndex));
  }
}
