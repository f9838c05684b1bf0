package io.headwater.partition;

import io.headwater.keyspace.WorkMeter;
import io.headwater.record.HashRange;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.storage.PartitionSnapshot;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.PartitionView;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot as it will be once the {@link StagedChange}s of some leaves are published. The indexes
 * of tombstones and expiry times, and the tables, are those of the snapshot.
 */
public final class StagedView implements PartitionView {
  private static final int PAGE_SIZE = 128;

  /** The {@link WorkMeter} cost of reading a key's metadata, which may need the disk. */
  private static final long KEY_LOOKUP_UNITS = 128 << 10;

  private final PartitionView snapshot;
  private final long groups;

  public StagedView(PartitionView snapshot, LeafRange leaves) {
    this(snapshot, leaves.getSlotGroups());
  }

  StagedView(PartitionView snapshot, long groups) {
    this.snapshot = snapshot;
    this.groups = groups;
  }

  @Override
  public @Nullable KeyState getState(Key key) {
    StagedChange change = findChange(key);
    KeyState visible = snapshot.getState(key);
    return change == null ? visible : change.computeState(key, visible);
  }

  @Override
  public List<@Nullable KeyState> getStates(List<Key> keys) {
    List<@Nullable KeyState> states = new ArrayList<>(keys.size());
    keys.forEach(key -> states.add(getState(key)));
    return states;
  }

  @Override
  public @Nullable KeyMetadata getMetadata(Key key) {
    StagedChange change = findChange(key);
    return change == null ? snapshot.getMetadata(key) : change.metadata();
  }

  @Override
  public List<@Nullable KeyMetadata> getAllMetadata(List<Key> keys) {
    List<@Nullable KeyMetadata> metadata = new ArrayList<>(snapshot.getAllMetadata(keys));
    for (int index = 0; index < keys.size(); index++) {
      StagedChange change = findChange(keys.get(index));
      if (change != null) {
        metadata.set(index, change.metadata());
      }
    }
    return metadata;
  }

  @Override
  public void scanMetadata(HashRange range, BiPredicate<Key, KeyMetadata> visitor) {
    var scan = new MergingScan(range, visitor);
    snapshot.scanMetadata(range, scan::visitStoredKey);
    scan.visitStagedKeysBefore(null);
  }

  @Override
  public void scanTombstones(
      Version firstVersion, byte[] firstKey, BiPredicate<Key, KeyMetadata> visitor) {
    snapshot.scanTombstones(firstVersion, firstKey, visitor);
  }

  @Override
  public List<Key> findExpiredKeys(long timeMillis, int limit) {
    return snapshot.findExpiredKeys(timeMillis, limit);
  }

  @Override
  public byte @Nullable [] findRow(Table table, byte[] key) {
    return snapshot.findRow(table, key);
  }

  @Override
  public void scanTable(Table table, byte[] firstKey, BiPredicate<byte[], byte[]> visitor) {
    snapshot.scanTable(table, firstKey, visitor);
  }

  /** Returns the number of records in {@code store}, as if its running publication had ended. */
  static long countKeys(PartitionStore store) {
    PartitionStore.CountedSnapshot counted = store.openCountedSnapshot();
    try (PartitionSnapshot snapshot = counted.snapshot()) {
      long groups = StoreHeader.decodeHeader(snapshot.readHeader()).state().publishingGroups();
      long[] keyCount = {counted.keyCount()};
      for (; groups != 0; groups &= groups - 1) {
        StagedChange.scanChanges(
            snapshot,
            LeafRange.getSlotGroupLeaves(Long.numberOfTrailingZeros(groups)),
            null,
            (key, change) -> {
              WorkMeter.chargeWork(KEY_LOOKUP_UNITS);
              keyCount[0] +=
                  countRecord(change.metadata()) - countRecord(snapshot.getMetadata(key));
              return true;
            });
      }
      return keyCount[0];
    }
  }

  private static int countRecord(@Nullable KeyMetadata metadata) {
    return metadata == null || metadata.isTombstone() ? 0 : 1;
  }

  private @Nullable StagedChange findChange(Key key) {
    return (groups >>> key.getSlotGroup() & 1) != 0 ? StagedChange.findChange(snapshot, key) : null;
  }

  /** Inserts the staged keys, which it reads page by page, into a scan of the stored ones. */
  private final class MergingScan {
    private final BiPredicate<Key, KeyMetadata> visitor;
    private final NavigableMap<Key, KeyMetadata> page = new TreeMap<>();

    /** Null once the last page has been read. */
    private @Nullable HashRange stagedHashes;

    private @Nullable Key lastReadKey;
    private boolean stopped;

    MergingScan(HashRange range, BiPredicate<Key, KeyMetadata> visitor) {
      this.visitor = visitor;
      stagedHashes = range;
    }

    boolean visitStoredKey(Key key, KeyMetadata metadata) {
      visitStagedKeysBefore(key);
      stopped =
          stopped || !visitor.test(key, Objects.requireNonNullElse(page.remove(key), metadata));
      return !stopped;
    }

    /** Visits the staged keys below {@code endKey}, or all that remain if it is null. */
    void visitStagedKeysBefore(@Nullable Key endKey) {
      while (!stopped && fillPage() && (endKey == null || page.firstKey().compareTo(endKey) < 0)) {
        Map.Entry<Key, KeyMetadata> staged = page.pollFirstEntry();
        stopped = !visitor.test(staged.getKey(), staged.getValue());
      }
    }

    private boolean fillPage() {
      if (page.isEmpty() && stagedHashes != null) {
        StagedChange.scanChanges(
            snapshot,
            stagedHashes,
            lastReadKey,
            (key, change) -> {
              if ((groups >>> key.getSlotGroup() & 1) != 0) {
 page.put(key, change.metadata());
}
              lastReadKey = key;
              return page.size() < PAGE_SIZE;
            });
        stagedHashes = page.size() < PAGE_SIZE ? null : stagedHashes;
      }
      return !page.isEmpty();
    }
  }
}
