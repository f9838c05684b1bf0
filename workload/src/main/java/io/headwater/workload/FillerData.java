package io.headwater.workload;

import java.util.Arrays;

/**
 * The small keys that bring a site to a key count that the game's values would not fit. Each is a
 * pure function of (seed, index, version). The keys of one group share a hash tag, so that one
 * {@code MSET} or {@code MGET} covers them.
 */
public final class FillerData {
  public static final int GROUP_KEY_COUNT = 250;
  public static final int VALUE_BYTES = 128;

  private static final byte[] VALUE_PREFIX = OutputBuffer.encodeAscii("score=");

  private final long seedHash;
  private final OutputBuffer buffer = new OutputBuffer();

  public FillerData(long seed) {
    seedHash = Hashing.mixBits(seed);
  }

  public byte[] buildKey(long index) {
    buffer.appendByte('{');
    buffer.appendHex(seedHash + index / GROUP_KEY_COUNT, 10);
    buffer.appendByte('}');
    buffer.appendDecimal(index % GROUP_KEY_COUNT);
    return buffer.takeBytes();
  }

  /** Returns 16 random hexadecimal digits in a record that is padded with zeros. */
  public byte[] buildValue(long index, int version) {
    buffer.appendBytes(VALUE_PREFIX);
    buffer.appendHex(Hashing.computeHash(Hashing.computeHash(seedHash, index), version), 16);
    return Arrays.copyOf(buffer.takeBytes(), VALUE_BYTES);
  }
}
