package io.headwater.replication;

import io.headwater.codec.Packet;
import io.headwater.codec.Statement;
import io.headwater.link.SiteLink;
import io.headwater.replication.protocol.SessionChannel;
import io.headwater.replication.protocol.SourceMessage;
import io.headwater.storage.PartitionView;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The sending half of a source's session. It bounds what the sink must hold in memory, and does
 * nothing once closed.
 */
final class SendWindow {
  /** Keeps a gigabit link full at 150 ms with a few dozen sessions. */
  private static final long MAX_STREAM_BYTES = 4 << 20;

  /** Lower, so that the stream has room and waits behind little work at the sink. */
  private static final long MAX_REPAIR_BYTES = 2 << 20;

  private record SentPacket(long offset, long byteCount) {}

  private final LeaderContext context;
  private final SessionChannel channel;
  private final Deque<SentPacket> unconfirmedPackets = new ArrayDeque<>();
  private long unconfirmedBytes;
  private long lastSendNanos;
  private boolean closed;

  SendWindow(LeaderContext context, SessionChannel channel) {
    this.context = context;
    this.channel = channel;
  }

  SessionChannel getChannel() {
    return channel;
  }

  SiteLink getLink() {
    return channel.getLink();
  }

  boolean isClosed() {
    return closed;
  }

  void closeWindow() {
    closed = true;
  }

  boolean hasCapacity(SiteLink.Traffic traffic) {
    long maxBytes = traffic == SiteLink.Traffic.STREAM ? MAX_STREAM_BYTES : MAX_REPAIR_BYTES;
    return !closed && unconfirmedBytes < maxBytes && getLink().hasCapacity(traffic);
  }

  boolean isIdleFor(Duration duration) {
    return context.hasElapsed(duration, lastSendNanos);
  }

  /** Sends a small message regardless of capacity, and returns its offset. */
  long sendMessage(SourceMessage message) {
    lastSendNanos = context.getNanoTime();
    return closed ? -1 : channel.sendPacket(message, List.of(), SiteLink.Traffic.STREAM).offset();
  }

  /** Sends a packet regardless of capacity. The session must be open. */
  Packet sendPacket(SourceMessage message, List<Statement> statements, SiteLink.Traffic traffic) {
    lastSendNanos = context.getNanoTime();
    Packet packet = channel.sendPacket(message, statements, traffic);
    unconfirmedPackets.add(new SentPacket(packet.offset(), packet.estimateBytes()));
    unconfirmedBytes += unconfirmedPackets.getLast().byteCount;
    return packet;
  }

  void confirmPackets(long endOffset) {
    while (!unconfirmedPackets.isEmpty() && unconfirmedPackets.element().offset < endOffset) {
      unconfirmedBytes -= unconfirmedPackets.remove().byteCount;
    }
  }

  /**
   * Like {@link LeaderContext#commitState}, but {@code onApplied} runs only if the session is still
   * open.
   */
  void commitState(Runnable onApplied) {
    context.commitState(
        () -> {
          if (!closed) {
            onApplied.run();
          }
        });
  }

  /**
   * Like {@link Leader#readInBackground}, but {@code continuation} runs only if the session is
   * still open.
   */
  <T> void readInBackground(
      long estimatedBytes, Function<PartitionView, T> work, Consumer<T> continuation) {
    context
        .leader()
        .readInBackground(
            estimatedBytes,
            work,
            result -> {
              if (!closed) {
                continuation.accept(result);
              }
            });
  }
}
