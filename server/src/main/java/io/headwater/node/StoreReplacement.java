package io.headwater.node;

import io.headwater.config.NodeConfig;
import io.headwater.storage.RocksEngine;
import java.time.Duration;

/**
 * Gives up a store that has a corrupt file. Copying the damaged replica does not remove the file:
 * scans that cross its corrupt block keep failing, and a compaction that reads it disables all
 * further ones. Replacing a store removes a copy of every partition, so it waits until their other
 * replicas are healthy, and nodes take turns.
 */
final class StoreReplacement {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** The second poll gives a tree rebuild that has just ended the time to send its reply. */
  private static final int REQUIRED_POLL_COUNT = 2;

  private StoreReplacement() {}

  /**
   * Polls on the calling thread. When it is this node's turn, makes {@code engine} report failure.
   */
  static void watchStore(NodeConfig config, RocksEngine engine, NodeCore core)
      throws InterruptedException {
    int pollCount = 0;
    while (pollCount < REQUIRED_POLL_COUNT) {
      Thread.sleep(POLL_INTERVAL);
      boolean due =
          engine.hasCorruptFile()
              && config.cluster().replicationFactor() > 1
              && core.getOperations().mayReplaceLocalStore().exceptionally(_ -> false).join();
      pollCount = due ? pollCount + 1 : 0;
    }
    engine.abandonDatabase();
  }
}
