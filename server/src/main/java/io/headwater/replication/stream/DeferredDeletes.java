package io.headwater.replication.stream;

import io.headwater.link.Statement;
import io.headwater.partition.leader.PendingState;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.RecordHash;
import io.headwater.replication.state.LeaderContext;
import io.headwater.storage.KeyReads;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The deletes that a session has received for slot groups with a gap, and writes with their
 * publication. An earlier delete would have to read its record and copy it into an undo row
 * (journal/decisions/exact-groups.md). They are not durable: like any missed change, a dropped one
 * is listed by the next session, or found by a hash comparison.
 */
public final class DeferredDeletes {
  /** Bounds the time for which a publication occupies the partition's thread. */
  private static final int MAX_KEY_COUNT = 8192;

  private static final int MAX_KEY_BYTES = 256;

  /** The objects of one delete, without the bytes of its key. */
  private static final int HEAP_BYTES_PER_KEY = 224;

  /**
   * The share of the capacity up to which the stream's deletes are deferred. They wait until their
   * group's turn, whereas a repair's deletes soon make room for those of the next group.
   */
  private static final double STREAM_CAPACITY_SHARE = 0.75;

  /** Keeps the tombstones of one publication at about half of their bound. */
  private static final int TOMBSTONE_BOUND_BYTES_PER_KEY = 300;

  private final LeaderContext context;
  private final RepairTarget target;
  private final int maxKeyCount;
  private final NavigableMap<Integer, Map<Key, KeyState>> tombstonesByGroup = new TreeMap<>();
  private int keyCount;
  private long heapBytes;

  DeferredDeletes(LeaderContext context, RepairTarget target) {
    this.context = context;
    this.target = target;
    this.maxKeyCount =
        Math.clamp(
            context.getConfig().tombstoneMaxBytes() / TOMBSTONE_BOUND_BYTES_PER_KEY,
            0,
            MAX_KEY_COUNT);
  }

  /**
   * Returns whether a packet may defer its deletes. {@code statements} are about the corresponding
   * {@code keys}, and are part of the stream if {@code streamed}, and otherwise of a repair.
   */
  boolean hasCapacity(List<Key> keys, List<Statement> statements, boolean streamed) {
    int nextKeyCount = keyCount;
    long nextHeapBytes = heapBytes;
    for (int index = 0; index < keys.size(); index++) {
      if (statements.get(index).kind() == Statement.Kind.DELETE) {
        nextKeyCount++;
        nextHeapBytes += estimateHeapBytes(keys.get(index));
      }
    }
    double share = streamed ? STREAM_CAPACITY_SHARE : 1;
    return nextKeyCount <= share * maxKeyCount
        && nextHeapBytes <= share * context.getConfig().heapShareBytes();
  }

  /** A diverged group must instead keep each replaced state, to list its lost writes. */
  boolean isDeferrable(Key key) {
    return target.publishesOnEquality()
        && key.getBytes().length <= MAX_KEY_BYTES
        && context.state().groups.getValue(key.getSlotGroup()).divergence() == null;
  }

  /** {@code key} must have no deferred delete. */
  void addDelete(Key key, KeyState tombstone) {
    tombstonesByGroup
        .computeIfAbsent(key.getSlotGroup(), _ -> new LinkedHashMap<>())
        .put(key, tombstone);
    countDelete(key, 1);
  }

  /** Call this before any other change of {@code key}. Returns its deferred tombstone, if any. */
  @Nullable KeyState removeDelete(Key key) {
    Map<Key, KeyState> tombstones = tombstonesByGroup.get(key.getSlotGroup());
    KeyState tombstone = tombstones == null ? null : tombstones.remove(key);
    if (tombstone != null) {
      countDelete(key, -1);
    }
    return tombstone;
  }

  /** Returns the keys that {@link #writeDeletes} would write. */
  public List<Key> listKeys(LeafRange range) {
    return selectGroups(range).values().stream()
        .flatMap(tombstones -> tombstones.keySet().stream())
        .toList();
  }

  /** Returns the hash that {@code range} has after its deletes. All entries must be applied. */
  public RecordHash computeHash(LeafRange range) {
    PendingState pending = context.getPendingState();
    RecordHash hash = context.getStore().summarizeLeaves(range).hash();
    for (Map<Key, KeyState> tombstones : selectGroups(range).values()) {
      pending.prefetchKeys(new KeyReads(List.of(), List.copyOf(tombstones.keySet())));
      for (Key key : tombstones.keySet()) {
        KeyMetadata stored = pending.getKeyMetadata(key);
        hash = stored == null ? hash : hash.subtract(stored.hash());
      }
    }
    return hash;
  }

  /** Adds the deletes of {@code range} to the leader's entry, which must also publish it. */
  public void writeDeletes(LeafRange range) {
    for (Map<Key, KeyState> tombstones : selectGroups(range).values()) {
      tombstones.forEach(
          (key, tombstone) -> context.getEntryBuilder().changeKey(key, tombstone, null));
    }
    dropDeletes(range);
  }

  /** Forgets the deletes of {@code range}, whose stored records are then compared by sketches. */
  public void dropDeletes(LeafRange range) {
    listKeys(range).forEach(key -> countDelete(key, -1));
    selectGroups(range).clear();
  }

  private void countDelete(Key key, int sign) {
    keyCount += sign;
    heapBytes += sign * estimateHeapBytes(key);
  }

  private static long estimateHeapBytes(Key key) {
    return HEAP_BYTES_PER_KEY + (long) key.getEncodedLength();
  }

  private Map<Integer, Map<Key, KeyState>> selectGroups(LeafRange range) {
    return tombstonesByGroup.subMap(range.getFirstSlotGroup(), range.getEndSlotGroup());
  }
}
