package io.headwater.partition;

import io.headwater.record.Key;
import io.headwater.record.KeyState;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;
import io.headwater.storage.Table;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves the {@link StagedChange}s of {@link PartitionState#publishingGroups} to the records, one
 * bounded entry at a time. Reads already see them, so the move changes no answer, and any later
 * leader continues it. Nothing else may change a record until it has ended. A tombstone may be
 * purged meanwhile, because no staged change is a delta from one.
 */
public final class StagedChangePublisher {
  private static final int MAX_ENTRY_KEYS = 256;
  private static final long MAX_ENTRY_BYTES = 128 << 10;

  /** Sees each change while the leader still has the key's previous state. */
  public interface Listener {
    void beforeChange(Key key, KeyState next, @Nullable Version streamedBaseVersion);
  }

  private final Leader leader;
  private final Listener listener;
  private final Consumer<Runnable> committer;
  private final EntryReservation memory;
  private final java.util.Set<Key> movedKeys = new java.util.HashSet<>();
  private @Nullable Key cursor;
  private int unappliedCount;
  private boolean awaitingMemory;

  /** {@code committer} commits the entry, with the state that {@code listener} has changed. */
  public StagedChangePublisher(Leader leader, Listener listener, Consumer<Runnable> committer) {
    this.committer = committer;
    this.leader = leader;
    this.listener = listener;
    this.memory = new EntryReservation(leader, this::resumePublication);
    leader.publisher = this;
  }

  /** Moves the staged change of {@code key} ahead of the cursor, so that the stream can go on. */
  public void moveIfStaged(Key key) {
    if ((leader.getState().publishingGroups() >>> key.getSlotGroup() & 1) != 0
        && !(cursor != null
            && cursor.getSlotGroup() == key.getSlotGroup()
            && key.compareTo(cursor) <= 0)
        && movedKeys.add(key)) {
      StagedChange change = StagedChange.findChange(leader.getReplica().getStore(), key);
      if (change != null) {
        moveChange(key, change);
        leader.changeRow(Table.STAGED_CHANGES, StagedChange.encodeRowKey(key), null);
      }
    }
  }

  /** Proposes the next entries of the publications. */
  public void publishChanges() {
    while (unappliedCount < 3 && !awaitingMemory) {
      long groups =
          leader.getReplica().getAppliedState().publishingGroups()
              & leader.getState().publishingGroups();
      if (groups == 0) {
        return;
      }
      movePage(cursor != null ? cursor.getSlotGroup() : Long.numberOfTrailingZeros(groups));
    }
  }

  private void movePage(int group) {
    NavigableMap<Key, StagedChange> changes = readChanges(LeafRange.getSlotGroupLeaves(group));
    long byteCount =
        changes.entrySet().stream()
            .mapToLong(staged -> countBytes(staged.getKey(), staged.getValue()))
            .sum();
    awaitingMemory = !memory.tryReserve(changes.size(), byteCount);
    if (awaitingMemory) {
      return;
    }
    boolean last = changes.size() < MAX_ENTRY_KEYS && byteCount < MAX_ENTRY_BYTES;
    if (!changes.isEmpty()) {
      leader.prefetchKeys(List.copyOf(changes.keySet()));
      changes.forEach(
          (key, change) -> {
            if (!movedKeys.contains(key)) {
              moveChange(key, change);
            }
          });
      cursor = changes.lastKey();
      byte[] lastRowKey = StagedChange.encodeRowKey(cursor);
      leader.deleteRows(
          Table.STAGED_CHANGES,
          StagedChange.encodeRowKey(changes.firstKey()),
          java.util.Arrays.copyOf(lastRowKey, lastRowKey.length + 1));
    }
    if (last) {
      cursor = null;
      movedKeys.removeIf(key -> key.getSlotGroup() == group);
      PartitionState state = leader.getState();
      leader.setState(state.withPublishingGroups(state.publishingGroups() & ~(1L << group)));
    }
    unappliedCount++;
    committer.accept(() -> unappliedCount--);
    memory.cancelReservation();
  }

  private void resumePublication() {
    awaitingMemory = false;
    try {
      publishChanges();
    } finally {
      memory.cancelReservation();
    }
  }

  /** A former source also exports the replaced record. */
  private long countBytes(Key key, StagedChange change) {
    long replacedBytes =
        leader.getState().role() == Role.REJOINING ? leader.getRecordBytes(key) : 0;
    return replacedBytes + key.getBytes().length + change.metadata().recordBytes();
  }

  private NavigableMap<Key, StagedChange> readChanges(LeafRange leaves) {
    NavigableMap<Key, StagedChange> changes = new TreeMap<>();
    long[] byteCount = {0};
    StagedChange.scanChanges(
        leader.getReplica().getStore(),
        leaves,
        cursor,
        (key, change) -> {
          changes.put(key, change);
          byteCount[0] += countBytes(key, change);
          return changes.size() < MAX_ENTRY_KEYS && byteCount[0] < MAX_ENTRY_BYTES;
        });
    return changes;
  }

  private void moveChange(Key key, StagedChange change) {
    KeyState next = change.computeState(key, leader.getKeyState(key));
    listener.beforeChange(key, next, change.streamedBaseVersion());
    leader.changeKey(key, next, change.delta() ? change.payload() : null);
  }
}
