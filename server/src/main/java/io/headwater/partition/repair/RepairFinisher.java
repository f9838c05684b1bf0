package io.headwater.partition.repair;

import io.headwater.partition.leader.EntryBuilder;
import io.headwater.partition.leader.EntryReservation;
import io.headwater.partition.leader.PartitionLeader;
import io.headwater.partition.leader.PendingState;
import io.headwater.partition.log.DivergedKey;
import io.headwater.partition.log.DivergenceHook;
import io.headwater.partition.log.DivergenceHook.Verdict;
import io.headwater.partition.log.PartitionState;
import io.headwater.partition.log.UndoRow;
import io.headwater.partition.log.UndoTable;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.SlotGroups;
import io.headwater.storage.KeyReads;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Does the work per key that remains after a repair has ended: it rolls back a discarded repair,
 * and lists the {@link DivergedKey}s of a published one. Neither changes the answer of a read, so
 * it uses bounded entries, and any later leader continues it.
 */
public final class RepairFinisher {
  private static final int MAX_ENTRY_KEYS = 256;
  private static final long MAX_ENTRY_BYTES = 256 << 10;
  private static final int MAX_UNAPPLIED_ENTRIES = 3;

  /**
   * The rows of {@code group} in {@code table}, of which those through {@code lastKey} are done.
   */
  private record Cursor(Table table, int group, @Nullable Key lastKey) {}

  /** Consecutive rows of {@code group}; {@code last} tells whether no other follows. */
  private record GroupRows(
      int group, NavigableMap<Key, byte[]> values, long byteCount, boolean last) {}

  private final PartitionLeader leader;
  private final PendingState pending;
  private final EntryBuilder entry;
  private final DivergenceHook hook;
  private final Consumer<Runnable> committer;
  private final EntryReservation memory;
  private final Map<Table, Key> lastKeys = new EnumMap<>(Table.class);
  private int unappliedCount;
  private boolean awaitingMemory;
  private boolean stagedChangesChecked;

  /** {@code committer} commits the entry, with the state that {@code hook} has changed. */
  public RepairFinisher(PartitionLeader leader, DivergenceHook hook, Consumer<Runnable> committer) {
    this.leader = leader;
    this.pending = leader.getPendingState();
    this.entry = leader.getEntryBuilder();
    this.hook = hook;
    this.committer = committer;
    this.memory = new EntryReservation(leader, this::useMemoryGrant);
  }

  /** Proposes the next entries, if any work remains. Call it while the leader's entry is empty. */
  public void advanceRepairs() {
    while (unappliedCount < MAX_UNAPPLIED_ENTRIES && !awaitingMemory) {
      Cursor cursor = findCursor();
      if (cursor == null) {
        deleteStagedChanges();
        return;
      }
      processPage(cursor);
    }
  }

  private void useMemoryGrant() {
    awaitingMemory = false;
    try {
      advanceRepairs();
    } finally {
      memory.cancelReservation();
    }
  }

  private @Nullable Cursor findCursor() {
    Cursor rollback = findCursor(pending.getState().undo().table().getTable());
    Cursor listing = findCursor(Table.DIVERGED_KEYS);
    return rollback != null ? rollback : listing;
  }

  /** A group's rows are complete once the entry that ended its repair is applied. */
  private long findGroups(Table table) {
    PartitionState evaluated = pending.getState();
    PartitionState applied = leader.getReplica().getAppliedState();
    return table == Table.DIVERGED_KEYS
        ? evaluated.divergence().listingGroups() & applied.divergence().listingGroups()
        : evaluated.undo().rollbackGroups() & applied.undo().rollbackGroups();
  }

  private @Nullable Cursor findCursor(Table table) {
    long groups = findGroups(table);
    Key lastKey = lastKeys.get(table);
    if (lastKey != null && SlotGroups.containsKey(groups, lastKey)) {
      return new Cursor(table, lastKey.getSlotGroup(), lastKey);
    }
    lastKeys.remove(table);
    return groups == SlotGroups.NONE
        ? null
        : new Cursor(table, Long.numberOfTrailingZeros(groups), null);
  }

  /** Proposes one entry, which continues in further groups of its table until it is full. */
  private void processPage(Cursor start) {
    List<GroupRows> page = new ArrayList<>();
    int keyCount = 0;
    long byteCount = 0;
    long remainingGroups = findGroups(start.table);
    Cursor cursor = start;
    while (true) {
      GroupRows rows = readRows(cursor, MAX_ENTRY_KEYS - keyCount, MAX_ENTRY_BYTES - byteCount);
      page.add(rows);
      keyCount += rows.values.size();
      byteCount += rows.byteCount;
      remainingGroups &= ~SlotGroups.createMask(cursor.group);
      if (!rows.last || remainingGroups == SlotGroups.NONE) {
        break;
      }
      cursor = new Cursor(start.table, Long.numberOfTrailingZeros(remainingGroups), null);
    }
    awaitingMemory = !memory.tryReserve(keyCount, byteCount);
    if (awaitingMemory) {
      return;
    }
    page.forEach(rows -> processRows(start.table, rows));
    commitEntry();
    memory.cancelReservation();
  }

  private GroupRows readRows(Cursor start, int maxKeyCount, long maxBytes) {
    NavigableMap<Key, byte[]> rows = new TreeMap<>();
    long[] byteCount = {0};
    boolean[] last = {true};
    HashOrderedRows.scanRows(
        leader.getReplica().getStore(),
        start.table,
        HashOrderedRows.getGroupHashes(start.group),
        start.lastKey,
        (key, value) -> {
          rows.put(key, value);
          byteCount[0] += estimateBytes(start.table, key, value);
          last[0] = rows.size() < maxKeyCount && byteCount[0] < maxBytes;
          return last[0];
        });
    return new GroupRows(start.group, rows, byteCount[0], last[0]);
  }

  private void processRows(Table table, GroupRows rows) {
    boolean listing = table == Table.DIVERGED_KEYS;
    if (!rows.values.isEmpty()) {
      pending.prefetchKeys(new KeyReads(List.copyOf(rows.values.keySet()), List.of()));
      rows.values.forEach(listing ? this::listDivergedKey : this::restoreKey);
      HashOrderedRows.deleteKeys(leader, table, rows.values.firstKey(), rows.values.lastKey());
    }
    if (!rows.last) {
      lastKeys.put(table, rows.values.lastKey());
      return;
    }
    lastKeys.remove(table);
    PartitionState state = pending.getState();
    long group = SlotGroups.createMask(rows.group);
    entry.setState(
        listing
            ? state.withDivergence(state.divergence().removeGroups(group))
            : state.withUndo(state.undo().removeGroups(group)));
  }

  /** Returns the size of the records that the row {@code value} reads and writes. */
  private long estimateBytes(Table table, Key key, byte[] value) {
    KeyMetadata restored =
        table == Table.DIVERGED_KEYS
            ? null
            : pending.getState().undo().table().decodeRow(value).metadata();
    return (long) key.getBytes().length
        + pending.getRecordBytes(key)
        + (restored == null ? value.length : restored.recordBytes());
  }

  private void restoreKey(Key key, byte[] value) {
    UndoTable table = pending.getState().undo().table();
    UndoRow row = table.decodeRow(value);
    KeyState current = pending.getKeyState(key);
    KeyMetadata replaced = current == null ? null : current.metadata();
    KeyState restored = row.computeState(key, current);
    if (restored != null) {
      if (table == UndoTable.STAGED_CHANGES) {
        listKey(key, current, restored, hook.classifyChange(key, current, restored));
      }
      entry.changeKey(key, restored, row.delta() ? row.payload() : null);
    } else if (current != null) {
      entry.changeKey(key, null, null);
    }
    PartitionState state = pending.getState();
    entry.setState(state.withUndo(state.undo().restoreKey(key, replaced, row.metadata())));
  }

  private void listDivergedKey(Key key, byte[] value) {
    DivergedKey row = DivergedKey.decodeRow(value);
    listKey(key, row.replaced(), pending.getKeyState(key), row.verdict());
  }

  private void listKey(
      Key key, @Nullable KeyState replaced, @Nullable KeyState current, Verdict verdict) {
    if (verdict != Verdict.NONE) {
      boolean quarantined = verdict == Verdict.QUARANTINE && Quarantine.addKey(leader, key);
      hook.listKey(key, replaced, current, quarantined ? verdict : Verdict.LIST);
    }
  }

  /** Deletes the changes that release 0.2.0 or 0.3.0 staged and did not publish. */
  private void deleteStagedChanges() {
    if (stagedChangesChecked || !leader.getReplica().getAppliedState().isSettled()) {
      return;
    }
    stagedChangesChecked = true;
    boolean[] found = {false};
    leader
        .getReplica()
        .getStore()
        .scanTable(
            Table.STAGED_CHANGES,
            new byte[0],
            (_, _) -> {
              found[0] = true;
              return false;
            });
    if (found[0]) {
      HashOrderedRows.deleteGroups(leader, Table.STAGED_CHANGES, SlotGroups.ALL);
      commitEntry();
    }
  }

  private void commitEntry() {
    unappliedCount++;
    committer.accept(() -> unappliedCount--);
  }
}
