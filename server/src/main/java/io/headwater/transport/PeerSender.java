package io.headwater.transport;

import io.headwater.binary.ByteReader;
import io.headwater.binary.MalformedDataException;
import io.headwater.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one channel's messages to one node, over a connection that it opens on demand. Confined to
 * the consensus scheduler.
 *
 * <p>Messages wait until the handshake is accepted. The receiver closes the previous connection
 * before it accepts, so no message of an old connection arrives after one of a new connection.
 */
final class PeerSender implements Network.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerSender.class);

  /** Timeouts count ticks, not time, so that a pause of this process does not expire them. */
  private static final int HANDSHAKE_TIMEOUT_TICKS = 8;

  private static final int ACKNOWLEDGEMENT_TIMEOUT_TICKS = 16;

  /** The receiver acknowledges in each of its ticks, so it has missed at least two. */
  private static final int STALL_TICKS = 4;

  /** A message is acknowledged only once complete, so each of these extends the timeout. */
  private static final int MIN_BYTES_PER_TICK = 512 << 10;

  private static final int MESSAGE_OVERHEAD_BYTES = 32;
  private static final long MIN_BACKOFF_MILLIS = 10;
  private static final long MAX_BACKOFF_MILLIS = 200;

  private final Network network;
  private final Scheduler scheduler;
  private final String address;
  private final Supplier<PeerHandshake> handshake;
  private final long maxQueuedBytes;
  private final Runnable onConnectionLost;

  /** Gets the outcome of each attempt: its refusal, or an empty string. */
  private final Consumer<String> refusalListener;

  private final List<byte[]> waitingMessages = new ArrayList<>();
  private Network.@Nullable Connection connection;
  private long waitingBytes;
  private boolean accepted;
  private boolean backingOff;
  private boolean failed;
  private long backoffMillis = MIN_BACKOFF_MILLIS;
  private long sentCount;
  private long acknowledgedCount;
  private int largestUnacknowledgedBytes;
  private int silentTickCount;
  private String lastRefusal = "";

  PeerSender(
      Network network,
      Scheduler scheduler,
      String address,
      Supplier<PeerHandshake> handshake,
      long maxQueuedBytes,
      Runnable onConnectionLost,
      Consumer<String> refusalListener) {
    this.refusalListener = refusalListener;
    this.onConnectionLost = onConnectionLost;
    this.network = network;
    this.scheduler = scheduler;
    this.address = address;
    this.handshake = handshake;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /** Drops {@code message} if the queue was already full, so a message of any size can pass. */
  void send(byte[] message) {
    if (accepted && connection != null) {
      if (connection.getQueuedBytes() < maxQueuedBytes) {
        transmit(connection, message);
      }
    } else if (waitingBytes < maxQueuedBytes) {
      waitingMessages.add(message);
      waitingBytes += message.length + MESSAGE_OVERHEAD_BYTES;
      connectIfNeeded();
    }
  }

  /** Detects a connection that has failed silently. */
  void handleTick() {
    if (connection == null || (accepted && acknowledgedCount == sentCount)) {
      return;
    }
    int timeoutTicks =
        accepted
            ? ACKNOWLEDGEMENT_TIMEOUT_TICKS + largestUnacknowledgedBytes / MIN_BYTES_PER_TICK
            : HANDSHAKE_TIMEOUT_TICKS;
    if (++silentTickCount > timeoutTicks) {
      onClose("no reply within " + PeerMesh.TICK_PERIOD.multipliedBy(timeoutTicks));
    }
  }

  /** Closes the connection if that loses no message. The next message opens a new one. */
  void closeIfIdle() {
    if (accepted && acknowledgedCount == sentCount) {
      close();
    }
  }

  /** Closes the connection and drops the queued messages. */
  void close() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
    accepted = false;
    silentTickCount = 0;
    waitingMessages.clear();
    waitingBytes = 0;
  }

  @Override
  public void onMessage(byte[] message) {
    silentTickCount = 0;
    try {
      if (accepted) {
        acknowledgedCount = new ByteReader(message).readVarint();
        if (acknowledgedCount == sentCount) {
          largestUnacknowledgedBytes = 0;
        }
      } else if (connection != null) {
        handleHandshakeReply(
            connection, Refusals.explainRefusal(new ByteReader(message).readString()));
      }
    } catch (MalformedDataException exception) {
      onClose("malformed reply: " + exception.getMessage());
    }
  }

  @Override
  public void onClose(String cause) {
    if (accepted) {
      LOGGER.info(
          "{} connection to node {} at {} closed: {}",
          handshake.get().channel(),
          handshake.get().receiverNodeId(),
          address,
          cause);
      onConnectionLost.run();
    }
    refusalListener.accept("");
    closeAndRetry();
  }

  private void closeAndRetry() {
    close();
    backingOff = true;
    failed = true;
    scheduler.schedule(
        Duration.ofMillis(backoffMillis),
        () -> {
          backingOff = false;
          connectIfNeeded();
        });
    backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
  }

  private void connectIfNeeded() {
    if (!waitingMessages.isEmpty()) {
      openConnection();
    }
  }

  /** Returns whether the last connection has failed, and no later one has been accepted. */
  boolean hasFailed() {
    return failed;
  }

  /** Returns whether the connection has failed, or an acknowledgement is overdue. */
  boolean isStalled() {
    return failed
        || silentTickCount >= STALL_TICKS + largestUnacknowledgedBytes / MIN_BYTES_PER_TICK;
  }

  /** Does nothing if there is a connection, or during the backoff. */
  void openConnection() {
    if (connection == null && !backingOff) {
      sentCount = 0;
      acknowledgedCount = 0;
      largestUnacknowledgedBytes = 0;
      connection = network.connect(address, scheduler, this);
      connection.send(handshake.get().encode());
    }
  }

  private void handleHandshakeReply(Network.Connection connection, String refusal) {
    if (refusal.isEmpty()) {
      accepted = true;
      failed = false;
      backoffMillis = MIN_BACKOFF_MILLIS;
      waitingMessages.forEach(message -> transmit(connection, message));
      waitingMessages.clear();
      waitingBytes = 0;
    } else {
      if (!refusal.equals(lastRefusal)) {
        LOGGER.warn("{} refused the peer connection: {}", address, refusal);
      }
      closeAndRetry();
    }
    lastRefusal = refusal;
    refusalListener.accept(refusal);
  }

  private void transmit(Network.Connection connection, byte[] message) {
    sentCount++;
    largestUnacknowledgedBytes = Math.max(largestUnacknowledgedBytes, message.length);
    connection.send(message);
  }
}
