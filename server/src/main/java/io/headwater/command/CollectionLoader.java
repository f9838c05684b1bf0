package io.headwater.command;

import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds a collection's record from untrusted elements, in any order except in a list. */
final class CollectionLoader {
  static final String FORMAT_ERROR = "ERR Bad data format";

  private final PackedCollection empty;
  private final CollectionBuilder list;
  private final NavigableMap<byte[], byte[]> values = CollectionBuilder.createMemberMap();
  private final NavigableMap<byte[], Double> scores = CollectionBuilder.createMemberMap();

  /** A member of a hash or sorted set that awaits its value or score. */
  private byte @Nullable [] pendingMember;

  private long workingSetBytes;

  CollectionLoader(ValueType type) {
    empty = new PackedCollection(type, null, null);
    list = new CollectionBuilder(empty);
  }

  static void requireValid(boolean condition) {
    if (!condition) {
      throw new CommandException(FORMAT_ERROR);
    }
  }

  /** Adds a member, or the value or decimal score of the previous member. */
  void addElement(byte[] element) {
    boolean startsMapEntry = empty.type != ValueType.LIST && pendingMember == null;
    workingSetBytes += element.length + (startsMapEntry ? SetOperation.MEMBER_OVERHEAD_BYTES : 1L);
    SetOperation.requireWorkingSetSize(workingSetBytes);
    if (empty.type == ValueType.LIST) {
      ValueType.requireValueSize(workingSetBytes);
      list.addMember(element);
    } else if (empty.type == ValueType.SET) {
      requireValid(values.put(element, element) == null);
    } else if (pendingMember == null) {
      pendingMember = element;
    } else if (empty.type == ValueType.HASH) {
      requireValid(values.put(pendingMember, element) == null);
      pendingMember = null;
    } else {
      addScore(Numbers.parseDouble(element, FORMAT_ERROR));
    }
  }

  /** Adds the score of the previous member. */
  void addScore(double score) {
    requireValid(
        !Double.isNaN(score) && scores.put(Objects.requireNonNull(pendingMember), score) == null);
    pendingMember = null;
  }

  byte[] createRecord() {
    CollectionBuilder builder =
        switch (empty.type) {
          case LIST -> list;
          case SORTED_SET -> SortedSetCommands.buildSortedSet(scores.entrySet());
          default -> CollectionBuilder.mergeEntries(empty, values);
        };
    requireValid(pendingMember == null && builder.getCount() > 0);
    return builder.createRecord();
  }
}
