package io.headwater.wal;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The last entries of one group's log, in memory. */
final class EntryCache {
  /** The approximate heap size of an entry without its payload. */
  private static final long ENTRY_OVERHEAD_BYTES = 64;

  private final ArrayList<LogEntry> entries = new ArrayList<>();
  private final LongConsumer sizeListener;

  /** {@code sizeListener} gets each change of the cache's size in bytes. */
  EntryCache(LongConsumer sizeListener) {
    this.sizeListener = sizeListener;
  }

  /** Returns the first cached index, or {@link Long#MAX_VALUE} if the cache is empty. */
  long getFirstIndex() {
    return entries.isEmpty() ? Long.MAX_VALUE : entries.getFirst().index();
  }

  /** Adds {@code entry}, replacing the entries from its index on. */
  void addEntry(LogEntry entry) {
    while (!entries.isEmpty() && entries.getLast().index() >= entry.index()) {
      sizeListener.accept(-getHeapBytes(entries.removeLast()));
    }
    entries.add(entry);
    sizeListener.accept(getHeapBytes(entry));
  }

  @Nullable List<LogEntry> getEntries(long firstIndex, long lastIndex) {
    long firstCachedIndex = getFirstIndex();
    if (firstIndex < firstCachedIndex) {
      return null;
    }
    return new ArrayList<>(
        entries.subList(
            (int) (firstIndex - firstCachedIndex), (int) (lastIndex - firstCachedIndex + 1)));
  }

  void removeThrough(long index) {
    int count = 0;
    while (count < entries.size() && entries.get(count).index() <= index) {
      sizeListener.accept(-getHeapBytes(entries.get(count++)));
    }
    if (count > 0) {
      entries.subList(0, count).clear();
    }
  }

  private static long getHeapBytes(LogEntry entry) {
    return ENTRY_OVERHEAD_BYTES + entry.payload().length;
  }
}
