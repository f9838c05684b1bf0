package io.headwater.replication.state;

import io.headwater.link.Statement;
import io.headwater.record.Key;
import io.headwater.record.LruCache;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage;
import io.headwater.replication.protocol.SinkMessage.SinkKeyVersion;
import org.jspecify.annotations.Nullable;

/**
 * What the fullsyncs of a source node have learned or computed about a key, so that the session of
 * the second sink does not repeat it: the record that a sink holds, and the delta from it. An
 * eviction costs bytes, never a wrong answer. Thread-safe.
 */
public final class RepairCache {
  /** The heap that an entry takes beside its key, record and delta. */
  private static final int ENTRY_OVERHEAD_BYTES = 448;

  /**
   * What is known about the record of {@code key} that a sink holds.
   *
   * @param held identifies that record, and has no signatures
   * @param sourceVersion the source's version at that time. A sink that is complete through it
   *     holds a later record.
   * @param base that record or its patch, if a sink has sent one: see {@link
   *     SinkMessage.VersionReply}
   * @param repair the delta from that record, if one has been sent
   */
  public record Entry(
      Key key,
      SinkKeyVersion held,
      Version sourceVersion,
      @Nullable Statement base,
      @Nullable Statement repair) {
    public boolean describesRecord(SinkKeyVersion other) {
      return held.version().equals(other.version()) && held.checksum() == other.checksum();
    }

    public long computeBytes() {
      return (long) ENTRY_OVERHEAD_BYTES
          + key.getBytes().length
          + (base == null ? 0 : base.payload().length)
          + (repair == null ? 0 : repair.payload().length);
    }
  }

  private final LruCache<Key, Entry> entries;

  public RepairCache(long capacityBytes) {
    entries = new LruCache<>(capacityBytes, Entry::computeBytes);
  }

  public @Nullable Entry findEntry(Key key) {
    return entries.getValue(key);
  }

  /**
   * Keeps an entry that has the base of {@code entry} and a delta from it. A base that has given no
   * delta may be a patch of another base record.
   */
  public void putBaseIfAbsent(Entry entry) {
    Entry cached = findEntry(entry.key);
    if (cached == null
        || cached.base == null
        || cached.repair == null
        || !cached.describesRecord(entry.held)) {
      putEntry(entry);
    }
  }

  public void putEntry(Entry entry) {
    entries.putValue(entry.key, entry);
  }
}
