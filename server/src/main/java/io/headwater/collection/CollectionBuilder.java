package io.headwater.collection;

import io.headwater.binary.ByteWriter;
import io.headwater.record.Records;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds a {@link PackedCollection} from entries given in their final order. Entries of the source
 * collection are copied once, in ranges, when the record is created.
 */
public final class CollectionBuilder {
  /** The source's bytes from {@code start} to {@code end}, after {@code addedBytes} added ones. */
  private record Copy(int start, int end, int addedBytes) {}

  private final PackedCollection source;
  private final ByteWriter addedEntries = new ByteWriter();
  private final List<Copy> copies = new ArrayList<>();
  private int copiedBytes;
  private int count;

  /** Starts an empty collection with the type and order of {@code source}. */
  public CollectionBuilder(PackedCollection source) {
    this.source = source;
  }

  /** Starts an empty collection whose entries stay in the order in which they are added. */
  static CollectionBuilder createUnordered(ValueType type) {
    return new CollectionBuilder(new PackedCollection(type, EntryOrder.POSITION));
  }

  /** Negative zero is stored as zero, to stay canonical. */
  public static void writeScore(ByteWriter entries, double score) {
    entries.writeByte(Long.BYTES).writeLong(Double.doubleToLongBits(score + 0.0));
  }

  int getCount() {
    return count;
  }

  long getByteCount() {
    return (long) copiedBytes + addedEntries.getLength();
  }

  /** Adds the source's entries from {@code start} to {@code end}, exclusive. */
  public CollectionBuilder copyRange(int start, int end) {
    if (start < end) {
      var copy = new Copy(source.getOffset(start), source.getOffset(end), addedEntries.getLength());
      copies.add(copy);
      copiedBytes += copy.end - copy.start;
      count += end - start;
    }
    return this;
  }

  /**
   * Like the other overload, but skips the entries whose index plus {@code indexOffset} is in
   * {@code skipped}.
   */
  public CollectionBuilder copyRange(int start, int end, IndexSet skipped, int indexOffset) {
    int runStart = start;
    while (runStart < end) {
      int runEnd = Math.min(end, skipped.findNextPresent(indexOffset + runStart) - indexOffset);
      copyRange(runStart, runEnd);
      runStart = runEnd == end ? end : skipped.findNextAbsent(indexOffset + runEnd) - indexOffset;
    }
    return this;
  }

  /** Adds the entries of {@code other} from {@code start} to {@code end}, exclusive. */
  CollectionBuilder addEntries(PackedCollection other, int start, int end) {
    int offset = other.getOffset(start);
    int length = other.getOffset(end) - offset;
    requireSpace(length);
    addedEntries.writeBytes(other.record, offset, length);
    count += end - start;
    return this;
  }

  /** Adds an entry to a list or set. */
  public CollectionBuilder addMember(byte[] member) {
    requireSpace(member.length);
    addedEntries.writeSizedBytes(member);
    count++;
    return this;
  }

  void addField(byte[] field, byte[] value) {
    addMember(field).requireSpace(value.length);
    addedEntries.writeSizedBytes(value);
  }

  void addScoredMember(byte[] member, double score) {
    writeScore(addMember(member).addedEntries, score);
  }

  void reserveBytes(int byteCount) {
    addedEntries.reserveCapacity(byteCount);
  }

  private void requireSpace(int byteCount) {
    SizeLimitException.requireWorkingSetSize(getByteCount() + byteCount);
  }

  /** Returns the result, which may exceed the value limit. */
  public PackedCollection createCollection(long expiryMillis) {
    byte[] encodedCount = new ByteWriter(5).writeVarint(count).toByteArray();
    int payloadBytes = encodedCount.length + copiedBytes + addedEntries.getLength();
    ByteWriter record =
        Records.startRecord(source.type.code, expiryMillis, payloadBytes).writeBytes(encodedCount);
    int addedOffset = 0;
    for (Copy copy : copies) {
      record.writeBytes(addedEntries.getBuffer(), addedOffset, copy.addedBytes - addedOffset);
      record.writeBytes(source.record, copy.start, copy.end - copy.start);
      addedOffset = copy.addedBytes;
    }
    record.writeBytes(
        addedEntries.getBuffer(), addedOffset, addedEntries.getLength() - addedOffset);
    return new PackedCollection(source.type, source.order, null, record.getBuffer());
  }
}
