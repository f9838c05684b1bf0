package io.headwater.partition.log;

import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import org.jspecify.annotations.Nullable;

/** A {@link Change} with its result computed: the arguments of {@code StoreBatch.changeKey}. */
public record KeyMutation(
    Key key,
    @Nullable KeyMetadata previous,
    @Nullable KeyState next,
    byte @Nullable [] delta,
    byte @Nullable [] inflatedDelta) {
  KeyMutation(
      Key key, @Nullable KeyMetadata previous, @Nullable KeyState next, byte @Nullable [] delta) {
    this(key, previous, next, delta, null);
  }
}
