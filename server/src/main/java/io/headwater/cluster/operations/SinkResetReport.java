package io.headwater.cluster.operations;

import static io.headwater.cluster.model.OperationException.Kind.INVALID_REQUEST;
import static io.headwater.cluster.model.OperationException.Kind.REFUSED;

import io.headwater.cluster.model.OperationException;
import org.jspecify.annotations.Nullable;

/**
 * What a {@code sink reset} overwrites.
 *
 * @param sinkKeyCount null if the sink, or one of its partitions, did not answer
 */
public record SinkResetReport(
    String sink, boolean paused, @Nullable Long sinkKeyCount, long sourceKeyCount) {
  /** Throws unless the operator has accepted the consequences of this reset. */
  void requireConsent(boolean confirmed, boolean force) {
    String counts =
        "%s holds %s keys and this source holds %d"
            .formatted(
                sink, sinkKeyCount == null ? "an unknown number of" : sinkKeyCount, sourceKeyCount);
    if (!confirmed) {
      throw new OperationException(
          INVALID_REQUEST, counts + "; a reset overwrites the sink's data, so it needs --yes");
    }
    if (!force && (sinkKeyCount == null || sinkKeyCount > sourceKeyCount)) {
      throw new OperationException(
          REFUSED,
          counts
              + ", so the sink may have the only copy of some; promote it, or add --force to discard them");
    }
  }
}
