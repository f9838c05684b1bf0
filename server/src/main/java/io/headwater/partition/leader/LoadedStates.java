package io.headwater.partition.leader;

import io.headwater.partition.log.EntryCosts;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.storage.KeyReads;
import io.headwater.storage.PartitionView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a leader has read from its store for the current entry, so that it reads each key once. */
final class LoadedStates {

  private final PartitionView store;
  private Map<Key, @Nullable KeyState> states = new HashMap<>();
  private Map<Key, @Nullable KeyMetadata> metadata = new HashMap<>();
  private long recordBytes;

  LoadedStates(PartitionView store) {
    this.store = store;
  }

  @Nullable KeyState getState(Key key) {
    if (!states.containsKey(key)) {
      loadStates(List.of(key));
    }
    return states.get(key);
  }

  @Nullable KeyMetadata getMetadata(Key key) {
    KeyState state = states.get(key);
    if (state != null) {
      return state.metadata();
    }
    if (!states.containsKey(key) && !metadata.containsKey(key)) {
      loadMetadata(List.of(key));
    }
    return metadata.get(key);
  }

  /** Makes {@code reads} together, except for the keys that are {@code excluded}. */
  void loadKeys(KeyReads reads, Predicate<Key> excluded) {
    loadStates(selectUnknownKeys(reads.recordKeys(), excluded));
    if (!reads.metadataKeys().isEmpty()) {
      loadMetadata(selectUnknownKeys(reads.metadataKeys(), excluded.or(metadata::containsKey)));
    }
  }

  /** Call this whenever the store changes. */
  void clear() {
    recordBytes = 0;
    if (!states.isEmpty() || !metadata.isEmpty()) {
      states = new HashMap<>();
      metadata = new HashMap<>();
    }
  }

  private List<Key> selectUnknownKeys(List<Key> keys, Predicate<Key> excluded) {
    List<Key> unknownKeys = new ArrayList<>(keys.size());
    for (Key key : keys) {
      if (!excluded.test(key) && !states.containsKey(key)) {
        unknownKeys.add(key);
      }
    }
    return unknownKeys;
  }

  private void loadStates(List<Key> keys) {
    if (recordBytes > EntryCosts.MAX_PREFETCHED_BYTES) {
      clear();
    }
    recordBytes += store.loadStates(keys, states, EntryCosts.MAX_PREFETCHED_BYTES);
  }

  private void loadMetadata(List<Key> keys) {
    List<@Nullable KeyMetadata> loaded = store.getAllMetadata(keys);
    for (int index = 0; index < keys.size(); index++) {
      metadata.put(keys.get(index), loaded.get(index));
    }
  }
}
