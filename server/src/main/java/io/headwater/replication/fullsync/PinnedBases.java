package io.headwater.replication.fullsync;

import io.headwater.link.Statement;
import io.headwater.record.Key;
import io.headwater.record.Version;
import io.headwater.replication.protocol.SinkMessage.SinkKeyVersion;
import io.headwater.replication.state.RepairCache;
import io.headwater.runtime.HeapBudget;
import java.util.ArrayList;
import java.util.List;

/**
 * The sink's records on which one requested chunk depends. The sink sends no signatures for them,
 * so their eviction from the {@link RepairCache} would turn each repair into a whole record.
 */
final class PinnedBases {
  private final RepairCache cache;
  private final HeapBudget.Account memory;
  private final List<RepairCache.Entry> entries = new ArrayList<>();

  PinnedBases(RepairCache cache, HeapBudget.Account memory) {
    this.cache = cache;
    this.memory = memory;
  }

  /**
   * Returns true if it has pinned another sink's record of {@code key} that a sink with {@code
   * completePosition} probably holds too.
   */
  boolean tryPinCachedBase(Key key, Version completePosition) {
    RepairCache.Entry cached = cache.findEntry(key);
    return cached != null
        && cached.base() != null
        && !cached.held().version().isAfter(completePosition)
        && cached.sourceVersion().isAfter(completePosition)
        && tryPinEntry(cached);
  }

  /** Caches the record or patch that the sink has sent, and pins it if the budget allows that. */
  void addBase(Key key, SinkKeyVersion held, Version sourceVersion, Statement base) {
    var entry = new RepairCache.Entry(key, held.withoutSignatures(), sourceVersion, base, null);
    cache.putBaseIfAbsent(entry);
    tryPinEntry(entry);
  }

  /** Returns the evicted bases to the cache. Call this just before the chunk is read. */
  void releaseBases() {
    entries.forEach(cache::putBaseIfAbsent);
    memory.releaseBytes(entries.stream().mapToLong(RepairCache.Entry::computeBytes).sum());
    entries.clear();
  }

  private boolean tryPinEntry(RepairCache.Entry entry) {
    return memory.tryCharge(entry.computeBytes()) && entries.add(entry);
  }
}
