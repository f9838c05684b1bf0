package io.headwater.partition.log;

import io.headwater.binary.ZstdFrames;
import io.headwater.record.Key;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.storage.KeyWrite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Change} as its leader has evaluated it.
 *
 * @param next null removes the key without a tombstone
 * @param delta if not null, turns the previous record into the next one
 */
public record KeyMutation(
    KeyWrite write,
    @Nullable KeyState next,
    byte @Nullable [] delta,
    byte @Nullable [] inflatedDelta) {
  /** Returns {@link PartitionEntry#writes} of {@code mutations}. */
  public static byte[] encodeWrites(List<KeyMutation> mutations) {
    return LoggedWrite.encodeWrites(mutations);
  }

  /**
   * Returns the form that is cheapest to log and to store, for a change that no queue needs. A new
   * base needs no delta beside it, and if {@code compressing}, only the leader compresses it.
   */
  public KeyMutation optimizeForReplicas(boolean compressing) {
    byte[] base = write.base();
    if (base == null || base.length > LoggedWrite.MAX_LOGGED_REBASE_BYTES) {
      return this;
    }
    byte[] frame = compressing ? ZstdFrames.tryCompressValue(base) : null;
    return new KeyMutation(write.withBaseFrame(frame), next, null, null);
  }

  public Key key() {
    return write.key();
  }

  public @Nullable KeyMetadata previous() {
    return write.previous();
  }
}
