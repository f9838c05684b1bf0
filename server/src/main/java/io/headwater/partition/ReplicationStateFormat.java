package io.headwater.partition;

import io.headwater.partition.leader.EntryBuilder;

/**
 * What every replica needs to know about the argument of {@link EntryBuilder#setReplicationState}.
 */
public interface ReplicationStateFormat {
  /** Returns whether a partition in {@code state} holds its data, and so may answer clients. */
  boolean hasData(byte[] state);
}
