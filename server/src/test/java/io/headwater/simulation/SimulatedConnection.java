package io.headwater.simulation;

import io.headwater.runtime.Scheduler;
import io.headwater.transport.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** One end of a simulated TCP connection, and the segments that it has in flight. */
final class SimulatedConnection implements Network.Connection {
  private static final long SOCKET_BUFFER_BYTES = 4 << 20;
  private static final int SEGMENT_HEADER_BYTES = 4;
  private static final long MAX_RETRANSMISSION_DELAY_NANOS = 3_000_000_000L;

  final SimulatedPath path;
  private final Simulator simulator;
  private final Consumer<SimulatedConnection> closeCallback;

  /** What each segment in flight does on arrival. The first {@code arrivedCount} are stalled. */
  private final ArrayDeque<Runnable> segments = new ArrayDeque<>();

  private final List<byte[]> unsentMessages = new ArrayList<>();
  private final Runnable arrival = this::handleArrival;
  private final Runnable propagation = this::propagateSegment;
  private SimulatedConnection remote;
  private final Scheduler scheduler;
  private Network.Listener listener;
  private int arrivedCount;
  private long lastArrivalNanos;
  private long stallStartNanos;
  private long undeliveredBytes;
  private int maxIncomingBytes = Network.MAX_HANDSHAKE_BYTES;
  private boolean stalled;
  private boolean closed;

  SimulatedConnection(
      Simulator simulator,
      SimulatedPath path,
      Scheduler scheduler,
      Consumer<SimulatedConnection> closeCallback) {
    this.simulator = simulator;
    this.path = path;
    this.scheduler = scheduler;
    this.closeCallback = closeCallback;
  }

  @Override
  public void send(byte[] message) {
    if (closed) {
      return;
    }
    undeliveredBytes += message.length;
    if (remote == null) {
      unsentMessages.add(message);
    } else {
      transmitMessage(message);
    }
  }

  @Override
  public String getCertifiedSite() {
    return null;
  }

  @Override
  public long getQueuedBytes() {
    return remote == null ? undeliveredBytes : Math.max(0, undeliveredBytes - SOCKET_BUFFER_BYTES);
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      unsentMessages.clear();
      closeCallback.accept(this);
      if (remote != null) {
        notifyRemoteOfClose();
      }
    }
  }

  void setListener(Network.Listener listener) {
    this.listener = listener;
  }

  boolean isClosed() {
    return closed;
  }

  /** Completes this end's side of the TCP handshake. */
  void establish(SimulatedConnection remote) {
    this.remote = remote;
    if (closed) {
      notifyRemoteOfClose();
    }
    unsentMessages.forEach(this::transmitMessage);
    unsentMessages.clear();
  }

  /** Closes this end and tells its listener, after the messages that have already arrived. */
  void fail(String cause) {
    scheduler.execute(
        () -> {
          if (!closed) {
            close();
            listener.onClose(cause);
          }
        });
  }

  /** Loses every message in flight. The caller must close this end. */
  void dropSegments() {
    int segmentCount = segments.size();
    segments.clear();
    for (int index = 0; index < segmentCount; index++) {
      segments.add(() -> {});
    }
    // Later messages must not arrive after the gap.
    if (remote != null) {
      notifyRemoteOfClose();
    }
  }

  /** Sends a segment with {@code byteCount} of payload, which runs {@code action} on arrival. */
  void transmitSegment(int byteCount, Runnable action) {
    segments.add(action);
    if (path.bottleneck == null) {
      propagateSegment();
    } else {
      path.bottleneck.transfer(byteCount + SEGMENT_HEADER_BYTES, propagation);
    }
  }

  /** Resumes delivery after a delay that grows with the stall, like TCP's exponential backoff. */
  void scheduleRetransmission() {
    long maxDelayNanos =
        Math.min(simulator.getNanoTime() - stallStartNanos, MAX_RETRANSMISSION_DELAY_NANOS);
    simulator.scheduleAfterNanos(
        path.latencyNanos + simulator.getRandom().nextLong(maxDelayNanos + 1),
        () -> {
          stalled = false;
          deliverArrivedSegments();
        });
  }

  private void notifyRemoteOfClose() {
    transmitSegment(0, () -> remote.fail("closed by the other end"));
  }

  private void transmitMessage(byte[] message) {
    path.messageCount++;
    path.byteCount += message.length;
    transmitSegment(message.length, () -> remote.scheduler.execute(() -> deliverMessage(message)));
  }

  private void deliverMessage(byte[] message) {
    undeliveredBytes -= message.length;
    if (remote.closed) {
      return;
    }
    if (message.length > remote.maxIncomingBytes) {
      remote.close();
      remote.listener.onClose(
          "message has %d bytes; the limit is %d"
              .formatted(message.length, remote.maxIncomingBytes));
      return;
    }
    remote.maxIncomingBytes = Network.MAX_MESSAGE_BYTES;
    var checksum = new CRC32C();
    checksum.update(message);
    simulator.addToTrace(checksum.getValue());
    // A sender may pass one array to several connections; each receiver owns its copy.
    remote.listener.onMessage(message.clone());
  }

  private void propagateSegment() {
    long delayNanos = path.latencyNanos + simulator.getRandom().nextLong(path.jitterNanos + 1);
    lastArrivalNanos = Math.max(lastArrivalNanos, simulator.getNanoTime() + delayNanos);
    simulator.scheduleAfterNanos(lastArrivalNanos - simulator.getNanoTime(), arrival);
  }

  private void handleArrival() {
    arrivedCount++;
    if (!stalled) {
      deliverArrivedSegments();
    }
  }

  private void deliverArrivedSegments() {
    if (!path.isUsable()) {
      stalled = true;
      stallStartNanos = simulator.getNanoTime();
      path.stalledSenders.add(this);
      return;
    }
    while (arrivedCount > 0) {
      arrivedCount--;
      segments.remove().run();
    }
  }
}
