package io.headwater.raft;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;

/**
 * Admits the snapshots that a node sends. A receiver that makes no progress, for example with a
 * full or hung disk, must not block other repairs: its node gets one permit at a time, and a
 * stalled transfer is closed when another node needs its permit. Confined to the consensus
 * scheduler, unless a method says otherwise.
 */
final class OutgoingSnapshots {
  private final Semaphore permits = new Semaphore(HostContext.MAX_SNAPSHOT_TRANSFERS);
  private final List<SnapshotSender> senders = new ArrayList<>();

  /** The nodes that have installed no chunk since one of their transfers stalled or timed out. */
  private final Set<Integer> stalledNodeIds = new HashSet<>();

  /** If this returns true, the caller passes a new sender to {@link #addSender}. */
  boolean tryAcquirePermit(int receiverNodeId) {
    return preparePermit(receiverNodeId) && permits.tryAcquire();
  }

  /** Returns whether a permit is free for {@code receiverNodeId}. If not, tries to free one. */
  boolean preparePermit(int receiverNodeId) {
    senders.removeIf(SnapshotSender::isClosed);
    if (isNodeStalled(receiverNodeId)) {
      return senders.stream().noneMatch(sender -> sender.followerNodeId == receiverNodeId)
          && permits.availablePermits() > 0;
    }
    if (permits.availablePermits() > 0) {
      return true;
    }
    senders.stream()
        .filter(sender -> sender.isStalled() && sender.followerNodeId != receiverNodeId)
        .findFirst()
        .ifPresent(SnapshotSender::close);
    return false;
  }

  void addSender(SnapshotSender sender) {
    senders.add(sender);
  }

  /** Called when a sender's reader has been closed. Thread-safe. */
  void releasePermit() {
    permits.release();
  }

  /** Thread-safe. */
  boolean areAllReadersClosed() {
    return permits.availablePermits() == HostContext.MAX_SNAPSHOT_TRANSFERS;
  }

  /** Both ends hold at most one large chunk for each other, whatever the number of transfers. */
  boolean holdsLargeChunk(int receiverNodeId) {
    return senders.stream()
        .anyMatch(sender -> sender.followerNodeId == receiverNodeId && sender.holdsLargeChunk());
  }

  boolean isNodeStalled(int nodeId) {
    return stalledNodeIds.contains(nodeId);
  }

  void noteStall(int nodeId) {
    stalledNodeIds.add(nodeId);
  }

  void noteProgress(int nodeId) {
    stalledNodeIds.remove(nodeId);
  }
}
