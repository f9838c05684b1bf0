package io.headwater.node;

import io.headwater.config.NodeConfig;
import io.headwater.storage.RocksEngine;
import java.time.Duration;

/**
 * Decides when to give up a store that has a corrupt file. Copying the damaged replica does not
 * remove the file: scans that cross its corrupt block keep failing, and a compaction that reads it
 * disables all further ones. Replacing a store removes a copy of every partition, so it waits until
 * their other replicas are healthy, and nodes take turns.
 */
final class StoreReplacement {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A node that starts with a corrupt store may have no compactions, so it polls sooner. */
  private static final Duration STARTUP_POLL_INTERVAL = Duration.ofMillis(100);

  private static final int STARTUP_POLL_COUNT = 50;

  /** The second poll gives a tree rebuild that has just ended the time to send its reply. */
  private static final int REQUIRED_POLL_COUNT = 2;

  private StoreReplacement() {}

  /** Polls on the calling thread, and returns when it is this node's turn. */
  static void waitForTurn(NodeConfig config, RocksEngine engine, NodeCore core)
      throws InterruptedException {
    int startupPollCount = engine.hasCorruptFile() ? STARTUP_POLL_COUNT : 0;
    int pollCount = 0;
    while (pollCount < REQUIRED_POLL_COUNT) {
      Thread.sleep(startupPollCount > 0 ? STARTUP_POLL_INTERVAL : POLL_INTERVAL);
      startupPollCount = Math.max(0, startupPollCount - 1);
      pollCount = isDue(config, engine, core) ? pollCount + 1 : 0;
    }
  }

  static boolean isDue(NodeConfig config, RocksEngine engine, NodeCore core) {
    return engine.hasCorruptFile()
        && config.cluster().replicationFactor() > 1
        && core.getOperations().mayReplaceLocalStore().exceptionally(_ -> false).join();
  }
}
