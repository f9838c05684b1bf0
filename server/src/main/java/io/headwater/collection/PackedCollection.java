package io.headwater.collection;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.keyspace.WorkMeter;
import io.headwater.record.Key;
import io.headwater.record.Records;
import io.headwater.runtime.RequestBudget;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read-only view of the record of a small collection, or of a page. The payload is:
 *
 * <pre>
 * varint  entry count, at least 1
 * entries each a member and, in a hash or sorted set, a value; both a varint length and bytes
 * </pre>
 *
 * <p>Hashes and sets are ordered by member, as unsigned bytes. A sorted set's value is its score as
 * a big-endian double, and its order is by score, then member. Equal collections therefore have
 * equal bytes, and a change to one entry leaves the bytes of the others intact for a delta. A page
 * has the order of its {@link PageTree}.
 */
public final class PackedCollection extends CollectionView implements Page {
  /** The heap that sorting needs for each entry. */
  private static final int SORTING_BYTES = 20;

  final byte[] record;
  private final @Nullable Key key;
  private final int count;
  private final int firstOffset;

  /** The offset of each entry; null until a command needs more than the first. */
  private int @Nullable [] offsets;

  /**
   * Creates a view of {@code record}, or an empty collection if it is null.
   *
   * @param key the key under which {@link OffsetCache} holds the offsets; null for a temporary
   *     record
   */
  public PackedCollection(ValueType type, @Nullable Key key, byte @Nullable [] record) {
    this(type, type.packedOrder, key, record == null ? createEmptyRecord(type) : record);
  }

  /** Creates an empty collection. */
  PackedCollection(ValueType type, EntryOrder order) {
    this(type, order, null, createEmptyRecord(type));
  }

  PackedCollection(ValueType type, EntryOrder order, @Nullable Key key, byte[] record) {
    super(type, Records.getExpiryMillis(record), order);
    this.key = key;
    this.record = record;
    ByteReader reader = createReader(Records.getPayloadOffset(record));
    count = reader.readVarintAsInt();
    firstOffset = reader.getOffset();
  }

  private static byte[] createEmptyRecord(ValueType type) {
    return new byte[] {(byte) type.code, 0};
  }

  /** Returns the collection that was divided into {@code parts} by {@link #packRange}. */
  public static PackedCollection joinParts(List<PackedCollection> parts) {
    ValueType type = parts.getFirst().type;
    var builder = CollectionBuilder.createUnordered(type);
    parts.forEach(part -> builder.addEntries(part, 0, part.count));
    return builder.createCollection(Records.NO_EXPIRY).sortEntries(type.packedOrder);
  }

  @Override
  public byte[] getRecord() {
    return record;
  }

  @Override
  public int getCount() {
    return count;
  }

  @Override
  public long getByteCount() {
    return (long) record.length - firstOffset;
  }

  @Override
  public int countBytes(int start, int end) {
    return getOffset(end) - getOffset(start);
  }

  @Override
  public int countEntries() {
    return count;
  }

  @Override
  public SortKey getSeparator(int index) {
    return order == EntryOrder.POSITION
        ? SortKey.ZERO
        : getSortKey(index).shortenAbove(getSortKey(index - 1));
  }

  @Override
  public PackedCollection copyItems(int start, int end) {
    return new CollectionBuilder(this).copyRange(start, end).createCollection(Records.NO_EXPIRY);
  }

  @Override
  public PackedCollection joinItems(SortKey separator, Page next) {
    return new CollectionBuilder(this)
        .copyRange(0, count)
        .addEntries((PackedCollection) next, 0, next.getCount())
        .createCollection(Records.NO_EXPIRY);
  }

  @Override
  public byte[] getMember(int index) {
    return openEntry(index).readSizedBytes();
  }

  @Override
  public byte[] getValue(int index) {
    return createValueReader(index).readSizedBytes();
  }

  @Override
  public double getScore(int index) {
    return Double.longBitsToDouble(createReader(getOffset(index + 1) - Long.BYTES).readLong());
  }

  @Override
  public void writeMember(int index, EntryOutput output) {
    writeString(openEntry(index), output);
  }

  @Override
  public void writeValue(int index, EntryOutput output) {
    if (type == ValueType.SORTED_SET) {
      output.writeDouble(getScore(index));
    } else {
      writeString(createValueReader(index), output);
    }
  }

  void writeRun(int start, int end, EntryOutput output) {
    if (output.tryWriteSizedStrings(
        record, getOffset(start), getOffset(end), (end - start) * type.entryWidth)) {
      return;
    }
    for (int index = start; index < end; index++) {
      writeMember(index, output);
      if (type.entryWidth == 2) {
        writeValue(index, output);
      }
    }
  }

  @Override
  void visitRuns(int start, int end, RunVisitor visitor) {
    if (start < end) {
      visitor.visitRun(this, start, end);
    }
  }

  @Override
  public int compareMember(int index, byte[] member) {
    ByteReader reader = openEntry(index);
    int length = reader.readVarintAsInt();
    int start = reader.getOffset();
    return Arrays.compareUnsigned(record, start, start + length, member, 0, member.length);
  }

  SortKey getSortKey(int index) {
    return new SortKey(computePrefix(order, index), getMember(index));
  }

  private long computePrefix(EntryOrder entryOrder, int index) {
    if (entryOrder != EntryOrder.MEMBER_HASH) {
      return entryOrder == EntryOrder.SCORE ? EntryOrder.encodeScore(getScore(index)) : 0;
    }
    ByteReader reader = openEntry(index);
    int length = reader.readVarintAsInt();
    return EntryOrder.computeMemberHash(record, reader.skipBytes(length), length);
  }

  private int compareKey(int index, SortKey sortKey) {
    int result = Long.compare(computePrefix(order, index), sortKey.prefix());
    return result != 0 ? result : compareMember(index, sortKey.member());
  }

  @Override
  int searchKey(SortKey sortKey) {
    return searchBetween(sortKey, 0, count);
  }

  /** Searches from {@code start} on, in time logarithmic in the distance to the result. */
  int searchKey(SortKey sortKey, int start) {
    int low = start;
    int high = start == 0 ? count : start;
    for (int step = 1; high < count && compareKey(high, sortKey) < 0; step *= 8) {
      low = high + 1;
      high = Math.min(count, high + step);
    }
    return searchBetween(sortKey, low, Math.min(count, high + 1));
  }

  /** Like {@link #searchKey(SortKey, int)}, in a packed hash or set. */
  public int searchMember(byte[] member, int start) {
    return searchKey(new SortKey(0, member), start);
  }

  private int searchBetween(SortKey sortKey, int low, int high) {
    while (low < high) {
      int middle = (low + high) >>> 1;
      int result = compareKey(middle, sortKey);
      if (result == 0) {
        return middle;
      } else if (result > 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return -low - 1;
  }

  @Override
  int findScoredMember(byte[] member) {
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

  /** Returns these entries in {@code newOrder}. Of those with equal keys, the last one remains. */
  PackedCollection sortEntries(EntryOrder newOrder) {
    if (newOrder == order) {
      return this;
    } else if (count <= 1) {
      return new PackedCollection(type, newOrder, null, record);
    }
    RequestBudget.getCurrent().reserveBytes((long) SORTING_BYTES * count);
    WorkMeter.chargeWork(2L * WorkMeter.MEMBER_UNITS * count);
    long[] prefixes = new long[count];
    Arrays.setAll(prefixes, index -> computePrefix(newOrder, index));
    IntComparator comparator =
        (first, second) ->
            prefixes[first] != prefixes[second]
                ? Long.compare(prefixes[first], prefixes[second])
                : compareMembers(first, second);
    int[] indexes = new int[count];
    Arrays.setAll(indexes, index -> index);
    IntArrays.mergeSort(indexes, comparator);
    var builder = new CollectionBuilder(new PackedCollection(type, newOrder));
    builder.reserveBytes((int) getByteCount());
    for (int rank = 0; rank < count; rank++) {
      if (rank + 1 == count || comparator.compare(indexes[rank], indexes[rank + 1]) != 0) {
        builder.addEntries(this, indexes[rank], indexes[rank] + 1);
      }
    }
    return builder.createCollection(Records.NO_EXPIRY);
  }

  private int compareMembers(int firstIndex, int secondIndex) {
    ByteReader first = openEntry(firstIndex);
    ByteReader second = openEntry(secondIndex);
    int firstStart = first.skipBytes(first.readVarintAsInt());
    int secondStart = second.skipBytes(second.readVarintAsInt());
    return Arrays.compareUnsigned(
        record, firstStart, first.getOffset(), record, secondStart, second.getOffset());
  }

  /** Returns a reader at the length of the member at {@code index}. */
  private ByteReader openEntry(int index) {
    return createReader(getOffset(index));
  }

  /** Returns the offset in the record of the entry at {@code index}, or of the end. */
  int getOffset(int index) {
    return index == count ? record.length : index == 0 ? firstOffset : getOffsets()[index];
  }

  /** Returns the offset of each entry. The caller must not modify the array. */
  private int[] getOffsets() {
    if (offsets == null) {
      offsets =
          key == null ? parseOffsets() : OffsetCache.getOffsets(key, record, this::parseOffsets);
    }
    return offsets;
  }

  private int[] parseOffsets() {
    int[] parsed = new int[count];
    boolean hasValues = type.entryWidth == 2;
    int offset = firstOffset;
    for (int index = 0; index < parsed.length; index++) {
      parsed[index] = offset;
      offset = skipString(record, offset);
      if (hasValues) {
        offset = skipString(record, offset);
      }
    }
    return parsed;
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
    ByteReader reader = openEntry(index);
    reader.skipBytes(reader.readVarintAsInt());
    return reader;
  }

  private void writeString(ByteReader reader, EntryOutput output) {
    int length = reader.readVarintAsInt();
    output.writeBulk(record, reader.skipBytes(length), length);
  }
}
