package io.headwater.replication.state;

import io.headwater.record.Key;
import io.headwater.record.LruCache;
import io.headwater.record.Version;
import org.jspecify.annotations.Nullable;

/**
 * What the fullsyncs of a source node have learned or computed about a key, so that the session of
 * the second sink does not repeat it: the record that a sink holds, and the delta from it. An
 * eviction costs bytes, never a wrong answer. Thread-safe.
 */
public final class RepairCache {
  /** The heap that an entry takes beside its key, record and delta. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /**
   * What is known about a sink's record of {@code key}.
   *
   * @param base that record, if a sink has sent it
   * @param delta turns it into the record at {@code version}, if a repair has been sent
   */
  public record Entry(
      Key key,
      Version baseVersion,
      byte @Nullable [] base,
      Version version,
      byte @Nullable [] delta) {
    public long computeBytes() {
      return (long) ENTRY_OVERHEAD_BYTES
          + key.getBytes().length
          + (base == null ? 0 : base.length)
          + (delta == null ? 0 : delta.length);
    }
  }

  private final LruCache<Key, Entry> entries;

  public RepairCache(long capacityBytes) {
    entries = new LruCache<>(capacityBytes, Entry::computeBytes);
  }

  public @Nullable Entry findEntry(Key key) {
    return entries.getValue(key);
  }

  /** Keeps an entry that has the base of {@code entry}, because it may also have a delta. */
  public void putBaseIfAbsent(Entry entry) {
    Entry cached = findEntry(entry.key);
    if (cached == null || cached.base == null || !cached.baseVersion.equals(entry.baseVersion)) {
      putEntry(entry);
    }
  }

  public void putEntry(Entry entry) {
    entries.putValue(entry.key, entry);
  }
}
