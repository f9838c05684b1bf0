package io.headwater.keyspace;

/** Why an operation has no result. Unless {@link #isOutcomeUnknown}, it never takes effect. */
public enum Failure {
  /** This node does not lead the partition or, for a read that allows followers, has no replica. */
  NOT_LEADER,
  /** No majority confirmed a read in time, or the site is changing its role. */
  UNAVAILABLE,
  /** The partition's queue of operations is full. */
  OVERLOADED,
  /** The replica or the site lacks its data, or is being repaired. */
  LOADING,
  /** A write was sent to a sink. */
  READ_ONLY,
  DISK_FULL,
  /** The operation exceeds a limit of {@link KeyValueService}. */
  TOO_LARGE,
  /** The node lost its leadership after it had proposed the write. */
  UNKNOWN_OUTCOME,
  /** A write was not forwarded, or was refused, because the source or its leader is changing. */
  SOURCE_UNAVAILABLE,
  /**
   * A write was not forwarded, because the source has been silent for longer than such a change
   * takes.
   */
  SOURCE_UNREACHABLE,
  /** The source refused a forwarded write, because the sink would not apply it in time. */
  SINK_BEHIND,
  /** Like {@link #SINK_BEHIND}, with so much lag that a prompt retry would be refused too. */
  SINK_FAR_BEHIND,
  /** The source did not answer a forwarded write in time. */
  UNANSWERED,
  /** The source answered a forwarded write, but the sink did not apply it in time. */
  UNREPLICATED,
  /** The source has restarted or resumed, and waits for its sinks' answers until a timeout. */
  AWAITING_SINKS,
  /** Under automatic failover, no majority of the sites has renewed the source's lease. */
  NO_LEASE,
  /** A key is quarantined, because its record may precede what this site has served. */
  DIVERGED,
  /** The source refused a forwarded write, whose slot is being repaired or will be next. */
  SLOT_REPAIRING,
  /** A write of a synchronous key was refused, because too few sinks are connected. */
  NO_REPLICAS,
  /** Like {@link #NO_REPLICAS}, but the sinks are resuming their sessions or repairing the slot. */
  REPLICAS_CATCHING_UP,
  /** The result would show a write of a synchronous key that too few sinks have confirmed. */
  UNCONFIRMED_READ,
  /** The source has committed the write, but too few sinks have confirmed it in time. */
  UNCONFIRMED_WRITE;

  /** Returns whether the operation may have taken effect, or still may. */
  public boolean isOutcomeUnknown() {
    return this == UNKNOWN_OUTCOME
        || this == UNANSWERED
        || this == UNREPLICATED
        || this == UNCONFIRMED_WRITE;
  }
}
