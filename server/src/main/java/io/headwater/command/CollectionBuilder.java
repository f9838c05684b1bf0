package io.headwater.command;

import io.headwater.binary.ByteWriter;
import io.headwater.record.Key;
import io.headwater.record.Records;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Builds the record of a {@link PackedCollection} from entries given in their final order. Entries
 * of the source collection are copied once, in ranges, when the record is created.
 */
final class CollectionBuilder {
  /**
   * Entries {@code start} to {@code end} of the source. They begin at {@code targetIndex} of the
   * result, after the first {@code addedBytes} of {@link #addedEntries}.
   */
  private record Copy(int start, int end, int targetIndex, int addedBytes) {}

  private final PackedCollection source;
  private final ByteWriter addedEntries = new ByteWriter();
  private final List<Copy> copies = new ArrayList<>();
  private int copiedBytes;
  private int count;

  /** Starts an empty collection with the type and expiry time of {@code source}. */
  CollectionBuilder(PackedCollection source) {
    this.source = source;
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
      int found = source.searchMember(change.getKey(), nextIndex);
      int index = found >= 0 ? found : -found - 1;
      builder.copyRange(nextIndex, index).addMember(change.getKey());
      if (source.type.entryWidth == 2) {
        builder.addedEntries.writeSizedBytes(change.getValue());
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
    if (start < end) {
      copies.add(new Copy(start, end, count, addedEntries.getLength()));
      copiedBytes += source.getOffset(end) - source.getOffset(start);
      count += end - start;
    }
    return this;
  }

  /** Adds the source's entries from {@code start} to {@code end}, except {@code skippedIndexes}. */
  CollectionBuilder copyRange(int start, int end, BitSet skippedIndexes) {
    int runStart = start;
    for (int index = skippedIndexes.nextSetBit(start);
        index >= 0 && index < end;
        index = skippedIndexes.nextSetBit(runStart)) {
      copyRange(runStart, index);
      runStart = index + 1;
    }
    return copyRange(runStart, end);
  }

  /** Adds an entry to a list or set. */
  CollectionBuilder addMember(byte[] member) {
    SetOperation.requireWorkingSetSize(
        (long) copiedBytes + addedEntries.getLength() + member.length);
    addedEntries.writeSizedBytes(member);
    count++;
    return this;
  }

  /** Adds an entry to a sorted set. */
  void addScoredMember(byte[] member, double score) {
    writeScore(addMember(member).addedEntries, score);
  }

  /** Negative zero is stored as zero, to stay canonical. */
  static void writeScore(ByteWriter entries, double score) {
    entries.writeByte(Long.BYTES).writeLong(Double.doubleToLongBits(score + 0.0));
  }

  /**
   * Returns the result as a temporary collection, which does not expire and may exceed the value
   * limit.
   */
  PackedCollection createCollection() {
    return new PackedCollection(source.type, null, encodeRecord(Records.NO_EXPIRY));
  }

  /** Returns the record, or fails if it exceeds the value limit. */
  byte[] createRecord() {
    byte[] record = encodeRecord(source.expiryMillis);
    ValueType.requireValueSize(record.length - Records.getPayloadOffset(record));
    return record;
  }

  /** Like {@link #createRecord()}, and caches the offsets of a large record under {@code key}. */
  byte[] createRecord(Key key) {
    byte[] record = createRecord();
    if (!copies.isEmpty() && OffsetCache.isCacheable(record)) {
      int[] offsets = computeOffsets(record);
      OffsetCache.putEntry(key, record, offsets, deriveFingerprints(record, offsets));
    }
    return record;
  }

  private byte[] encodeRecord(long expiryMillis) {
    byte[] encodedCount = new ByteWriter(5).writeVarint(count).toByteArray();
    int payloadBytes = encodedCount.length + copiedBytes + addedEntries.getLength();
    ByteWriter record =
        Records.startRecord(source.type.code, expiryMillis, payloadBytes).writeBytes(encodedCount);
    int addedOffset = 0;
    for (Copy copy : copies) {
      record.writeBytes(addedEntries.getBuffer(), addedOffset, copy.addedBytes - addedOffset);
      source.copyEntries(copy.start, copy.end, record);
      addedOffset = copy.addedBytes;
    }
    record.writeBytes(
        addedEntries.getBuffer(), addedOffset, addedEntries.getLength() - addedOffset);
    return record.getBuffer();
  }

  /** Parses only the added entries of {@code record}, and shifts the offsets of the copied ones. */
  private int[] computeOffsets(byte[] record) {
    int[] sourceOffsets = source.getOffsets();
    int[] offsets = new int[count];
    int offset = record.length - copiedBytes - addedEntries.getLength();
    int nextIndex = 0;
    for (Copy copy : copies) {
      offset =
          PackedCollection.parseOffsets(
              source.type, record, offset, offsets, nextIndex, copy.targetIndex);
      int shift = offset - sourceOffsets[copy.start];
      nextIndex = copy.targetIndex + copy.end - copy.start;
      System.arraycopy(sourceOffsets, copy.start, offsets, copy.targetIndex, copy.end - copy.start);
      if (shift != 0) {
        shiftOffsets(offsets, copy.targetIndex, nextIndex, shift);
      }
      offset = source.getOffset(copy.end) + shift;
    }
    PackedCollection.parseOffsets(source.type, record, offset, offsets, nextIndex, count);
    return offsets;
  }

  private static void shiftOffsets(int[] offsets, int start, int end, int shift) {
    for (int index = start; index < end; index++) {
      offsets[index] += shift;
    }
  }

  /** Hashes only the added members of {@code record}; null if the source has no fingerprints. */
  private short @Nullable [] deriveFingerprints(byte[] record, int[] offsets) {
    short[] sourceFingerprints = source.getFingerprints();
    if (sourceFingerprints == null) {
      return null;
    }
    short[] fingerprints = new short[count];
    int nextIndex = 0;
    for (Copy copy : copies) {
      PackedCollection.computeFingerprints(
          record, offsets, fingerprints, nextIndex, copy.targetIndex);
      System.arraycopy(
          sourceFingerprints, copy.start, fingerprints, copy.targetIndex, copy.end - copy.start);
      nextIndex = copy.targetIndex + copy.end - copy.start;
    }
    PackedCollection.computeFingerprints(record, offsets, fingerprints, nextIndex, count);
    return fingerprints;
  }
}
