package io.headwater.cluster.model;

import io.headwater.config.Addresses;

/**
 * A node of the site. Identifiers and names are never reused.
 *
 * @param replacedNodeId the node that leaves when this one becomes active, or {@link #NO_NODE}
 */
public record Member(
    int nodeId, String name, String zone, Addresses addresses, State state, int replacedNodeId) {
  public static final int NO_NODE = -1;

  /** Only active nodes are given replicas. */
  public enum State {
    /** Added, but not yet seen running. */
    JOINING,
    ACTIVE,
    /** Unreachable for {@code cluster.dead_node_timeout}. It becomes active when it returns. */
    DEAD,
    /** Like {@link #DEAD}, by an operator's command. Other zones may take its zone's share. */
    EVACUATED,
    /** It is removed once it has no replica. */
    LEAVING
  }

  public boolean isActive() {
    return state == State.ACTIVE;
  }

  /** Returns whether other nodes hold this one's replicas until it returns. */
  public boolean isAbsent() {
    return state == State.DEAD || state == State.EVACUATED;
  }

  public Member withState(State value) {
    return new Member(nodeId, name, zone, addresses, value, replacedNodeId);
  }

  public Member withAddresses(Addresses value) {
    return new Member(nodeId, name, zone, value, state, replacedNodeId);
  }
}
