package io.headwater.partition.write;

import io.headwater.keyspace.WriteSet;

/** Follows the write operations of a leader. */
public interface WriteObserver {
  /**
   * The entry that is being collected now has {@code writes}, and the observer may add to it. A
   * delete that changes nothing is also among the {@link WriteSet#getConfirmedKeys}.
   */
  void observeWrites(WriteSet writes);

  /**
   * Returns whether the site's {@code cluster_version} lets a tombstone tell that it is an expiry.
   */
  default boolean mayMarkExpiry() {
    return false;
  }

  /** See {@link io.headwater.keyspace.Keyspace#mayCopyOnWrite}; both need the same version. */
  default boolean mayCopyOnWrite() {
    return mayMarkExpiry();
  }
}
