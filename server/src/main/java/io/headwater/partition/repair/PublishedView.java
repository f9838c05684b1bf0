package io.headwater.partition.repair;

import io.headwater.keyspace.WorkMeter;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.log.StoreHeader;
import io.headwater.partition.log.UndoRow;
import io.headwater.partition.log.UndoState;
import io.headwater.partition.log.UndoTable;
import io.headwater.record.HashRange;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.SlotGroups;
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
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot without its unpublished changes, which is what reads see. The indexes of tombstones
 * and expiry times, and the tables, are those of the snapshot.
 */
public final class PublishedView implements PartitionView {
  private static final int PAGE_SIZE = 128;

  /** The {@link WorkMeter} cost of reading a key's metadata, which may need the disk. */
  private static final long KEY_LOOKUP_UNITS = 128 << 10;

  private final PartitionView snapshot;
  private final UndoState undo;

  private PublishedView(PartitionView snapshot, UndoState undo) {
    this.snapshot = snapshot;
    this.undo = undo;
  }

  /** Returns the published state of {@code snapshot}, which has {@code state} and never changes. */
  public static PartitionView createView(PartitionView snapshot, PartitionState state) {
    return state.undo().groups() == SlotGroups.NONE
        ? snapshot
        : new PublishedView(snapshot, state.undo());
  }

  /** Returns the number of published records in {@code store}. Thread-safe. */
  public static long countKeys(PartitionStore store) {
    PartitionStore.CountedSnapshot counted = store.openCountedSnapshot();
    try (PartitionSnapshot snapshot = counted.snapshot()) {
      UndoState undo = StoreHeader.decodeHeader(snapshot.readHeader()).state().undo();
      return undo.table() == UndoTable.UNDO_ROWS
          ? counted.keyCount() - undo.addedKeyCounts().computeSum()
          : counted.keyCount() + countStagedKeys(snapshot, undo);
    }
  }

  /** Releases 0.2.0 and 0.3.0 did not store how many records a publication adds. */
  private static long countStagedKeys(PartitionView snapshot, UndoState undo) {
    long[] keyCount = {0};
    for (int group : SlotGroups.listGroups(undo.groups())) {
      HashOrderedRows.scanRows(
          snapshot,
          undo.table().getTable(),
          HashOrderedRows.getGroupHashes(group),
          null,
          (key, value) -> {
            WorkMeter.chargeWork(KEY_LOOKUP_UNITS);
            keyCount[0] +=
                UndoState.countAddedKeys(
                    key, snapshot.getMetadata(key), undo.table().decodeRow(value).metadata());
            return true;
          });
    }
    return keyCount[0];
  }

  @Override
  public @Nullable KeyState getState(Key key) {
    UndoRow row = findRow(key);
    return row == null
        ? snapshot.getState(key)
        : row.computeState(key, row.delta() ? snapshot.getState(key) : null);
  }

  @Override
  public List<@Nullable KeyState> getStates(List<Key> keys) {
    List<@Nullable KeyState> states = new ArrayList<>(keys.size());
    keys.forEach(key -> states.add(getState(key)));
    return states;
  }

  @Override
  public @Nullable KeyMetadata getMetadata(Key key) {
    UndoRow row = findRow(key);
    return row == null ? snapshot.getMetadata(key) : row.metadata();
  }

  @Override
  public void scanMetadata(HashRange range, BiPredicate<Key, KeyMetadata> visitor) {
    var scan = new MergingScan(range, visitor);
    snapshot.scanMetadata(range, scan::visitStoredKey);
    scan.visitRowsBefore(null);
  }

  @Override
  public boolean scanChangedKeys(int slotGroup, Version start, Version end, Consumer<Key> visitor) {
    return snapshot.scanChangedKeys(slotGroup, start, end, visitor);
  }

  @Override
  public void scanTombstones(
      Version firstVersion, @Nullable Key previousKey, BiPredicate<Key, KeyMetadata> visitor) {
    snapshot.scanTombstones(firstVersion, previousKey, visitor);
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

  private @Nullable UndoRow findRow(Key key) {
    byte[] value =
        SlotGroups.containsKey(undo.groups(), key)
            ? snapshot.findRow(undo.table().getTable(), HashOrderedRows.encodeRowKey(key))
            : null;
    return value == null ? null : undo.table().decodeRow(value);
  }

  /** Merges the undo rows, which it reads page by page, into a scan of the stored keys. */
  private final class MergingScan {
    private final HashRange range;
    private final BiPredicate<Key, KeyMetadata> visitor;
    private final NavigableMap<Key, Optional<KeyMetadata>> page = new TreeMap<>();

    /** The groups with unread rows, of which the first continues after {@link #lastReadKey}. */
    private long remainingGroups;

    private @Nullable Key lastReadKey;
    private boolean stopped;

    MergingScan(HashRange range, BiPredicate<Key, KeyMetadata> visitor) {
      this.range = range;
      this.visitor = visitor;
      remainingGroups = undo.groups() & range.getLeaves().getSlotGroups();
    }

    boolean visitStoredKey(Key key, KeyMetadata stored) {
      visitRowsBefore(key);
      Optional<KeyMetadata> published = page.remove(key);
      visitKey(key, published == null ? stored : published.orElse(null));
      return !stopped;
    }

    /** Visits the rows below {@code endKey}, or all that remain if it is null. */
    void visitRowsBefore(@Nullable Key endKey) {
      while (!stopped && fillPage() && (endKey == null || page.firstKey().compareTo(endKey) < 0)) {
        Map.Entry<Key, Optional<KeyMetadata>> row = page.pollFirstEntry();
        visitKey(row.getKey(), row.getValue().orElse(null));
      }
    }

    private void visitKey(Key key, @Nullable KeyMetadata metadata) {
      stopped = stopped || (metadata != null && !visitor.test(key, metadata));
    }

    private boolean fillPage() {
      while (page.isEmpty() && remainingGroups != SlotGroups.NONE) {
        int group = Long.numberOfTrailingZeros(remainingGroups);
        HashOrderedRows.scanRows(
            snapshot,
            undo.table().getTable(),
            Objects.requireNonNull(range.findIntersection(HashOrderedRows.getGroupHashes(group))),
            lastReadKey,
            (key, value) -> {
              page.put(key, Optional.ofNullable(undo.table().decodeRow(value).metadata()));
              return page.size() < PAGE_SIZE;
            });
        lastReadKey = page.size() < PAGE_SIZE ? null : page.lastKey();
        remainingGroups &= lastReadKey == null ? ~SlotGroups.createMask(group) : SlotGroups.ALL;
      }
      return !page.isEmpty();
    }
  }
}
