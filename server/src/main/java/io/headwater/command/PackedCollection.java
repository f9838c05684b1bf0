package io.headwater.command;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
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

  private final byte[] record;
  private final int count;
  private final ByteReader indexReader;

  /** The offset of each entry and of the end. The first {@code indexedCount} are known. */
  private int[] offsets = {};

  private int indexedCount;

  /** Creates a view of {@code record}, or an empty collection if it is null. */
  PackedCollection(ValueType type, byte @Nullable [] record) {
    this.type = type;
    this.record = record == null ? new byte[] {(byte) type.code, 0} : record;
    expiryMillis = Records.getExpiryMillis(this.record);
    indexReader = createReader(Records.getPayloadOffset(this.record));
    count = indexReader.readVarintAsInt();
  }

  int getCount() {
    return count;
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
    int low = 0;
    int high = count;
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
    int found = findFirstIndex(index -> compareMember(index, member) >= 0);
    return found < count && compareMember(found, member) == 0 ? found : -found - 1;
  }

  /** Appends the encoded entries from {@code start} to {@code end}, exclusive. */
  void copyEntries(int start, int end, ByteWriter output) {
    int startOffset = getOffset(start);
    output.writeBytes(record, startOffset, getOffset(end) - startOffset);
  }

  int getEncodedBytes() {
    return record.length;
  }

  /** Indexes only as far as needed, so that the ends of a long list are cheap to reach. */
  private int getOffset(int index) {
    if (index == count) {
      return record.length;
    }
    if (index >= offsets.length) {
      offsets = Arrays.copyOf(offsets, Math.min(count, 2 * index + 16));
    }
    while (indexedCount <= index) {
      offsets[indexedCount++] = indexReader.getOffset();
      for (int part = 0; part < type.entryWidth; part++) {
        indexReader.skipBytes(indexReader.readVarintAsInt());
      }
    }
    return offsets[index];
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
