package io.headwater.local.emulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a proxied connection. It reads from its input only while little is pending, so a
 * full link buffer or a slow receiver becomes TCP backpressure on the sender.
 */
final class Flow {
  /** An empty {@code data} stands for the end of the stream. */
  private record Segment(ByteBuf data, long deliveryNanos) {}

  /** Corresponds to TCP's largest receive window; 1000 Mbit/s fills it at a delay of 268 ms. */
  private static final int MAX_IN_FLIGHT_BYTES = 32 << 20;

  /** A suspended flow reads this far ahead, to detect a close that follows unread data. */
  private static final int SUSPENDED_READ_AHEAD_BYTES = 256 << 10;

  private final LinkShaper shaper;
  private final int fromSite;
  private final int toSite;
  private final Deque<ByteBuf> pending = new ArrayDeque<>();
  private final Deque<Segment> inFlight = new ArrayDeque<>();
  private @Nullable Channel input;

  /** Null while the flow is suspended: before the handshake ends, and during a cut. */
  private @Nullable Channel output;

  private int pendingBytes;
  private int inFlightBytes;
  private boolean awaitingAdmission;
  private boolean deliveryScheduled;

  Flow(LinkShaper shaper, int fromSite, int toSite) {
    this.shaper = shaper;
    this.fromSite = fromSite;
    this.toSite = toSite;
  }

  int getFromSite() {
    return fromSite;
  }

  int getToSite() {
    return toSite;
  }

  void setInput(Channel input) {
    this.input = input;
    requestProgress();
  }

  /** Queues {@code data} from the input and takes ownership of it. */
  void addData(ByteBuf data) {
    pending.add(data);
    pendingBytes += data.readableBytes();
    requestProgress();
  }

  /** Queues the close of the output behind all data. */
  void addEndOfStream() {
    addData(Unpooled.EMPTY_BUFFER);
  }

  void resume(Channel output) {
    this.output = output;
    requestProgress();
  }

  /** Stops all delivery. Segments in flight become pending again, as if they were retransmitted. */
  void suspend() {
    output = null;
    while (!inFlight.isEmpty()) {
      pending.addFirst(inFlight.removeLast().data());
    }
    pendingBytes += inFlightBytes;
    inFlightBytes = 0;
    requestProgress();
  }

  void discardData() {
    pending.forEach(ByteBuf::release);
    inFlight.forEach(segment -> segment.data().release());
    pending.clear();
    inFlight.clear();
    pendingBytes = 0;
    inFlightBytes = 0;
  }

  /** Requests the admission and the read that the current state allows. */
  void requestProgress() {
    if (!awaitingAdmission && isAdmissible()) {
      awaitingAdmission = true;
      shaper.requestAdmission(this);
    }
    // With a second segment pending, the flow keeps its position in the round-robin order.
    int limit = output == null ? SUSPENDED_READ_AHEAD_BYTES : 2 * shaper.getSegmentBytes();
    if (input != null && input.isOpen()) {
      input.config().setAutoRead(pendingBytes < limit);
    }
  }

  /** Moves one segment of the pending data into the link. {@link #finishAdmission} follows. */
  void admitSegment() {
    int remainingBytes = shaper.getSegmentBytes();
    while (remainingBytes > 0 && isAdmissible()) {
      ByteBuf head = pending.getFirst();
      ByteBuf data =
          head.readableBytes() > remainingBytes
              ? head.readRetainedSlice(remainingBytes)
              : pending.removeFirst();
      int byteCount = data.readableBytes();
      remainingBytes -= byteCount;
      pendingBytes -= byteCount;
      inFlightBytes += byteCount;
      inFlight.add(new Segment(data, shaper.reserveCapacity(fromSite, toSite, byteCount)));
    }
    scheduleDelivery();
  }

  void finishAdmission() {
    awaitingAdmission = false;
    requestProgress();
  }

  private boolean isAdmissible() {
    return !pending.isEmpty()
        && output != null
        && output.isWritable()
        && inFlightBytes < MAX_IN_FLIGHT_BYTES;
  }

  private void scheduleDelivery() {
    if (!deliveryScheduled && !inFlight.isEmpty()) {
      deliveryScheduled = true;
      shaper.scheduleAt(inFlight.getFirst().deliveryNanos(), this::deliverSegments);
    }
  }

  private void deliverSegments() {
    deliveryScheduled = false;
    Channel channel = output;
    if (channel == null) {
      return;
    }
    long now = System.nanoTime();
    while (!inFlight.isEmpty() && inFlight.getFirst().deliveryNanos() <= now) {
      ByteBuf data = inFlight.removeFirst().data();
      inFlightBytes -= data.readableBytes();
      shaper.countDelivery(fromSite, toSite, data.readableBytes());
      ChannelFutureListener listener =
          data.isReadable() ? ChannelFutureListener.CLOSE_ON_FAILURE : ChannelFutureListener.CLOSE;
      var _ = channel.write(data).addListener(listener);
    }
    channel.flush();
    scheduleDelivery();
    requestProgress();
  }
}
