package io.headwater.partition.leader;

import io.headwater.collection.PageWrites;
import io.headwater.partition.log.KeyMutation;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Slots;
import io.headwater.storage.PartitionView;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads a leader's evaluated state on another thread, and remembers what each key was. The leader
 * reports its changes meanwhile, so validation reads only the keys that it has changed. Pages are
 * not validated: whatever changes one that is reachable also changes its header.
 */
public final class OptimisticReads implements KeyStates {
  /** Beyond this, only the slots of further keys are remembered. */
  private static final long MAX_RETAINED_BYTES = 16 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 200;

  private final KeyStates evaluatedStates;
  private final UnappliedChanges unappliedChanges;
  private final PartitionView store;

  /** Set before a read, so that each change either precedes it or reaches {@link #changedKeys}. */
  private @Nullable Key lastKey;

  private final Map<Key, Optional<KeyMetadata>> firstResults = new HashMap<>();
  private final Set<Key> changedKeys = new HashSet<>();
  private long retainedBytes;

  /** The slots of the keys that were read, but are not in {@link #firstResults}. */
  private final BitSet untrackedSlots = new BitSet();

  private final Set<Key> ignoredKeys = new HashSet<>();
  private boolean outdated;

  OptimisticReads(
      KeyStates evaluatedStates, UnappliedChanges unappliedChanges, PartitionView store) {
    this.evaluatedStates = evaluatedStates;
    this.unappliedChanges = unappliedChanges;
    this.store = store;
  }

  @Override
  public @Nullable KeyState getKeyState(Key key) {
    beginRead(key);
    KeyMutation mutation = unappliedChanges.findNewestMutation(key);
    KeyState state = mutation != null ? mutation.next() : store.getState(key);
    recordRead(key, Optional.ofNullable(state).map(KeyState::metadata));
    return state;
  }

  @Override
  public @Nullable KeyMetadata getKeyMetadata(Key key) {
    beginRead(key);
    KeyMutation mutation = unappliedChanges.findNewestMutation(key);
    Optional<KeyMetadata> metadata =
        mutation != null
            ? Optional.ofNullable(mutation.next()).map(KeyState::metadata)
            : Optional.ofNullable(store.getMetadata(key));
    recordRead(key, metadata);
    return metadata.orElse(null);
  }

  /** Exempts {@code key}, which the operation itself is about to change, from validation. */
  public synchronized void ignoreChanges(Key key) {
    ignoredKeys.add(key);
  }

  private boolean isValidated(Key key) {
    return !key.hasSuffix() || (PageWrites.isCounter(key) && !ignoredKeys.contains(key));
  }

  private synchronized void beginRead(Key key) {
    if (!isValidated(key)) {
      return;
    }
    lastKey = key;
    if (retainedBytes > MAX_RETAINED_BYTES) {
      untrackedSlots.set(Slots.computeSlot(key.getBytes()));
    }
  }

  private synchronized void recordRead(Key key, Optional<KeyMetadata> result) {
    if (isValidated(key)
        && retainedBytes <= MAX_RETAINED_BYTES
        && firstResults.putIfAbsent(key, result) == null) {
      retainedBytes += key.getBytes().length + ENTRY_OVERHEAD_BYTES;
    }
  }

  /** Call this on the partition's scheduler, once other threads can read the change. */
  synchronized void recordChange(KeyMutation mutation) {
    Key key = mutation.key();
    if (!isValidated(key)) {
      return;
    }
    if (Objects.equals(key, lastKey) || firstResults.containsKey(key)) {
      changedKeys.add(key);
    }
    if (!untrackedSlots.isEmpty() && untrackedSlots.get(Slots.computeSlot(key.getBytes()))) {
      KeyMetadata previous = mutation.previous();
      outdated |= mutation.next() != null || (previous != null && !previous.isTombstone());
    }
  }

  /** Like {@link #recordChange}, for all keys. */
  synchronized void recordStoreReplacement() {
    outdated = true;
  }

  /** On the partition's scheduler, returns whether no key has changed since its first read. */
  public synchronized boolean areCurrent() {
    return !outdated && changedKeys.stream().allMatch(this::isUnchanged);
  }

  /** The purge of a tombstone changes nothing that an operation sees. */
  private boolean isUnchanged(Key key) {
    Optional<KeyMetadata> result = firstResults.get(key);
    if (result == null) {
      // The read has thrown an exception, or untrackedSlots covers the key.
      return true;
    }
    KeyMetadata first = result.orElse(null);
    KeyMetadata current = evaluatedStates.getKeyMetadata(key);
    return Objects.equals(first, current)
        || (current == null && first != null && first.isTombstone());
  }
}
