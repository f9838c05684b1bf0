package io.headwater.link;

/**
 * This node's channel to the partition leaders of one other site. Packets may be lost, or reordered
 * when a route changes; sessions detect both by offset. No packet is delivered twice, which
 * forwarded writes rely on. Thread-safe.
 */
public interface SiteLink {
  /**
   * Who asks for capacity. Repairs get what the stream leaves, and at least a tenth of the link.
   */
  enum Traffic {
    STREAM,
    REPAIR
  }

  /**
   * Receives packets for partitions that this node is believed to lead or that have no known
   * leader, so that it can refuse them. Must not block.
   */
  interface Receiver {
    void onPacket(String remoteSite, Packet packet);
  }

  /** Returns whether the other site has answered within the link timeout, on any path. */
  boolean isConnected();

  /** Like {@link #isConnected}, but false while the path is late and may be about to change. */
  boolean isResponsive();

  /**
   * Returns a number that changes whenever the connection is lost or the path changes, so that
   * packets may have been dropped.
   */
  long getConnectionNumber();

  /**
   * Returns whether the caller should send more {@code traffic} of {@code partition} now. Senders
   * poll this every 25 ms, and before each packet, so the link buffers enough to stay full between
   * polls.
   */
  boolean hasCapacity(int partition, Traffic traffic);

  /**
   * Queues {@code packet} behind all earlier ones, regardless of capacity; drops it if
   * disconnected.
   */
  void send(Packet packet, Traffic traffic);

  /**
   * Sends a small {@code packet} uncompressed and ahead of all queued ones, also between the chunks
   * of a large frame. Below {@code cluster_version} 2, this equals {@link #send}.
   */
  void sendPriorityPacket(Packet packet);

  /**
   * States that a client waits for the queued packets, so they should not wait for a full frame.
   */
  void flushPackets();

  /** Returns the link bytes per second that this node may currently send, if that is limited. */
  default double getBytesPerSecond() {
    return Double.POSITIVE_INFINITY;
  }

  /** Returns whether the link's capacity, and not a processor, has recently held packets back. */
  boolean isLinkLimited();

  /** Returns whether data has recently waited in either direction, which delays all packets. */
  boolean isBacklogged();

  /**
   * States that the positive {@code fraction} of {@code partition} awaits repair. Repeat it with
   * every poll.
   */
  void reportRepairBacklog(int partition, double fraction);

  /** Returns the recent ratio of link bytes to {@link Packet#estimateBytes} for {@code traffic}. */
  double getCompressionRatio(Traffic traffic);
}
