package io.headwater.frontend.dispatch;

import io.headwater.frontend.connection.Connection;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;

/** The {@link WriteRefusal}s of a pipeline whose rest has not been parsed yet. */
final class PipelineRefusals {
  private final Connection connection;
  private final NodeServices node;
  private final Int2ObjectOpenHashMap<WriteRefusal> refusalsBySlot = new Int2ObjectOpenHashMap<>(0);
  private long lastRefusalNanos;

  PipelineRefusals(Connection connection, NodeServices node) {
    this.connection = connection;
    this.node = node;
  }

  void recordRefusal(int slot, WriteRefusal refusal) {
    if (connection.hasUnparsedInput()) {
      refusalsBySlot.put(slot, refusal);
      lastRefusalNanos = node.clock().getNanoTime();
    }
  }

  /**
   * Applies the refusal of {@code slot} to a task that has just been parsed. The refusals end with
   * the input, or after {@code clients.hold_timeout} if that never pauses.
   */
  void applyRefusal(int slot, RoutedTask routed) {
    if (refusalsBySlot.isEmpty()) {
      return;
    }
    Duration age = Duration.ofNanos(node.clock().getNanoTime() - lastRefusalNanos);
    boolean expired = age.compareTo(node.limits().holdTimeout()) > 0;
    WriteRefusal refusal = refusalsBySlot.get(slot);
    if (refusal != null && !expired) {
      refusal.applyTo(routed);
    }
    if (expired || !connection.hasUnparsedInput()) {
      refusalsBySlot.clear();
    }
  }
}
