package io.headwater.record;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;

/**
 * The canonical encoding of a value of any type. Replication and storage treat it as opaque bytes.
 *
 * <pre>
 * 1 byte   bit 7: an expiry time follows; bits 0 to 6: the value type
 * 8 bytes  expiry time in milliseconds since 1970, if bit 7 is set
 * rest     payload
 * </pre>
 */
public final class Records {
  public static final int MAX_PAYLOAD_BYTES = 16 << 20;
  public static final int MAX_RECORD_BYTES = MAX_PAYLOAD_BYTES + 1 + Long.BYTES;

  /** The expiry time of a record that does not expire. */
  public static final long NO_EXPIRY = Long.MAX_VALUE;

  /** Operations share one array for a record of at least this size, instead of copying it. */
  public static final int MIN_LARGE_BYTES = 128 << 10;

  private static final int EXPIRY_FLAG = 0x80;

  private Records() {}

  /**
   * Returns a record whose payload is {@code length} bytes of {@code source} from {@code offset}.
   */
  public static byte[] createRecord(
      int type, long expiryMillis, byte[] source, int offset, int length) {
    return startRecord(type, expiryMillis, length).writeBytes(source, offset, length).getBuffer();
  }

  /** Returns a writer whose buffer is a record once {@code length} payload bytes are added. */
  public static ByteWriter startRecord(int type, long expiryMillis, int length) {
    boolean expires = expiryMillis != NO_EXPIRY;
    ByteWriter writer = new ByteWriter((expires ? 1 + Long.BYTES : 1) + length);
    writer.writeByte(expires ? type | EXPIRY_FLAG : type);
    if (expires) {
      writer.writeLong(expiryMillis);
    }
    return writer;
  }

  /** Returns whether {@code record} holds its whole header and does not exceed the size limit. */
  public static boolean isWellFormed(byte[] record) {
    return record.length > 0
        && record.length >= getPayloadOffset(record)
        && record.length <= MAX_RECORD_BYTES;
  }

  public static int getType(byte[] record) {
    return record[0] & (EXPIRY_FLAG - 1);
  }

  public static long getExpiryMillis(byte[] record) {
    return hasExpiry(record) ? new ByteReader(record, 1, record.length - 1).readLong() : NO_EXPIRY;
  }

  public static int getPayloadOffset(byte[] record) {
    return hasExpiry(record) ? 1 + Long.BYTES : 1;
  }

  private static boolean hasExpiry(byte[] record) {
    return (record[0] & EXPIRY_FLAG) != 0;
  }

  /** Returns a copy of {@code record} with {@code expiryMillis}. */
  public static byte[] replaceExpiry(byte[] record, long expiryMillis) {
    int offset = getPayloadOffset(record);
    return createRecord(getType(record), expiryMillis, record, offset, record.length - offset);
  }
}
