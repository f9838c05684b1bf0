package io.headwater.replication.stream;

import io.headwater.binary.MalformedDataException;
import io.headwater.record.Key;
import io.headwater.record.LeafRange;
import io.headwater.record.Version;

/** What the repairs and hash comparisons of one session mean for the receiver's slot groups. */
public interface RepairTarget {
  /** Returns the position at which the sender's statements and hashes are true. */
  Version getPosition();

  /** Returns whether the changes of {@code group} are part of a repair. */
  boolean hasGap(int group);

  /** Returns a position through which {@code group} holds the changes of the sender's history. */
  Version getCommonPosition(int group);

  /** Returns whether {@code version} of a key of {@code group} is in the sender's history. */
  boolean containsVersion(int group, Version version);

  /** Throws {@link MalformedDataException} unless the sender may repair {@code key}. */
  default void requireRepairable(Key key) {}

  /** Returns whether {@link #recordEquality} publishes its range in the same entry. */
  default boolean publishesOnEquality() {
    return false;
  }

  /** The hash of {@code range}, with its unpublished changes, equals the sender's. */
  void recordEquality(LeafRange range);

  /** {@code range} differs from the sender's state at {@link #getPosition}. */
  void recordDifference(LeafRange range);
}
