package io.headwater.partition;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.storage.PartitionStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads a leader's evaluated state on another thread, and remembers what each key was. The leader
 * reports its changes meanwhile, so validation reads only the keys that it has changed.
 */
final class OptimisticReads implements KeyStates {
  private final Leader leader;
  private final PartitionStore store;

  /** Set before a read, so that each change either precedes it or reaches {@link #changedKeys}. */
  private @Nullable Key lastKey;

  private final Map<Key, Optional<KeyMetadata>> firstResults = new HashMap<>();
  private final Set<Key> changedKeys = new HashSet<>();
  private boolean storeReplaced;

  OptimisticReads(Leader leader) {
    this.leader = leader;
    this.store = leader.getReplica().getStore();
  }

  @Override
  public @Nullable KeyState getKeyState(Key key) {
    beginRead(key);
    Mutation mutation = leader.getUnappliedChanges().findNewestMutation(key);
    KeyState state = mutation != null ? mutation.next() : store.getState(key);
    recordRead(key, Optional.ofNullable(state).map(KeyState::metadata));
    return state;
  }

  @Override
  public @Nullable KeyMetadata getKeyMetadata(Key key) {
    beginRead(key);
    Mutation mutation = leader.getUnappliedChanges().findNewestMutation(key);
    Optional<KeyMetadata> metadata =
        mutation != null
            ? Optional.ofNullable(mutation.next()).map(KeyState::metadata)
            : Optional.ofNullable(store.getMetadata(key));
    recordRead(key, metadata);
    return metadata.orElse(null);
  }

  private synchronized void beginRead(Key key) {
    lastKey = key;
  }

  private synchronized void recordRead(Key key, Optional<KeyMetadata> result) {
    firstResults.putIfAbsent(key, result);
  }

  /** Call this on the partition's scheduler, once other threads can read the change. */
  synchronized void recordChange(Key key) {
    if (Objects.equals(key, lastKey) || firstResults.containsKey(key)) {
      changedKeys.add(key);
    }
  }

  /** Like {@link #recordChange}, for all keys. */
  void recordStoreReplacement() {
    storeReplaced = true;
  }

  /** On the partition's scheduler, returns whether no key has changed since its first read. */
  synchronized boolean areCurrent() {
    return !storeReplaced && changedKeys.stream().allMatch(this::isUnchanged);
  }

  /** The purge of a tombstone changes nothing that an operation sees. */
  private boolean isUnchanged(Key key) {
    Optional<KeyMetadata> result = firstResults.get(key);
    if (result == null) {
      // The read has thrown an exception, so nothing depends on it.
      return true;
    }
    KeyMetadata first = result.orElse(null);
    KeyMetadata current = leader.getKeyMetadata(key);
    return Objects.equals(first, current)
        || (current == null && first != null && first.isTombstone());
  }
}
