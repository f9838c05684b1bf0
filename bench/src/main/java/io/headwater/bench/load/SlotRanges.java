package io.headwater.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.client.ClusterClient;
import io.headwater.workload.GameData;
import java.util.Arrays;

/**
 * Appends three hexadecimal digits to a key, so that its slot lies in the range with the index
 * {@code id % rangeCount}. A stream then uses few nodes of a large site, and its requests share
 * packets.
 */
public final class SlotRanges implements GameData.KeyMapper {
  public static final int MAX_RANGE_COUNT = 256;

  private static final int SLOT_COUNT = 16384;
  private static final byte[] ZERO_SUFFIX = "000".getBytes(US_ASCII);

  /** A CRC is linear, so each suffix changes the range index of every key by the same XOR. */
  private final byte[][] suffixesByXor;

  private SlotRanges(int rangeCount) {
    suffixesByXor = new byte[rangeCount][];
    for (int number = 0; number < 1 << 12; number++) {
      byte[] suffix = "%03x".formatted(number).getBytes(US_ASCII);
      suffixesByXor[computeRangeIndex(suffix) ^ computeRangeIndex(ZERO_SUFFIX)] = suffix;
    }
  }

  /** {@code rangeCount} is a power of two up to {@link #MAX_RANGE_COUNT}; 1 changes no key. */
  static GameData.KeyMapper createKeyMapper(int rangeCount) {
    return rangeCount > 1 ? new SlotRanges(rangeCount) : GameData.KeyMapper.IDENTITY;
  }

  @Override
  public byte[] mapKey(byte[] key, long id) {
    byte[] result = Arrays.copyOf(key, key.length + ZERO_SUFFIX.length);
    System.arraycopy(ZERO_SUFFIX, 0, result, key.length, ZERO_SUFFIX.length);
    byte[] suffix = suffixesByXor[computeRangeIndex(result) ^ (int) (id % suffixesByXor.length)];
    System.arraycopy(suffix, 0, result, key.length, suffix.length);
    return result;
  }

  private int computeRangeIndex(byte[] key) {
    return ClusterClient.computeSlot(key) * suffixesByXor.length / SLOT_COUNT;
  }
}
