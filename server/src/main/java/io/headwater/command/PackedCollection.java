package io.headwater.command;

import com.dynatrace.hash4j.hashing.Hashing;
import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A read-only view of the record of a hash, list, set or sorted set. The payload is:
 *
 * <pre>
 * varint  entry count, at least 1
 * entries each a member and, in a hash or sorted set, a value; both a varint length and bytes
 * </pre>
 *
 * <p>Hashes and sets are ordered by member, as unsigned bytes. A sorted set's value is its score as
 * a big-endian double, and its order is by score, then member. Equal collections therefore have
 * equal bytes, and a change to one entry leaves the bytes of the others intact for a delta.
 */
final class PackedCollection {
  final ValueType type;
  final long expiryMillis;

  private final @Nullable Key key;
  private final byte[] record;
  private final int count;
  private final int firstOffset;

  /** The offset of each entry; null until a command needs more than the first. */
  private int @Nullable [] offsets;

  /**
   * A hash of each member of a large sorted set; null until a search needs them. A search scans
   * them instead of the record (journal/large-values.md).
   */
  private short @Nullable [] fingerprints;

  /**
   * Creates a view of {@code record}, or an empty collection if it is null.
   *
   * @param key the key under which {@link OffsetCache} holds the offsets; null for a temporary
   *     record
   */
  PackedCollection(ValueType type, @Nullable Key key, byte @Nullable [] record) {
    this.type = type;
    this.key = key;
    this.record = record == null ? new byte[] {(byte) type.code, 0} : record;
    expiryMillis = Records.getExpiryMillis(this.record);
    ByteReader reader = createReader(Records.getPayloadOffset(this.record));
    count = reader.readVarintAsInt();
    firstOffset = reader.getOffset();
  }

  int getCount() {
    return count;
  }

  int getRecordBytes() {
    return record.length;
  }

  byte[] getMember(int index) {
    return createReader(getOffset(index)).readSizedBytes();
  }

  byte[] getValue(int index) {
    return createValueReader(index).readSizedBytes();
  }

  double getScore(int index) {
    return Double.longBitsToDouble(createReader(getOffset(index + 1) - Long.BYTES).readLong());
  }

  /**
   * Writes the members from {@code start} to {@code end}, exclusive, with a hash's values. Not for
   * a sorted set.
   */
  void writeEntries(int start, int end, ReplyWriter reply) {
    if (start >= end
        || reply.tryWriteSizedStrings(
            record, getOffset(start), getOffset(end), (end - start) * type.entryWidth)) {
      return;
    }
    for (int index = start; index < end; index++) {
      writeMember(index, reply);
      if (type.entryWidth == 2) {
        writeValue(index, reply);
      }
    }
  }

  void writeMember(int index, ReplyWriter reply) {
    writeString(createReader(getOffset(index)), reply);
  }

  /** Writes a hash's value or a sorted set's score. */
  void writeValue(int index, ReplyWriter reply) {
    if (type == ValueType.SORTED_SET) {
      reply.writeDouble(getScore(index));
    } else {
      writeString(createValueReader(index), reply);
    }
  }

  /** Compares the member at {@code index} with {@code member}, as unsigned bytes. */
  int compareMember(int index, byte[] member) {
    ByteReader reader = createReader(getOffset(index));
    int length = reader.readVarintAsInt();
    int start = reader.getOffset();
    return Arrays.compareUnsigned(record, start, start + length, member, 0, member.length);
  }

  /** Returns the first index at which the monotonic {@code condition} holds, or the count. */
  int findFirstIndex(IntPredicate condition) {
    return findFirstIndex(0, count, condition);
  }

  private static int findFirstIndex(int low, int high, IntPredicate condition) {
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (condition.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Searches a hash or set like {@link Arrays#binarySearch(int[], int)}. */
  int searchMember(byte[] member) {
    return searchMember(member, 0);
  }

  /** Searches from {@code start} on, in time logarithmic in the distance to the result. */
  int searchMember(byte[] member, int start) {
    int low = start;
    int high = start;
    for (int step = 1; high < count && compareMember(high, member) < 0; step *= 8) {
      low = high + 1;
      high = Math.min(count, high + step);
    }
    int found = findFirstIndex(low, high, index -> compareMember(index, member) >= 0);
    return found < count && compareMember(found, member) == 0 ? found : -found - 1;
  }

  /** Returns the index of {@code member} in a sorted set, or -1. */
  int findScoredMember(byte[] member) {
    if (key == null || !OffsetCache.isCacheable(record)) {
      return scanForMember(member);
    }
    int[] entryOffsets = getOffsets();
    if (fingerprints == null) {
      fingerprints = new short[count];
      computeFingerprints(record, entryOffsets, fingerprints, 0, count);
      OffsetCache.putEntry(key, record, entryOffsets, fingerprints);
    }
    short fingerprint = computeFingerprint(member, 0, member.length);
    int index = -1;
    do {
      index = findFingerprint(fingerprints, index + 1, fingerprint);
    } while (index >= 0 && compareMember(index, member) != 0);
    return index;
  }

  private static int findFingerprint(short[] fingerprints, int start, short fingerprint) {
    for (int index = start; index < fingerprints.length; index++) {
      if (fingerprints[index] == fingerprint) {
        return index;
      }
    }
    return -1;
  }

  private int scanForMember(byte[] member) {
    byte[] encoded = new ByteWriter().writeSizedBytes(member).toByteArray();
    // Members tend to share a prefix, so their last two bytes reject most entries.
    int last = encoded.length - 1;
    int secondLast = Math.max(0, last - 1);
    int[] entryOffsets = getOffsets();
    for (int index = 0; index < count; index++) {
      int start = entryOffsets[index];
      int end = start + encoded.length;
      if (end <= record.length
          && ((record[start + last] ^ encoded[last])
                  | (record[start + secondLast] ^ encoded[secondLast]))
              == 0
          && Arrays.equals(record, start, end, encoded, 0, encoded.length)) {
        return index;
      }
    }
    return -1;
  }

  /** Appends the encoded entries from {@code start} to {@code end}, exclusive. */
  void copyEntries(int start, int end, ByteWriter output) {
    output.writeBytes(record, getOffset(start), getOffset(end) - getOffset(start));
  }

  /** Returns the offset in the record of the entry at {@code index}, or of the end. */
  int getOffset(int index) {
    return index == count ? record.length : index == 0 ? firstOffset : getOffsets()[index];
  }

  /** Returns the offset of each entry. The caller must not modify the array. */
  int[] getOffsets() {
    if (offsets != null) {
      return offsets;
    }
    OffsetCache.Entry cached = key == null ? null : OffsetCache.findEntry(key, record);
    if (cached != null) {
      offsets = cached.offsets();
      fingerprints = cached.fingerprints();
    } else {
      offsets = new int[count];
      parseOffsets(type, record, firstOffset, offsets, 0, count);
      if (key != null) {
        OffsetCache.putEntry(key, record, offsets, null);
      }
    }
    return offsets;
  }

  /** Returns the fingerprints that {@link #getOffsets} loaded or a search computed, or null. */
  short @Nullable [] getFingerprints() {
    return fingerprints;
  }

  /**
   * Fills {@code offsets} from {@code start} to {@code end} with the entries that begin at {@code
   * offset} of {@code record}, and returns the offset after them.
   */
  static int parseOffsets(
      ValueType type, byte[] record, int offset, int[] offsets, int start, int end) {
    boolean hasValues = type.entryWidth == 2;
    for (int index = start; index < end; index++) {
      offsets[index] = offset;
      offset = skipString(record, offset);
      if (hasValues) {
        offset = skipString(record, offset);
      }
    }
    return offset;
  }

  /** Fills {@code fingerprints} from {@code start} to {@code end}, exclusive. */
  static void computeFingerprints(
      byte[] record, int[] offsets, short[] fingerprints, int start, int end) {
    for (int index = start; index < end; index++) {
      ByteReader reader = new ByteReader(record, offsets[index], record.length - offsets[index]);
      int length = reader.readVarintAsInt();
      fingerprints[index] = computeFingerprint(record, reader.skipBytes(length), length);
    }
  }

  private static short computeFingerprint(byte[] source, int offset, int length) {
    return (short) Hashing.xxh3_64().hashBytesToLong(source, offset, length);
  }

  /** Returns the offset after the length and bytes at {@code offset}. */
  private static int skipString(byte[] record, int offset) {
    int length = record[offset];
    return length >= 0 ? offset + 1 + length : skipLongString(record, offset);
  }

  private static int skipLongString(byte[] record, int offset) {
    ByteReader reader = new ByteReader(record, offset, record.length - offset);
    reader.skipBytes(reader.readVarintAsInt());
    return reader.getOffset();
  }

  private ByteReader createReader(int offset) {
    return new ByteReader(record, offset, record.length - offset);
  }

  private ByteReader createValueReader(int index) {
    ByteReader reader = createReader(getOffset(index));
    reader.skipBytes(reader.readVarintAsInt());
    return reader;
  }

  private void writeString(ByteReader reader, ReplyWriter reply) {
    int length = reader.readVarintAsInt();
    reply.writeBulk(record, reader.skipBytes(length), length);
  }
}
