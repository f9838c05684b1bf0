package io.headwater.cluster.status;

import io.headwater.cluster.model.SiteStatus;
import io.headwater.replication.state.ReplicationStatus.State;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The figures of a catch-up that depend on what this node has seen since it began. */
final class CatchUpTracker {
  private final Map<String, Long> fullsyncCounts = new HashMap<>();
  private final Map<String, Long> peakWriteCounts = new HashMap<>();

  /**
   * Returns {@code minimumCount}, the lowest fullsync count of any partition, but holds a rise back
   * until {@code sink} has no gap. Partitions count separately, so the minimum alone can rise while
   * one of them is being repaired.
   */
  long settleFullsyncCount(String sink, State state, long minimumCount) {
    return fullsyncCounts.merge(
        sink, minimumCount, state == State.STREAMING ? (_, next) -> next : Math::min);
  }

  Map<String, Long> getPeakWriteCounts() {
    return new TreeMap<>(peakWriteCounts);
  }

  /**
   * Returns the confirmed share of the largest backlog, or null unless a replay has reduced it. A
   * restarted node has missed that backlog, so the peaks of all {@code nodes} count.
   */
  @Nullable Double measureReplay(
      String sink, State state, LagForecaster.Backlog backlog, List<SiteStatus.Node> nodes) {
    // The backlog omits the partitions that do not stream.
    if (state != State.STREAMING) {
      return null;
    }
    if (!backlog.replayLags()) {
      peakWriteCounts.remove(sink);
      return null;
    }
    long peakCount = peakWriteCounts.merge(sink, backlog.replayWriteCount(), Math::max);
    for (SiteStatus.Node node : nodes) {
      if (node.report() != null) {
        peakCount = Math.max(peakCount, node.report().replayPeakWrites().getOrDefault(sink, 0L));
      }
    }
    return backlog.replayWriteCount() < peakCount
        ? 1 - (double) backlog.replayWriteCount() / peakCount
        : null;
  }
}
