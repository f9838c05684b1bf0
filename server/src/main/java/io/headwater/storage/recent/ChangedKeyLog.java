package io.headwater.storage.recent;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.Version;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The changed keys of a write buffer, by slot group, as the entries of a {@link Chunk}. One thread
 * at a time appends; any thread may read, and sees at least the changes of its snapshot.
 */
public final class ChangedKeyLog {
  private static final int INITIAL_GROUP_BYTES = 64;

  private final boolean restartsIndex;
  private final @Nullable ByteWriter[] groups = new ByteWriter[Key.SLOT_GROUP_COUNT];
  private @Nullable Version startPosition;
  private @Nullable EntryContext lastEntry;
  private long commonEpoch;
  private long heapBytes;

  /** If {@code restartsIndex}, the logs before this one no longer belong to the index. */
  public ChangedKeyLog(boolean restartsIndex) {
    this.restartsIndex = restartsIndex;
  }

  /** Makes {@code entry} that of the following changes. */
  public synchronized void beginEntry(EntryContext entry) {
    if (startPosition == null) {
      startPosition = entry.restartsIndex() ? entry.endPosition() : entry.startPosition();
    }
    lastEntry = entry;
  }

  /** Appends a change of the last {@link #beginEntry}, unless it only purges a tombstone. */
  public synchronized void appendChange(
      Key key, @Nullable KeyMetadata previous, @Nullable KeyMetadata next) {
    EntryContext entry = lastEntry;
    if (entry == null || (next == null && (previous == null || previous.isTombstone()))) {
      return;
    }
    Version stamp =
        next != null && next.version().isAfter(entry.startPosition())
            ? next.version()
            : entry.endPosition();
    commonEpoch = heapBytes == 0 ? stamp.epoch() : commonEpoch;
    ByteWriter group = groups[key.getSlotGroup()];
    if (group == null) {
      group = new ByteWriter(INITIAL_GROUP_BYTES);
      groups[key.getSlotGroup()] = group;
    } else {
      heapBytes -= group.getBuffer().length;
    }
    Chunk.writeEntry(key, stamp, commonEpoch, group);
    heapBytes += group.getBuffer().length;
  }

  /** Only for the appending thread. */
  public long getHeapBytes() {
    return heapBytes;
  }

  boolean restartsIndex() {
    return restartsIndex;
  }

  /** Returns the position before the first entry, or null if there is none. */
  synchronized @Nullable Version getStartPosition() {
    return startPosition;
  }

  synchronized @Nullable EntryContext getLastEntry() {
    return lastEntry;
  }

  /** Visits the changes of {@code slotGroup} whose stamp is above {@code start}, in order. */
  void scanChanges(int slotGroup, Version start, BiConsumer<Key, Version> visitor) {
    ByteReader reader;
    long epoch;
    synchronized (this) {
      ByteWriter group = groups[slotGroup];
      if (group == null) {
        return;
      }
      reader = new ByteReader(group.getBuffer(), 0, group.getLength());
      epoch = commonEpoch;
    }
    Chunk.scanEntries(reader, epoch, start, visitor);
  }
}
