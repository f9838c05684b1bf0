package io.headwater.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Word-at-a-time access to byte arrays. */
final class Bytes {
  /** An odd constant for multiplicative hashing: 2^64 divided by the golden ratio. */
  static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Bytes() {}

  /** Returns 8 bytes at {@code offset} in little-endian order. */
  static long getLong(byte[] bytes, int offset) {
    return (long) LONG_VIEW.get(bytes, offset);
  }

  /** Returns the number of equal bytes from the two offsets, at most {@code maxLength}. */
  static int countEqualBytes(
      byte[] first, int firstOffset, byte[] second, int secondOffset, int maxLength) {
    int mismatch =
        Arrays.mismatch(
            first,
            firstOffset,
            firstOffset + maxLength,
            second,
            secondOffset,
            secondOffset + maxLength);
    return mismatch < 0 ? maxLength : mismatch;
  }
}
