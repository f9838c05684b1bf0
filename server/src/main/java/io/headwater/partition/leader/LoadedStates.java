package io.headwater.partition.leader;

import io.headwater.partition.log.EntryCosts;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.storage.KeyReads;
import io.headwater.storage.MemoryView.UncachedRowException;
import io.headwater.storage.PartitionStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a leader has read from its store for the current entry, so that it reads each key once. */
final class LoadedStates {

  private final PartitionStore store;
  private Map<Key, @Nullable KeyState> states = new HashMap<>();
  private Map<Key, @Nullable KeyMetadata> metadata = new HashMap<>();
  private long recordBytes;
  private boolean memoryOnly;

  LoadedStates(PartitionStore store) {
    this.store = store;
  }

  /** See {@link PendingState#runFromMemory}. */
  void setMemoryOnly(boolean enabled) {
    memoryOnly = enabled;
  }

  @Nullable KeyState getState(Key key) {
    if (!states.containsKey(key)) {
      loadStates(List.of(key));
      requireLoaded(states, key);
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
      requireLoaded(metadata, key);
    }
    return metadata.get(key);
  }

  private static void requireLoaded(Map<Key, ?> loaded, Key key) {
    if (!loaded.containsKey(key)) {
      throw new UncachedKeyException(key);
    }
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
    if (!memoryOnly) {
      recordBytes += store.loadStates(keys, states, EntryCosts.MAX_PREFETCHED_BYTES);
      return;
    }
    long maxBytes = recordBytes + EntryCosts.MAX_PREFETCHED_BYTES / 4;
    for (int index = 0; index < keys.size() && recordBytes < maxBytes; index++) {
      KeyState state =
          LoadedStates.<KeyState>tryLoad(keys.get(index), states, store::getStateFromMemory);
      recordBytes += state == null ? 0 : state.metadata().recordBytes();
    }
  }

  /** Leaves {@code loaded} without {@code key} if {@code reader} needs the disk. */
  private static <T> @Nullable T tryLoad(
      Key key, Map<Key, @Nullable T> loaded, Function<Key, @Nullable T> reader) {
    try {
      T value = reader.apply(key);
      loaded.put(key, value);
      return value;
    } catch (UncachedRowException _) {
      return null;
    }
  }

  private void loadMetadata(List<Key> keys) {
    if (memoryOnly) {
      keys.forEach(
          key -> LoadedStates.<KeyMetadata>tryLoad(key, metadata, store::getMetadataFromMemory));
      return;
    }
    List<@Nullable KeyMetadata> loaded = store.getAllMetadata(keys);
    for (int index = 0; index < keys.size(); index++) {
      metadata.put(keys.get(index), loaded.get(index));
    }
  }
}
