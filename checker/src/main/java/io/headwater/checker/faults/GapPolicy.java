package io.headwater.checker.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.headwater.replication.DivergenceLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Decides whether a known gap after a recovery can be the result of a queue overflow.
 *
 * @param smallBounds whether a queue can overflow without a fault
 * @param logFiles the logs of all nodes
 */
record GapPolicy(boolean smallBounds, List<Path> logFiles) {
  /** Throws unless an overflow explains that {@code partition} differs with a known gap. */
  void requireOverflow(int partition) throws IOException {
    if (!smallBounds) {
      throw new IOException(
          "verify found a difference in partition=%d after the recovery".formatted(partition));
    }
    // A divergence that a node has found is a known gap in the next session.
    for (Path logFile : logFiles) {
      if (Files.readString(logFile, ISO_8859_1).contains(DivergenceLog.formatPrefix(partition))) {
        throw new IOException(
            "verify found a difference in partition=%d, and %s reports a divergence"
                .formatted(partition, logFile));
      }
    }
  }
}
