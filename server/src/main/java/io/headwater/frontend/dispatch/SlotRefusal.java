package io.headwater.frontend.dispatch;

import io.headwater.record.Key;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;

/**
 * The commands of one slot that got an error after which a client library repeats them, once its
 * pipeline has ended. The later commands that depend on them get that error too, so that all are
 * repeated in order: after a write, all writes and the reads of its keys; after a read, the writes
 * of its keys.
 */
final class SlotRefusal {
  private static final List<String> REPEATED_ERRORS = List.of("TRYAGAIN", "CLUSTERDOWN", "LOADING");

  private final LongOpenHashSet readKeyHashes = new LongOpenHashSet(0);
  private final LongOpenHashSet writtenKeyHashes = new LongOpenHashSet(0);
  private String error = "";

  static boolean isRepeatedError(String error) {
    return REPEATED_ERRORS.stream().anyMatch(error::startsWith);
  }

  void addCommand(List<Key> keys, boolean write, String commandError) {
    error = commandError;
    keys.forEach(key -> (write ? writtenKeyHashes : readKeyHashes).add(key.getHash()));
  }

  /** Call it in the order of the pipeline. */
  void applyTo(RoutedTask routed) {
    if (affectsTask(routed)) {
      routed.inheritedError = error;
      addCommand(routed.task.getKeys(), routed.task.isWrite(), error);
    }
  }

  boolean affectsTask(RoutedTask routed) {
    List<Key> keys = routed.task.getKeys();
    return routed.task.isWrite()
        ? !writtenKeyHashes.isEmpty() || containsAny(readKeyHashes, keys)
        : containsAny(writtenKeyHashes, keys);
  }

  private static boolean containsAny(LongOpenHashSet hashes, List<Key> keys) {
    return !hashes.isEmpty() && keys.stream().anyMatch(key -> hashes.contains(key.getHash()));
  }
}
