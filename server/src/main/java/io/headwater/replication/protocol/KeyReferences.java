package io.headwater.replication.protocol;

import io.headwater.record.Key;
import io.headwater.record.Version;

/**
 * The rule by which a statement names its key through its base version: about 2 bytes for both
 * instead of 13. The sink remembers the keys of the session's recent versions, and the source which
 * versions it sent.
 */
public final class KeyReferences {
  private static final int MAX_WINDOW_SIZE = 1 << 17;
  private static final int MAX_KEY_BYTES = 128;

  /** A key of {@link #MAX_KEY_BYTES} with its objects and its array element. */
  private static final int MAX_HEAP_BYTES_PER_KEY = 192;

  private final int windowSize;

  /** Creates the rule for a sink that has {@code sinkHeapBytes} for the keys of one session. */
  public KeyReferences(long sinkHeapBytes) {
    windowSize = Math.clamp(sinkHeapBytes / MAX_HEAP_BYTES_PER_KEY, 1, MAX_WINDOW_SIZE);
  }

  /** Returns how many sequence numbers back a reference can reach. */
  public int getWindowSize() {
    return windowSize;
  }

  /**
   * Returns whether {@code version} of {@code key} can be referred to at stream position {@code
   * position}.
   */
  public boolean isReferable(Key key, Version version, Version position) {
    return key.getBytes().length <= MAX_KEY_BYTES
        && version.epoch() == position.epoch()
        && position.sequence() - version.sequence() < windowSize;
  }

  public int getIndex(Version version) {
    return Math.floorMod(version.sequence(), windowSize);
  }
}
