package io.headwater.command;

import io.headwater.binary.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Builds the record of a {@link PackedCollection} from entries given in their final order. */
final class CollectionBuilder {
  /** Bytes kept free before the entries for their count, which is known last. */
  private static final int COUNT_BYTES = 5;

  private final PackedCollection source;
  private final ByteWriter payload;
  private int count;

  /** Starts an empty collection with the type and expiry time of {@code source}. */
  CollectionBuilder(PackedCollection source) {
    this.source = source;
    payload = new ByteWriter(source.getEncodedBytes() + 128).writeBytes(new byte[COUNT_BYTES]);
  }

  /** Starts an empty collection that does not expire. */
  CollectionBuilder(ValueType type) {
    this(new PackedCollection(type, null));
  }

  /**
   * Returns a hash or set with {@code changes} merged into {@code source} in one pass.
   *
   * @param changes from {@link #createMemberMap}: members and their values, which a set ignores
   */
  static CollectionBuilder mergeEntries(PackedCollection source, Map<byte[], byte[]> changes) {
    CollectionBuilder builder = new CollectionBuilder(source);
    int nextIndex = 0;
    for (Map.Entry<byte[], byte[]> change : changes.entrySet()) {
      int found = source.searchMember(change.getKey());
      int index = found >= 0 ? found : -found - 1;
      builder.copyRange(nextIndex, index).addMember(change.getKey());
      if (source.type.entryWidth == 2) {
        builder.payload.writeSizedBytes(change.getValue());
      }
      nextIndex = found >= 0 ? index + 1 : index;
    }
    return builder.copyRange(nextIndex, source.getCount());
  }

  /** Returns {@code source} without the entries at {@code removedIndexes}. */
  static CollectionBuilder removeEntries(PackedCollection source, BitSet removedIndexes) {
    return new CollectionBuilder(source).copyRange(0, source.getCount(), removedIndexes);
  }

  /** Returns an empty map in the order of members in a hash or set. */
  static <V> NavigableMap<byte[], V> createMemberMap() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }

  int getCount() {
    return count;
  }

  /** Adds the source's entries from {@code start} to {@code end}, exclusive. */
  CollectionBuilder copyRange(int start, int end) {
    source.copyEntries(start, end, payload);
    count += end - start;
    return this;
  }

  /** Adds the source's entries from {@code start} to {@code end}, except {@code skippedIndexes}. */
  CollectionBuilder copyRange(int start, int end, BitSet skippedIndexes) {
    int runStart = start;
    for (int index = start; index < end; index++) {
      if (skippedIndexes.get(index)) {
        copyRange(runStart, index);
        runStart = index + 1;
      }
    }
    return copyRange(runStart, end);
  }

  /** Adds an entry to a list or set. */
  CollectionBuilder addMember(byte[] member) {
    ValueType.requireValueSize((long) payload.getLength() - COUNT_BYTES + member.length);
    payload.writeSizedBytes(member);
    count++;
    return this;
  }

  /** Adds an entry to a sorted set. Negative zero is stored as zero, to stay canonical. */
  void addScoredMember(byte[] member, double score) {
    addMember(member).payload.writeByte(Long.BYTES).writeLong(Double.doubleToLongBits(score + 0.0));
  }

  byte[] createRecord() {
    byte[] encodedCount = new ByteWriter(COUNT_BYTES).writeVarint(count).toByteArray();
    int start = COUNT_BYTES - encodedCount.length;
    System.arraycopy(encodedCount, 0, payload.getBuffer(), start, encodedCount.length);
    return source.type.createRecord(
        source.expiryMillis, payload.getBuffer(), start, payload.getLength() - start);
  }
}
