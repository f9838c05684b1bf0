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
 * Moves the {@link StagedChange}s of {@link PartitionState#publishingLeaves} to the records, one
 * bounded entry at a time. Reads already see them, so the move changes no answer, and any later
 * leader continues it. Nothing else may change a record until it has ended. A tombstone may be
 * purged meanwhile, because no staged change is a delta from one.
 */
public final class StagedChangePublisher {
  private static final int MAX_ENTRY_KEYS = 256;
  private static final long MAX_ENTRY_BYTES = 256 << 10;

  /** Sees each change while the leader still has the key's previous state. */
  public interface Listener {
    void beforeChange(Key key, KeyState next, @Nullable Version streamedBaseVersion);
  }

  private final Leader leader;
  private final Listener listener;
  private final Consumer<Runnable> committer;
  private final EntryReservation memory;
  private boolean committing;
  private boolean awaitingMemory;

  /** {@code committer} commits the entry, with the state that {@code listener} has changed. */
  public StagedChangePublisher(Leader leader, Listener listener, Consumer<Runnable> committer) {
    this.committer = committer;
    this.leader = leader;
    this.listener = listener;
    this.memory = new EntryReservation(leader, this::resumePublication);
  }

  /**
   * Proposes the next entry of a publication, if there is one and its earlier entries are applied.
   */
  public void publishChanges() {
    LeafRange leaves = leader.getReplica().getAppliedState().publishingLeaves();
    if (leaves == null || committing || awaitingMemory) {
      return;
    }
    NavigableMap<Key, StagedChange> changes = readChanges(leaves);
    long byteCount =
        changes.entrySet().stream()
            .mapToLong(staged -> countBytes(staged.getKey(), staged.getValue()))
            .sum();
    awaitingMemory = !memory.tryReserve(changes.size(), byteCount);
    if (awaitingMemory) {
      return;
    }
    Key lastKey = null;
    leader.prefetchKeys(List.copyOf(changes.keySet()));
    while (!changes.isEmpty() && leader.getEntryBytes() < MAX_ENTRY_BYTES) {
      Map.Entry<Key, StagedChange> staged = changes.pollFirstEntry();
      lastKey = staged.getKey();
      moveChange(lastKey, staged.getValue());
    }
    boolean[] remaining = {false};
    StagedChange.scanChanges(
        leader.getReplica().getStore(),
        leaves,
        lastKey,
        (_, _) -> {
          remaining[0] = true;
          return false;
        });
    if (!remaining[0]) {
      leader.setState(leader.getState().withPublishingLeaves(null));
    }
    committing = true;
    committer.accept(() -> committing = false);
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
        null,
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
    leader.changeRow(Table.STAGED_CHANGES, StagedChange.encodeRowKey(key), null);
  }
}
