package io.headwater.partition;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.storage.PartitionStore;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads a leader's evaluated state on another thread, and remembers what each key was. */
final class OptimisticReads implements KeyStates {
  private final Leader leader;
  private final PartitionStore store;
  private final Map<Key, Optional<KeyMetadata>> firstResults = new HashMap<>();

  OptimisticReads(Leader leader) {
    this.leader = leader;
    this.store = leader.getReplica().getStore();
  }

  @Override
  public @Nullable KeyState getKeyState(Key key) {
    Mutation mutation = leader.getUnappliedChanges().findNewestMutation(key);
    KeyState state = mutation != null ? mutation.next() : store.getState(key);
    firstResults.putIfAbsent(key, Optional.ofNullable(state).map(KeyState::metadata));
    return state;
  }

  @Override
  public @Nullable KeyMetadata getKeyMetadata(Key key) {
    Mutation mutation = leader.getUnappliedChanges().findNewestMutation(key);
    Optional<KeyMetadata> metadata =
        mutation != null
            ? Optional.ofNullable(mutation.next()).map(KeyState::metadata)
            : Optional.ofNullable(store.getMetadata(key));
    firstResults.putIfAbsent(key, metadata);
    return metadata.orElse(null);
  }

  /** On the partition's scheduler, returns whether no key has changed since its first read. */
  boolean areCurrent() {
    return firstResults.entrySet().stream()
        .allMatch(
            read ->
                isUnchanged(read.getValue().orElse(null), leader.getKeyMetadata(read.getKey())));
  }

  /** The purge of a tombstone changes nothing that an operation sees. */
  private static boolean isUnchanged(@Nullable KeyMetadata first, @Nullable KeyMetadata current) {
    return Objects.equals(first, current)
        || (current == null && first != null && first.isTombstone());
  }
}
