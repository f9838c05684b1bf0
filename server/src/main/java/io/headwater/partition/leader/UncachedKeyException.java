package io.headwater.partition.leader;

import io.headwater.record.Key;

/** Abandons a run of a write that needs the disk; see {@link PendingState#runFromMemory}. */
public final class UncachedKeyException extends RuntimeException {
  public final transient Key key;

  UncachedKeyException(Key key) {
    super(null, null, false, false);
    this.key = key;
  }
}
