package io.headwater.keyspace;

/** Why an operation has no result. Except after {@link #UNKNOWN_OUTCOME}, it never takes effect. */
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
  UNKNOWN_OUTCOME
}
