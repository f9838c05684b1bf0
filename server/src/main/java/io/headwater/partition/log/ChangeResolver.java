package io.headwater.partition.log;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.record.Version;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.PartitionView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Computes the results of changes that another replica evaluated, for one store batch. */
public final class ChangeResolver {
  private final PartitionView store;

  /** The states that were prefetched or that the batch has changed. */
  private final Map<Key, @Nullable KeyState> states = new HashMap<>();

  public ChangeResolver(PartitionView store) {
    this.store = store;
  }

  /** Throws {@link DamagedDataException} if this replica does not hold what the leader held. */
  public List<KeyMutation> resolveChanges(PartitionEntry entry) {
    List<Change> changes = entry.decodeChanges();
    Iterator<Optional<KeyMetadata>> replacedMetadata = entry.replacedMetadata().iterator();
    EntryCosts.reserveChanges(
        changes.size(), changes.stream().mapToLong(Change::recordBytes).sum());
    prefetchBases(changes);
    List<KeyMutation> mutations = new ArrayList<>(changes.size());
    for (Change change : changes) {
      KeyMutation mutation = resolveChange(change, replacedMetadata);
      states.put(change.key(), mutation.next());
      mutations.add(mutation);
    }
    return mutations;
  }

  private void prefetchBases(List<Change> changes) {
    List<Key> keys = new ArrayList<>();
    for (Change change : changes) {
      if (change.kind() == Change.Kind.DELTA && !states.containsKey(change.key())) {
        keys.add(change.key());
      }
    }
    store.loadStates(keys, states, EntryCosts.MAX_PREFETCHED_BYTES);
  }

  private KeyMutation resolveChange(
      Change change, Iterator<Optional<KeyMetadata>> replacedMetadata) {
    Key key = change.key();
    KeyState base =
        change.kind() == Change.Kind.DELTA && !states.containsKey(key)
            ? store.getState(key)
            : states.get(key);
    KeyMetadata previous;
    if (change.kind() != Change.Kind.DELTA) {
      previous = replacedMetadata.next().orElse(null);
    } else {
      previous = base == null ? null : base.metadata();
    }
    Version heldVersion = previous == null || previous.isTombstone() ? null : previous.version();
    if (!Objects.equals(heldVersion, change.baseVersion())) {
      throw new DamagedDataException(
          "key=%s has version=%s; the log expects %s"
              .formatted(key, heldVersion, change.baseVersion()));
    }
    if (change.kind() == Change.Kind.PURGE) {
      return new KeyMutation(key, previous, null, null);
    }
    byte[] delta = change.kind() == Change.Kind.DELTA ? change.payload() : null;
    byte[] record = change.kind() == Change.Kind.PUT ? change.payload() : null;
    if (delta != null && base != null && base.record() != null) {
      record = Change.tryApplyDelta(base.record(), delta);
    }
    KeyState next =
        KeyState.createState(
            key,
            change.version(),
            KeyMetadata.computeLastTransaction(previous, change.version(), change.transactional()),
            record);
    if (next.metadata().hash().getChecksum() != change.checksum()) {
      throw new DamagedDataException(
          "key=%s fails its checksum at version=%s".formatted(key, change.version()));
    }
    return new KeyMutation(key, previous, next, delta);
  }
}
