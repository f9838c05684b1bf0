package io.headwater.transport;

import io.headwater.runtime.Scheduler;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Ordered, reliable message connections: TCP in production, queues in the simulator. A connection
 * and its listener are confined to the scheduler that was given when it was opened.
 */
public interface Network {
  /** The size limit of the first message in each direction, which is the handshake. */
  int MAX_HANDSHAKE_BYTES = 4096;

  /** The size limit of later messages. A message above its limit closes the connection. */
  int MAX_MESSAGE_BYTES = 80 << 20;

  /** One end of a connection. */
  interface Connection {
    /**
     * Queues {@code message} and takes ownership of it. Works before the connection is established.
     */
    void send(byte[] message);

    /** Returns the bytes that {@link #send} accepted and the operating system has not. */
    long getQueuedBytes();

    /**
     * Returns the site in the other end's certificate, or null if this network uses no TLS. It is
     * known once a message has arrived.
     */
    @Nullable String getCertifiedSite();

    /** Returns whether a part of a message has arrived, but not the rest. */
    default boolean isMessageArriving() {
      return false;
    }

    /** Returns whether a TLS handshake has started, which takes kilobytes in each direction. */
    default boolean hasSentTlsData() {
      return false;
    }

    /** Returns whether the other end has sent any part of a TLS handshake. */
    default boolean hasReceivedTlsData() {
      return false;
    }

    /** Returns why the other end cannot be a node of {@code site}, or an empty string if it can. */
    default String describeSiteMismatch(String site) {
      String certifiedSite = getCertifiedSite();
      return certifiedSite == null || certifiedSite.equals(site)
          ? ""
          : "a certificate of site %s cannot identify a node of site %s"
              .formatted(certifiedSite, site);
    }

    /**
     * Closes the connection and discards what the operating system does not accept at once. The
     * local listener gets no further call.
     */
    void close();
  }

  /** Receives the events of one connection. */
  interface Listener {
    void onMessage(byte[] message);

    /** The connection failed, could not be established, or was closed by the other end. */
    void onClose(String cause);
  }

  /**
   * Accepts connections on {@code address} ("host:port"); throws if the address cannot be bound.
   */
  void listen(String address, Scheduler scheduler, Function<Connection, Listener> acceptor);

  /** Starts to connect to {@code address} and returns at once. Call it on {@code scheduler}. */
  Connection connect(String address, Scheduler scheduler, Listener listener);
}
