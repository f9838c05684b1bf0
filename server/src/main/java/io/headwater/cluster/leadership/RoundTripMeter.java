package io.headwater.cluster.leadership;

import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.rpc.ControlMessage.Probe;
import io.headwater.runtime.DelayMeter;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Measures the round trips to a few other nodes, from consensus scheduler to consensus scheduler.
 */
final class RoundTripMeter {
  private static final int MAX_PEER_COUNT = 4;

  private final ControlContext context;
  private final Map<Integer, LongSummaryStatistics> roundTripNanosByNode = new HashMap<>();
  private long probeCount;
  private long nextProbeNanos;

  RoundTripMeter(ControlContext context) {
    this.context = context;
    nextProbeNanos = context.clock().getNanoTime();
  }

  /**
   * If it is due, probes one of the nodes that follow the local one in the sorted {@code nodeIds}.
   */
  void sendProbe(List<Integer> nodeIds) {
    int peerCount = Math.min(MAX_PEER_COUNT, nodeIds.size() - 1);
    if (peerCount > 0 && context.hasPassed(nextProbeNanos)) {
      nextProbeNanos = context.computeDeadline(DelayMeter.PROBE_PERIOD);
      long index = nodeIds.indexOf(context.getLocalNodeId()) + 1 + probeCount++ % peerCount;
      new Probe(false, context.clock().getOriginId(), context.clock().getNanoTime())
          .sendTo(context.network(), nodeIds.get(Math.floorMod(index, nodeIds.size())));
    }
  }

  /** Thread-safe. */
  void handleProbe(int senderNodeId, Probe probe) {
    if (!probe.reply()) {
      new Probe(true, probe.clockOriginId(), probe.nanoTime())
          .sendTo(context.network(), senderNodeId);
    } else if (probe.clockOriginId() == context.clock().getOriginId()) {
      recordRoundTrip(senderNodeId, context.clock().getNanoTime() - probe.nanoTime());
    }
  }

  /**
   * Returns the mean time, since the last call, in which a majority has answered, or 0 if fewer
   * than {@code minPeerCount} peers have.
   */
  synchronized long pollMajorityRoundTripNanos(int minPeerCount) {
    double[] means =
        roundTripNanosByNode.values().stream()
            .mapToDouble(LongSummaryStatistics::getAverage)
            .sorted()
            .toArray();
    roundTripNanosByNode.clear();
    return means.length < minPeerCount ? 0 : (long) means[(means.length - 1) / 2];
  }

  private synchronized void recordRoundTrip(int nodeId, long nanos) {
    roundTripNanosByNode
        .computeIfAbsent(nodeId, _ -> new LongSummaryStatistics())
        .accept(Math.max(0, nanos));
  }
}
