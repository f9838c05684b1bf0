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
  private static final int MAX_PENDING_BYTES = 8 << 10;

  private final boolean restartsIndex;
  private final @Nullable ByteWriter[] groups = new ByteWriter[Key.SLOT_GROUP_COUNT];

  /**
   * The latest entries, each after its slot group. Moving them to {@link #groups} together saves
   * three cache misses per change.
   */
  private final ByteWriter pending = new ByteWriter(0);

  private @Nullable Version startPosition;
  private @Nullable EntryContext lastEntry;
  private long commonEpoch;
  private long groupBytes;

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
    commonEpoch = groupBytes == 0 && pending.getLength() == 0 ? stamp.epoch() : commonEpoch;
    Chunk.writeEntry(key, stamp, commonEpoch, pending.writeByte(key.getSlotGroup()));
    if (pending.getLength() >= MAX_PENDING_BYTES) {
      distributePendingEntries();
    }
  }

  public synchronized long getHeapBytes() {
    return groupBytes + pending.getBuffer().length;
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
      distributePendingEntries();
      ByteWriter group = groups[slotGroup];
      if (group == null) {
        return;
      }
      reader = new ByteReader(group.getBuffer(), 0, group.getLength());
      epoch = commonEpoch;
    }
    Chunk.scanEntries(reader, epoch, start, visitor);
  }

  private void distributePendingEntries() {
    var reader = new ByteReader(pending.getBuffer(), 0, pending.getLength());
    while (reader.getRemaining() > 0) {
      int slotGroup = reader.readByte();
      int start = reader.getOffset();
      var _ = Version.readRelative(reader, commonEpoch);
      reader.skipBytes(reader.readVarintAsInt());
      ByteWriter group = groups[slotGroup];
      if (group == null) {
        group = new ByteWriter(0);
        groups[slotGroup] = group;
      }
      groupBytes -= group.getBuffer().length;
      group.writeBytes(pending.getBuffer(), start, reader.getOffset() - start);
      groupBytes += group.getBuffer().length;
    }
    pending.clear();
  }
}
