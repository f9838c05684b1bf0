package io.headwater.cluster.model;

import java.util.List;

/**
 * The replacement of one replica of a partition. Both nodes run a replica until the move ends.
 *
 * @param revision the revision that started the move, which tells it from a repetition
 * @param cancelled whether the group keeps {@code fromNodeId}, unless it has removed it already
 */
public record Move(int partition, int fromNodeId, int toNodeId, long revision, boolean cancelled) {
  /** Returns {@code replicas} after this move. */
  List<Integer> applyTo(List<Integer> replicas) {
    return replicas.stream().map(nodeId -> nodeId == fromNodeId ? toNodeId : nodeId).toList();
  }

  /** Returns whether the move must be undone in a group that has {@code voters}. */
  boolean isReverting(List<Integer> voters) {
    return cancelled && voters.contains(fromNodeId);
  }

  public Move cancelMove() {
    return new Move(partition, fromNodeId, toNodeId, revision, true);
  }
}
