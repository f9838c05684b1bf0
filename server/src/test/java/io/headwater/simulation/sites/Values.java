package io.headwater.simulation.sites;

import io.headwater.record.Records;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/** The records that clients write: a unique write identifier, a counter, a balance and a body. */
final class Values {
  private static final int BALANCE_OFFSET = 2 * Integer.BYTES;
  private static final int HEADER_BYTES = BALANCE_OFFSET + Long.BYTES;

  private Values() {}

  /**
   * Returns the successor of {@code previous}, which may be null, with a few changed bytes and
   * {@code amount} added to its balance.
   */
  static byte[] createRecord(
      byte[] previous, int writeId, long amount, int bodyBytes, long expiryMillis) {
    var random = new SplittableRandom(writeId);
    byte[] payload;
    if (previous == null) {
      payload = new byte[HEADER_BYTES + bodyBytes];
      random.nextBytes(payload);
      ByteBuffer.wrap(payload).putInt(Integer.BYTES, 0);
    } else {
      payload = Arrays.copyOfRange(previous, Records.getPayloadOffset(previous), previous.length);
    }
    if (payload.length > HEADER_BYTES) {
      payload[random.nextInt(HEADER_BYTES, payload.length)]++;
    }
    ByteBuffer header = ByteBuffer.wrap(payload);
    header.putInt(0, writeId).putInt(Integer.BYTES, header.getInt(Integer.BYTES) + 1);
    header.putLong(BALANCE_OFFSET, getBalance(previous) + amount);
    return Records.createRecord(0, expiryMillis, payload, 0, payload.length);
  }

  /** Returns -1 for null. */
  static int getWriteId(byte[] record) {
    return record == null ? -1 : ByteBuffer.wrap(record).getInt(Records.getPayloadOffset(record));
  }

  /** Returns 0 for null. */
  static long getBalance(byte[] record) {
    return record == null
        ? 0
        : ByteBuffer.wrap(record).getLong(Records.getPayloadOffset(record) + BALANCE_OFFSET);
  }

  static boolean hasExpiry(byte[] record) {
    return record != null && Records.getExpiryMillis(record) != Records.NO_EXPIRY;
  }

  static String describeRecord(byte[] record) {
    return record == null ? "absence" : "write#" + getWriteId(record);
  }
}
