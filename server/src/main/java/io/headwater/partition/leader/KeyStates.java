package io.headwater.partition.leader;

import io.headwater.delta.Deltas;
import io.headwater.delta.PageDeltas;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import org.jspecify.annotations.Nullable;

/** The evaluated state of a partition's keys; see {@link PendingState}. */
public interface KeyStates {
  /** Returns the record or tombstone of {@code key}, or null. */
  @Nullable KeyState getKeyState(Key key);

  /** Returns the metadata of {@link #getKeyState} without reading a record. */
  @Nullable KeyMetadata getKeyMetadata(Key key);

  /**
   * Returns the delta from the record of {@code key} to {@code record}, or null if either is
   * missing.
   */
  default byte @Nullable [] encodeDelta(Key key, byte @Nullable [] record) {
    KeyState previous = record == null ? null : getKeyState(key);
    if (record == null || previous == null || previous.record() == null) {
      return null;
    }
    return key.hasSuffix()
        ? PageDeltas.encodeDelta(previous.record(), record)
        : Deltas.encodeDelta(previous.record(), record);
  }
}
