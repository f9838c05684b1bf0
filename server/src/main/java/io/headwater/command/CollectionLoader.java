package io.headwater.command;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.collection.CollectionBuilder;
import io.headwater.collection.CollectionWriter;
import io.headwater.collection.PackedCollection;
import io.headwater.collection.ValueType;
import io.headwater.keyspace.WorkMeter;
import io.headwater.record.Records;
import io.headwater.runtime.RequestBudget;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds a collection's record from untrusted elements, in any order except in a list. It keeps
 * them in the encoding of {@link PackedCollection}, so any value within the limit fits the heap. A
 * loader with a receiver of parts has no limit.
 */
final class CollectionLoader {
  static final String FORMAT_ERROR = "ERR Bad data format";

  /** Fewer than 2^17 distinct members have entries below 4 bytes. */
  private static final int MAX_DISTINCT_COUNT = Records.MAX_PAYLOAD_BYTES / 4 + (1 << 17);

  private static final int COMPARISON_UNITS = WorkMeter.MEMBER_UNITS / 4;

  private final ValueType type;
  private final @Nullable Consumer<PackedCollection> parts;
  private ByteWriter entries = new ByteWriter();

  /** The limit on a value applies to the entries from this offset on. */
  private int valueStart;

  /** The offset of each entry in {@link #entries}; empty for a list. */
  private final IntArrayList offsets = new IntArrayList();

  /** The number of members, values and scores. */
  private int elementCount;

  CollectionLoader(ValueType type) {
    this(type, null);
  }

  /**
   * {@code parts} gets the entries of a large collection, except those of {@link #createRecord}. It
   * must detect a member that two parts have.
   */
  CollectionLoader(ValueType type, @Nullable Consumer<PackedCollection> parts) {
    this.type = type;
    this.parts = parts;
  }

  static void requireValid(boolean condition) {
    if (!condition) {
      throw new CommandException(FORMAT_ERROR);
    }
  }

  /** Adds a member, or the value or decimal score of the previous member. */
  void addElement(byte[] element) {
    boolean startsEntry = elementCount % type.entryWidth == 0;
    if (!startsEntry && type == ValueType.SORTED_SET) {
      addScore(Numbers.parseDouble(element, FORMAT_ERROR));
      return;
    }
    if (startsEntry && parts != null) {
      if (entries.getLength() >= CollectionWriter.MAX_BUFFERED_BYTES) {
        parts.accept(new PackedCollection(type, null, createRecord()));
        entries = new ByteWriter();
        offsets.clear();
        elementCount = 0;
      }
      valueStart = entries.getLength();
    }
    ValueType.requireValueSize((long) entries.getLength() - valueStart + element.length);
    RequestBudget.getCurrent()
        .reserveWorkingSet(
            (long) entries.getLength() + element.length + 2L * Integer.BYTES * offsets.size());
    WorkMeter.chargeWork(WorkMeter.MEMBER_UNITS);
    if (startsEntry && type != ValueType.LIST) {
      requireValid(offsets.size() < MAX_DISTINCT_COUNT);
      offsets.add(entries.getLength());
    }
    entries.writeSizedBytes(element);
    elementCount++;
  }

  /** Adds the score of the previous member. */
  void addScore(double score) {
    requireValid(!Double.isNaN(score));
    CollectionBuilder.writeScore(entries, score);
    elementCount++;
  }

  byte[] createRecord() {
    requireValid(elementCount > 0 && elementCount % type.entryWidth == 0);
    byte[] count = new ByteWriter(5).writeVarint(elementCount / type.entryWidth).toByteArray();
    int payloadBytes = count.length + entries.getLength();
    ValueType.requireValueSize((long) payloadBytes - valueStart);
    ByteWriter record =
        Records.startRecord(type.code, Records.NO_EXPIRY, payloadBytes).writeBytes(count);
    if (type == ValueType.LIST) {
      return record.writeBytes(entries.getBuffer(), 0, entries.getLength()).getBuffer();
    }
    sortOffsets();
    for (int index = 0; index < offsets.size(); index++) {
      int offset = offsets.getInt(index);
      record.writeBytes(entries.getBuffer(), offset, findEntryEnd(offset) - offset);
    }
    return record.getBuffer();
  }

  /** Merge sort is stable, and no input makes it quadratic. */
  private void sortOffsets() {
    int[] array = offsets.elements();
    IntArrays.mergeSort(array, 0, offsets.size(), this::compareMembers);
    for (int index = 1; index < offsets.size(); index++) {
      requireValid(compareMembers(array[index - 1], array[index]) != 0);
    }
    if (type == ValueType.SORTED_SET) {
      IntArrays.mergeSort(
          array,
          0,
          offsets.size(),
          (first, second) -> Double.compare(readScore(first), readScore(second)));
    }
  }

  private int compareMembers(int firstOffset, int secondOffset) {
    WorkMeter.chargeWork(COMPARISON_UNITS);
    ByteReader first = createReader(firstOffset);
    ByteReader second = createReader(secondOffset);
    int firstStart = first.skipBytes(first.readVarintAsInt());
    int secondStart = second.skipBytes(second.readVarintAsInt());
    byte[] buffer = entries.getBuffer();
    return Arrays.compareUnsigned(
        buffer, firstStart, first.getOffset(), buffer, secondStart, second.getOffset());
  }

  private double readScore(int offset) {
    WorkMeter.chargeWork(COMPARISON_UNITS / 2);
    return Double.longBitsToDouble(createReader(findEntryEnd(offset) - Long.BYTES).readLong());
  }

  private int findEntryEnd(int offset) {
    ByteReader reader = createReader(offset);
    for (int index = 0; index < type.entryWidth; index++) {
      reader.skipBytes(reader.readVarintAsInt());
    }
    return reader.getOffset();
  }

  private ByteReader createReader(int offset) {
    return new ByteReader(entries.getBuffer(), offset, entries.getLength() - offset);
  }
}
