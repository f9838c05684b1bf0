package io.headwater.frontend.dispatch;

import io.headwater.frontend.connection.Connection;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;

/**
 * The {@link SlotRefusal}s of a pipeline whose rest has not been parsed yet. The protocol does not
 * mark a pipeline's end, so they last until the client pauses between two commands.
 */
final class PipelineRefusals {
  /** Below the delays after which client libraries repeat a command. */
  private static final Duration MIN_PAUSE = Duration.ofMillis(15);

  private final Connection connection;
  private final NodeServices node;
  private final Int2ObjectOpenHashMap<SlotRefusal> refusalsBySlot = new Int2ObjectOpenHashMap<>(0);
  private long lastRefusalNanos;
  private long lastTaskNanos;
  private boolean inputDrained;

  PipelineRefusals(Connection connection, NodeServices node) {
    this.connection = connection;
    this.node = node;
  }

  /** Returns the refusal to which a command of {@code slot} that has just failed is added. */
  SlotRefusal openRefusal(int slot) {
    if (!hasFurtherInput()) {
      return new SlotRefusal();
    }
    lastRefusalNanos = node.clock().getNanoTime();
    lastTaskNanos = lastRefusalNanos;
    inputDrained = false;
    return refusalsBySlot.computeIfAbsent(slot, _ -> new SlotRefusal());
  }

  /** Applies the refusal of {@code slot} to a task that has just been parsed. */
  void applyRefusal(int slot, RoutedTask routed) {
    if (refusalsBySlot.isEmpty()) {
      return;
    }
    long nowNanos = node.clock().getNanoTime();
    if (hasPipelineEnded(nowNanos)) {
      refusalsBySlot.clear();
      return;
    }
    SlotRefusal refusal = refusalsBySlot.get(slot);
    if (refusal != null) {
      refusal.applyTo(routed);
    }
    lastTaskNanos = nowNanos;
    inputDrained = !hasFurtherInput();
  }

  /** A connection that several threads share may never pause, so its refusals also expire. */
  private boolean hasPipelineEnded(long nowNanos) {
    long pauseNanos = nowNanos - lastTaskNanos;
    if (!inputDrained) {
      return pauseNanos > node.limits().stallTimeout().toNanos();
    }
    return pauseNanos > MIN_PAUSE.toNanos()
        || nowNanos - lastRefusalNanos > node.limits().holdTimeout().toNanos();
  }

  private boolean hasFurtherInput() {
    return connection.hasUnparsedInput() || connection.hasPartialRequest();
  }
}
