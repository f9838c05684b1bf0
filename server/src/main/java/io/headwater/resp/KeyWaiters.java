package io.headwater.resp;

import io.headwater.record.Key;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The blocked commands of this node by key, oldest first. Only the oldest is signalled, and its
 * removal signals the next, so one element costs one attempt. Thread-safe.
 */
final class KeyWaiters {
  /** The heap that one awaited key of one command needs. */
  static final int BYTES_PER_KEY = 256;

  private final Map<Key, SequencedSet<BlockedCommand>> waitersByKey = new ConcurrentHashMap<>();

  /** The unfinished attempts that follow a read of the key. */
  private final Map<Key, Integer> attemptCountsByKey = new HashMap<>();

  /** Counts an attempt on {@code key}, unless {@code maxCount} are in progress. */
  synchronized boolean tryStartAttempt(Key key, int maxCount) {
    if (attemptCountsByKey.getOrDefault(key, 0) >= maxCount) {
      return false;
    }
    attemptCountsByKey.merge(key, 1, Integer::sum);
    return true;
  }

  synchronized void finishAttempt(Key key) {
    attemptCountsByKey.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
  }

  synchronized void addWaiter(List<Key> keys, BlockedCommand waiter) {
    keys.forEach(key -> waitersByKey.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(waiter));
  }

  synchronized void removeWaiter(List<Key> keys, BlockedCommand waiter) {
    for (Key key : keys) {
      waitersByKey.computeIfPresent(
          key, (_, waiters) -> waiters.remove(waiter) && waiters.isEmpty() ? null : waiters);
      signalKey(key);
    }
  }

  boolean hasWaiter(Key key) {
    return waitersByKey.containsKey(key);
  }

  /** Takes no lock unless one of the written {@code keys} has a waiter. */
  void signalWrites(List<Key> keys) {
    for (int index = 0; index < keys.size() && !waitersByKey.isEmpty(); index++) {
      if (hasWaiter(keys.get(index))) {
        signalKey(keys.get(index));
      }
    }
  }

  private synchronized void signalKey(Key key) {
    SequencedSet<BlockedCommand> waiters = waitersByKey.get(key);
    if (waiters != null) {
      waiters.getFirst().signalWrite();
    }
  }
}
