package io.headwater.record;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;

/** The 128-bit hash of a key, its version and its record, or a sum of such hashes. */
public record RecordHash(long high, long low) {
  /** The sum of no hashes, and the hash of a tombstone. */
  public static final RecordHash ZERO = new RecordHash(0, 0);

  private static final Hasher128 HASHER = Hashing.xxh3_128();

  /** The seed separates a sub-row from a key whose bytes equal its encoded key. */
  private static final Hasher128 SUB_ROW_HASHER = Hashing.xxh3_128(1);

  public static RecordHash computeHash(Key key, Version version, byte[] record) {
    HashValue128 content = HASHER.hashBytesTo128Bits(record);
    byte[] keyBytes = key.hasSuffix() ? key.encodeKey() : key.getBytes();
    ByteWriter input = new ByteWriter(4 * Long.BYTES + keyBytes.length);
    input.writeLong(content.getMostSignificantBits()).writeLong(content.getLeastSignificantBits());
    input.writeLong(version.epoch()).writeLong(version.sequence()).writeBytes(keyBytes);
    HashValue128 hash =
        (key.hasSuffix() ? SUB_ROW_HASHER : HASHER).hashBytesTo128Bits(input.getBuffer());
    return new RecordHash(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }

  public static RecordHash readFrom(ByteReader reader) {
    return new RecordHash(reader.readLong(), reader.readLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(high).writeLong(low);
  }

  /** Returns the 32 bits that accompany a delta in the log and on the link. */
  public int getChecksum() {
    return (int) low;
  }

  /** Adds each 64-bit half modulo 2^64. */
  public RecordHash add(RecordHash other) {
    return new RecordHash(high + other.high, low + other.low);
  }

  public RecordHash subtract(RecordHash other) {
    return new RecordHash(high - other.high, low - other.low);
  }
}
