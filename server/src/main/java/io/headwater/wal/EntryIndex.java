package io.headwater.wal;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** A group's metadata, and the location and size of the frame of each retained entry. */
final class EntryIndex {
  /** The location of an entry that a checkpoint lists but whose frame was not found. */
  static final long MISSING = 0;

  private GroupMetadata metadata = new GroupMetadata();
  private final LongArrayList locations = new LongArrayList();
  private final IntArrayList frameSizes = new IntArrayList();
  private final Int2LongOpenHashMap lastIndexBySegment = new Int2LongOpenHashMap();

  GroupMetadata getMetadata() {
    return metadata;
  }

  long getLocation(long index) {
    return locations.getLong(toOffset(index));
  }

  int getFrameSize(long index) {
    return frameSizes.getInt(toOffset(index));
  }

  /** Returns the frame bytes of the entries after {@code afterIndex} through {@code lastIndex}. */
  long sumFrameSizes(long afterIndex, long lastIndex) {
    long byteCount = 0;
    for (long index = afterIndex + 1; index <= lastIndex; index++) {
      byteCount += getFrameSize(index);
    }
    return byteCount;
  }

  /** Returns an upper bound for the indexes of the retained entries in {@code segment}. */
  long getLastIndexInSegment(int segment) {
    return Math.min(lastIndexBySegment.get(segment), metadata.getLastIndex());
  }

  void forgetSegment(int segment) {
    lastIndexBySegment.remove(segment);
  }

  /** Appends {@code entry}, replacing the entries from its index on. */
  void appendEntry(LogEntry entry, long location, int frameSize) {
    if (entry.index() <= metadata.getLastIndex()) {
      truncateAfter(entry.index() - 1);
    }
    metadata.appendEntry(entry);
    resizeLists();
    setLocation(entry.index(), location, frameSize);
  }

  void setLocation(long index, long location, int frameSize) {
    locations.set(toOffset(index), location);
    frameSizes.set(toOffset(index), frameSize);
    int segment = SegmentFormat.getSegment(location);
    lastIndexBySegment.put(segment, Math.max(index, lastIndexBySegment.get(segment)));
  }

  boolean containsEntry(long term, long index) {
    return index > metadata.getBaseIndex() && metadata.getTermAt(index) == term;
  }

  void truncateAfter(long index) {
    metadata.truncateAfter(index);
    resizeLists();
  }

  void compactThrough(long index) {
    removeFirstEntries(toOffset(index) + 1);
    metadata.compactThrough(index);
  }

  void resetTo(long baseTerm, long baseIndex, @Nullable LogEntry configuration) {
    metadata.resetTo(baseTerm, baseIndex, configuration);
    resizeLists();
    lastIndexBySegment.clear();
  }

  /** Replaces the metadata, and keeps the locations of the entries that both versions contain. */
  void restoreMetadata(GroupMetadata restored) {
    long commonIndex = Math.min(metadata.getLastIndex(), restored.getLastIndex());
    while (commonIndex > restored.getBaseIndex()
        && metadata.getTermAt(commonIndex) != restored.getTermAt(commonIndex)) {
      commonIndex--;
    }
    if (commonIndex > restored.getBaseIndex()
        && metadata.getBaseIndex() <= restored.getBaseIndex()) {
      truncateAfter(commonIndex);
      compactThrough(restored.getBaseIndex());
    } else {
      resetTo(0, 0, null);
    }
    metadata = restored;
    resizeLists();
  }

  private void removeFirstEntries(int count) {
    locations.removeElements(0, count);
    frameSizes.removeElements(0, count);
  }

  private void resizeLists() {
    int entryCount = Math.toIntExact(metadata.getLastIndex() - metadata.getBaseIndex());
    while (locations.size() < entryCount) {
      locations.add(MISSING);
      frameSizes.add(0);
    }
    locations.size(entryCount);
    frameSizes.size(entryCount);
  }

  private int toOffset(long index) {
    return (int) (index - metadata.getBaseIndex() - 1);
  }
}
