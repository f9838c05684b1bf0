package io.headwater.frontend.dispatch;

import io.headwater.record.Key;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;

/**
 * The error of a write that a client library repeats after its pipeline. The later writes of that
 * slot, and the reads of any refused key, get the same error, so that all are repeated in order.
 */
final class WriteRefusal {
  private static final List<String> REPEATED_ERRORS = List.of("TRYAGAIN", "CLUSTERDOWN", "LOADING");

  private final String error;
  private final LongOpenHashSet keyHashes = new LongOpenHashSet();

  WriteRefusal(List<Key> keys, String error) {
    this.error = error;
    keys.forEach(key -> keyHashes.add(key.getHash()));
  }

  static boolean isRepeatedError(String error) {
    return REPEATED_ERRORS.stream().anyMatch(error::startsWith);
  }

  /** Call it in the order of the pipeline. */
  void applyTo(RoutedTask routed) {
    if (routed.task.isWrite()) {
      routed.task.getKeys().forEach(key -> keyHashes.add(key.getHash()));
      routed.inheritedError = error;
    } else if (routed.task.getKeys().stream().anyMatch(key -> keyHashes.contains(key.getHash()))) {
      routed.inheritedError = error;
    }
  }
}
