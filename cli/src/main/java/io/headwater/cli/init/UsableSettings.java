package io.headwater.cli.init;

import io.headwater.config.NodeConfig;
import io.headwater.config.SynchronousKeys;

/** Refuses the settings with which a node starts, but cannot do what they ask for. */
final class UsableSettings {
  private static final long MIN_MEMORY_MIB = 512;

  private UsableSettings() {}

  /** Throws {@link IllegalArgumentException} with the name of the key. */
  static void requireUsable(NodeConfig config) {
    long memoryMib = config.node().memoryBytes() >> 20;
    if (memoryMib < MIN_MEMORY_MIB) {
      throw new IllegalArgumentException(
          "node.memory = %dMiB; a node needs at least %dMiB".formatted(memoryMib, MIN_MEMORY_MIB));
    }

    SynchronousKeys keys = config.replication().synchronousKeys();
    int sinkCount = config.replication().sites().size();
    boolean configured = !keys.isEmpty() || keys.getSinkCount() > 1;
    if (configured && keys.getSinkCount() > sinkCount) {
      throw new IllegalArgumentException(
          "replication.synchronous_sink_count = %d needs as many sinks; the deployment has %d"
              .formatted(keys.getSinkCount(), sinkCount));
    }
    for (String prefix : keys.getPrefixes()) {
      if (prefix.endsWith("*")) {
        throw new IllegalArgumentException(
            "replication.synchronous_key_prefixes has \"%s\"; a prefix is no pattern, so remove the *"
                .formatted(prefix));
      }
    }
  }
}
