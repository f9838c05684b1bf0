package io.headwater.simulation;

import java.util.ArrayList;
import java.util.List;

/** The conditions from one host to another. They outlast the hosts' processes. */
final class SimulatedPath {
  final String fromHost;
  final String toHost;
  long latencyNanos;
  long jitterNanos;
  SimulatedBottleneck bottleneck;
  long messageCount;
  long byteCount;

  /** Whether a partition holds back this path's segments. */
  boolean blocked;

  /** Whether one of the two hosts has no power. */
  boolean poweredOff;

  /** Connections whose next segment waits until the path is usable. */
  final List<SimulatedConnection> stalledSenders = new ArrayList<>();

  SimulatedPath(String fromHost, String toHost, long latencyNanos, long jitterNanos) {
    this.fromHost = fromHost;
    this.toHost = toHost;
    this.latencyNanos = latencyNanos;
    this.jitterNanos = jitterNanos;
  }

  boolean isUsable() {
    return !blocked && !poweredOff;
  }

  void resumeIfUsable() {
    if (isUsable()) {
      stalledSenders.forEach(SimulatedConnection::scheduleRetransmission);
      stalledSenders.clear();
    }
  }
}
