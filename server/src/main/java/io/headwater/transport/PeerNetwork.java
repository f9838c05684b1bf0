package io.headwater.transport;

/**
 * Messages between the nodes of one site. A message may be lost, but arrives at most once, and in
 * order with the other messages of its channel to the same node.
 */
public interface PeerNetwork {
  /** The subsystem that a message belongs to. */
  enum Channel {
    /** Raft messages. They never wait behind those of other channels. */
    RAFT,
    SNAPSHOT,
    /** Cross-site packets on their way to a partition's leader. */
    FORWARD,
    /** Leader announcements and admin requests. */
    CONTROL,
    /** The messages that clients publish. */
    PUBLISH
  }

  /** Receives messages on the consensus scheduler, and must not block. */
  interface Receiver {
    void onMessage(int senderNodeId, byte[] message);

    /** The connection from {@code senderNodeId} has ended, as it does when that process exits. */
    default void onConnectionClosed(int senderNodeId) {}
  }

  int getLocalNodeId();

  /** Returns the range that this node's handshakes offer, to other sites too. */
  default ClusterVersionRange getClusterVersions() {
    return ClusterVersionRange.SUPPORTED;
  }

  /**
   * Returns whether {@link Channel#FORWARD} is known to fail towards {@code nodeId}. Thread-safe.
   */
  default boolean isForwardingFailing(int nodeId) {
    return false;
  }

  /**
   * Returns whether {@link Channel#FORWARD} fails towards {@code nodeId}, or has an overdue
   * acknowledgement. Thread-safe.
   */
  default boolean isForwardingStalled(int nodeId) {
    return false;
  }

  /**
   * Returns whether a part of a message from {@code nodeId} has arrived on {@code channel}, but not
   * the rest. Call it on the consensus scheduler.
   */
  default boolean isMessageArriving(int nodeId, Channel channel) {
    return false;
  }

  /**
   * Returns whether this node exchanges announcements with others, and none has sent a message
   * since the last call. Thread-safe.
   */
  default boolean pollSilence() {
    return false;
  }

  /**
   * Sends {@code message}, which the caller must not modify afterwards, or drops it if the node is
   * unreachable or its queue is full. {@code nodeId} may be the local node. Thread-safe.
   */
  void send(int nodeId, Channel channel, byte[] message);

  void setReceiver(Channel channel, Receiver receiver);
}
