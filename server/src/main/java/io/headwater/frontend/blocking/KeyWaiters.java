package io.headwater.frontend.blocking;

import io.headwater.record.Key;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocked commands of this node by key, oldest first. Only the oldest is signalled, and its
 * removal signals the next, so one element costs one attempt. Thread-safe.
 */
public final class KeyWaiters {
  /** The heap that one awaited key of one command needs. */
  static final int BYTES_PER_KEY = 256;

  /** Every waiter reads a smaller record itself. */
  private static final int MIN_SHARED_RECORD_BYTES = 32 << 10;

  /** The result of reading an awaited key that exists. */
  record RecordSize(int elementCount, int byteCount) {}

  /** One key that a read has found {@code present}, or else all awaited keys of a pop. */
  record AttemptScope(Set<Key> keys, boolean present) {}

  private final Map<Key, SequencedSet<BlockedCommand>> waitersByKey = new ConcurrentHashMap<>();

  /** The unfinished attempts that follow a read. */
  private final Map<AttemptScope, Integer> attemptCountsByScope = new HashMap<>();

  /** The waiters that {@link #tryStartQueuedAttempt} has refused, oldest first. */
  private final Map<AttemptScope, SequencedSet<BlockedCommand>> queuesByScope = new HashMap<>();

  private final Map<Key, RecordSize> sharedSizesByKey = new ConcurrentHashMap<>();

  /**
   * Saves other waiters the read of a large record. An outdated {@code size} causes an attempt that
   * finds no element, and then calls {@link #removeSharedSizes}.
   */
  synchronized void shareSize(Key key, @Nullable RecordSize size) {
    if (size != null && size.byteCount >= MIN_SHARED_RECORD_BYTES && hasWaiter(key)) {
      sharedSizesByKey.put(key, size);
    } else {
      sharedSizesByKey.remove(key);
    }
  }

  @Nullable RecordSize findSharedSize(Key key) {
    return sharedSizesByKey.get(key);
  }

  void removeSharedSizes(List<Key> keys) {
    keys.forEach(sharedSizesByKey::remove);
  }

  /** Counts an attempt in {@code scope}, unless {@code maxCount} are in progress. */
  synchronized boolean tryStartAttempt(AttemptScope scope, int maxCount) {
    if (attemptCountsByScope.getOrDefault(scope, 0) >= maxCount) {
      return false;
    }
    attemptCountsByScope.merge(scope, 1, Integer::sum);
    return true;
  }

  /**
   * Like {@link #tryStartAttempt}, but the waiters that were refused earlier count too. New pops
   * read more often, and would starve them. A refused {@code waiter} must call this again or {@link
   * #leaveQueue}.
   */
  synchronized boolean tryStartQueuedAttempt(
      AttemptScope scope, int maxCount, BlockedCommand waiter) {
    SequencedSet<BlockedCommand> queue =
        queuesByScope.computeIfAbsent(scope, _ -> new LinkedHashSet<>());
    queue.add(waiter);
    int freeCount = Math.max(0, maxCount - attemptCountsByScope.getOrDefault(scope, 0));
    if (queue.stream().limit(freeCount).noneMatch(waiter::equals)) {
      return false;
    }
    attemptCountsByScope.merge(scope, 1, Integer::sum);
    removeFromQueue(scope, waiter);
    if (freeCount > 1) {
      signalQueue(scope);
    }
    return true;
  }

  synchronized void leaveQueue(AttemptScope scope, BlockedCommand waiter) {
    removeFromQueue(scope, waiter);
    signalQueue(scope);
  }

  private void removeFromQueue(AttemptScope scope, BlockedCommand waiter) {
    queuesByScope.computeIfPresent(
        scope, (_, queue) -> queue.remove(waiter) && queue.isEmpty() ? null : queue);
  }

  private void signalQueue(AttemptScope scope) {
    SequencedSet<BlockedCommand> queue = queuesByScope.get(scope);
    if (queue != null) {
      queue.getFirst().signalWrite();
    }
  }

  synchronized void finishAttempt(AttemptScope scope) {
    attemptCountsByScope.computeIfPresent(scope, (_, count) -> count == 1 ? null : count - 1);
    signalQueue(scope);
  }

  public synchronized List<BlockedCommand> getWaiters(Key key) {
    return List.copyOf(waitersByKey.getOrDefault(key, new LinkedHashSet<>()));
  }

  synchronized void addWaiter(List<Key> keys, BlockedCommand waiter) {
    keys.forEach(key -> waitersByKey.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(waiter));
  }

  synchronized void removeWaiter(List<Key> keys, BlockedCommand waiter) {
    for (Key key : keys) {
      waitersByKey.computeIfPresent(
          key, (_, waiters) -> waiters.remove(waiter) && waiters.isEmpty() ? null : waiters);
      if (!hasWaiter(key)) {
        sharedSizesByKey.remove(key);
      }
      signalKey(key);
    }
  }

  public boolean hasWaiter(Key key) {
    return waitersByKey.containsKey(key);
  }

  /** Takes no lock unless one of the written {@code keys} has a waiter. */
  public void signalWrites(List<Key> keys) {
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
