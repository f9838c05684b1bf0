package io.headwater.replication.protocol;

import io.headwater.record.Key;
import io.headwater.record.Version;

/**
 * The rule by which a statement names its key through its base version: about 2 bytes for both
 * instead of 13. The sink remembers the keys of the session's recent versions, and the source which
 * versions it sent.
 */
public final class KeyReferences {
  /** How many sequence numbers back a reference can reach. */
  public static final int WINDOW_SIZE = 1 << 17;

  /** Bounds the sink's memory for one session to about 24 MiB. */
  private static final int MAX_KEY_BYTES = 128;

  private KeyReferences() {}

  /**
   * Returns whether {@code version} of {@code key} can be referred to at stream position {@code
   * position}.
   */
  public static boolean isReferable(Key key, Version version, Version position) {
    return key.getBytes().length <= MAX_KEY_BYTES
        && version.epoch() == position.epoch()
        && position.sequence() - version.sequence() < WINDOW_SIZE;
  }

  public static int getIndex(Version version) {
    return (int) (version.sequence() & (WINDOW_SIZE - 1));
  }
}
