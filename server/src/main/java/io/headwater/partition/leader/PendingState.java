package io.headwater.partition.leader;

import io.headwater.partition.log.KeyMutation;
import io.headwater.partition.log.PartitionEntry;
import io.headwater.partition.log.PartitionState;
import io.headwater.record.BasePatch;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.storage.KeyReads;
import io.headwater.storage.PartitionStore;
import io.headwater.storage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The <i>evaluated</i> state of a leader: the applied state plus everything that it has collected
 * or proposed. Nothing evaluated may leave the node before it is committed.
 */
public final class PendingState implements KeyStates {
  private final PartitionStore store;
  private final UnappliedChanges unappliedChanges = new UnappliedChanges();
  private final UnappliedRows unappliedRows = new UnappliedRows();
  private final LoadedStates loadedStates;
  private final List<OptimisticReads> openReads = new ArrayList<>();
  private volatile PartitionState state;

  PendingState(PartitionStore store, PartitionState appliedState) {
    this.store = store;
    this.loadedStates = new LoadedStates(store);
    this.state = appliedState;
  }

  /** Thread-safe. */
  public PartitionState getState() {
    return state;
  }

  @Override
  public @Nullable KeyState getKeyState(Key key) {
    KeyMutation mutation = unappliedChanges.findNewestMutation(key);
    return mutation != null ? mutation.next() : loadedStates.getState(key);
  }

  @Override
  public @Nullable KeyMetadata getKeyMetadata(Key key) {
    KeyMutation mutation = unappliedChanges.findNewestMutation(key);
    if (mutation == null) {
      return loadedStates.getMetadata(key);
    }
    return mutation.next() == null ? null : mutation.next().metadata();
  }

  /** Returns the length of the evaluated record of {@code key}, or 0, without reading it. */
  public int getRecordBytes(Key key) {
    KeyMetadata metadata = getKeyMetadata(key);
    return metadata == null ? 0 : metadata.recordBytes();
  }

  /** Like {@link #getRecordBytes}, but returns 0 if that needs the disk. */
  public int getCachedRecordBytes(Key key) {
    loadedStates.setMemoryOnly(true);
    try {
      return getRecordBytes(key);
    } catch (UncachedKeyException _) {
      return 0;
    } finally {
      loadedStates.setMemoryOnly(false);
    }
  }

  /**
   * Runs {@code action}, in which a prefetch omits the keys that need the disk, and their reads
   * throw {@link UncachedKeyException}.
   */
  public void runFromMemory(Runnable action) {
    loadedStates.setMemoryOnly(true);
    try {
      action.run();
    } finally {
      loadedStates.setMemoryOnly(false);
    }
  }

  /** Reads {@code keys} in one storage call, for the {@link #getKeyState} calls of this entry. */
  public void prefetchKeys(List<Key> keys) {
    prefetchKeys(new KeyReads(keys, List.of()));
  }

  /** Like {@link #prefetchKeys(List)}, for {@link #getKeyMetadata} calls too. */
  public void prefetchKeys(KeyReads reads) {
    loadedStates.loadKeys(reads, unappliedChanges::containsKey);
  }

  /**
   * Returns the evaluated value of a row, or null. A range delete counts only once it is applied.
   */
  public byte @Nullable [] findRow(Table table, byte[] key) {
    PartitionEntry.RowChange change = unappliedRows.findChange(table, key);
    if (change != null) {
      return change.kind() == PartitionEntry.RowChange.Kind.PUT ? change.argument() : null;
    }
    return store.findRow(table, key);
  }

  /** Thread-safe. */
  public UnappliedChanges getUnappliedChanges() {
    return unappliedChanges;
  }

  /** The result learns of every change until {@link #closeReads}. */
  public OptimisticReads openReads() {
    openReads.add(new OptimisticReads(this, unappliedChanges, store));
    return openReads.getLast();
  }

  public void closeReads(OptimisticReads reads) {
    openReads.remove(reads);
  }

  /** Returns the patch of the evaluated record of {@code key}, which must have one. */
  BasePatch getBasePatch(Key key) {
    KeyMutation mutation = unappliedChanges.findNewestMutation(key);
    return mutation == null
        ? store.getBasePatch(key)
        : Objects.requireNonNull(mutation.write().patch());
  }

  /** Returns true if no checkpoint has the last change of {@code key} yet, and rarely otherwise. */
  boolean hasRecentChange(Key key) {
    return unappliedChanges.containsKey(key) || store.mayHaveBufferedChange(key);
  }

  void setState(PartitionState newState) {
    state = newState;
  }

  void addMutation(KeyMutation mutation, UnappliedChanges.PendingEntry entry) {
    unappliedChanges.addMutation(mutation, entry);
    for (int index = 0; index < openReads.size(); index++) {
      openReads.get(index).recordChange(mutation);
    }
  }

  void addRowChange(PartitionEntry.RowChange change) {
    unappliedRows.addChange(change);
  }

  /** Forgets what was read from the store for the entry that has just been proposed. */
  void clearLoadedStates() {
    loadedStates.clear();
  }

  /** Forgets the changes of the oldest unapplied {@code entry}, which the store now holds. */
  void removeEntry(
      PartitionEntry entry,
      List<KeyMutation> mutations,
      UnappliedChanges.PendingEntry pendingEntry) {
    entry.rows().forEach(unappliedRows::removeChange);
    unappliedChanges.removeMutations(mutations, pendingEntry);
    loadedStates.clear();
    if (entry.restoredCopyId() != 0) {
      openReads.forEach(OptimisticReads::recordStoreReplacement);
    }
  }
}
