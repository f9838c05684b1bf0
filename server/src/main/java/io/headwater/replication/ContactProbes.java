package io.headwater.replication;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a sink still followed this source at a given time: it has acknowledged a packet that
 * was sent later.
 */
final class ContactProbes {
  private static final int MAX_PENDING_COUNT = 256;

  private record Probe(long offset, long sendNanos) {}

  private final Deque<Probe> pendingProbes = new ArrayDeque<>();
  private @Nullable Probe confirmedProbe;

  /** Every packet of the new session follows {@code openNanos}. */
  void beginSession(long openNanos) {
    pendingProbes.clear();
    addProbe(-1, openNanos);
  }

  boolean hasContactAfter(long nanos) {
    return confirmedProbe != null && confirmedProbe.sendNanos - nanos > 0;
  }

  /** Returns whether a further probe is needed and allowed to prove contact after {@code nanos}. */
  boolean needsProbe(long nanos) {
    return !hasContactAfter(nanos)
        && pendingProbes.size() < MAX_PENDING_COUNT
        && (pendingProbes.isEmpty() || pendingProbes.getLast().sendNanos - nanos <= 0);
  }

  void addProbe(long offset, long sendNanos) {
    if (pendingProbes.size() < MAX_PENDING_COUNT) {
      pendingProbes.add(new Probe(offset, sendNanos));
    }
  }

  void recordAck(long confirmedOffset) {
    while (!pendingProbes.isEmpty() && confirmedOffset > pendingProbes.element().offset) {
      confirmedProbe = pendingProbes.remove();
    }
  }
}
