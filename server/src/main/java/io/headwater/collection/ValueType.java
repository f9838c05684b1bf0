package io.headwater.collection;

import io.headwater.binary.MalformedDataException;
import io.headwater.record.Records;
import io.headwater.runtime.RequestBudget;
import org.jspecify.annotations.Nullable;

/** The types of values. The codes are stored in records; a new encoding needs a new code. */
public enum ValueType {
  STRING(0, "string", 0, EntryOrder.POSITION, EntryOrder.POSITION),
  HASH(1, "hash", 2, EntryOrder.MEMBER, EntryOrder.MEMBER_HASH),
  LIST(2, "list", 1, EntryOrder.POSITION, EntryOrder.POSITION),
  SET(3, "set", 1, EntryOrder.MEMBER, EntryOrder.MEMBER_HASH),
  SORTED_SET(4, "zset", 2, EntryOrder.SCORE, EntryOrder.SCORE);

  /** Added to the code in a {@link PagedHeader}. */
  static final int PAGED_FLAG = 0x10;

  private static final ValueType[] TYPES = values();

  public final int code;
  public final String protocolName;

  /** The number of strings in one entry of a {@link PackedCollection}. */
  public final int entryWidth;

  final EntryOrder packedOrder;
  final EntryOrder pagedOrder;

  ValueType(
      int code,
      String protocolName,
      int entryWidth,
      EntryOrder packedOrder,
      EntryOrder pagedOrder) {
    this.code = code;
    this.protocolName = protocolName;
    this.entryWidth = entryWidth;
    this.packedOrder = packedOrder;
    this.pagedOrder = pagedOrder;
  }

  /** Returns the {@link #code} of the value in {@code record}, whether it is packed or paged. */
  public static int getCodeOf(byte[] record) {
    return Records.getType(record) & ~PAGED_FLAG;
  }

  public static ValueType getTypeOf(byte[] record) {
    for (ValueType type : TYPES) {
      if (type.code == getCodeOf(record)) {
        return type;
      }
    }
    throw new MalformedDataException("record has unknown type=" + Records.getType(record));
  }

  /** Returns the type that {@code TYPE} calls {@code name}, in any case, or null. */
  public static @Nullable ValueType findType(String name) {
    for (ValueType type : TYPES) {
      if (type.protocolName.equalsIgnoreCase(name)) {
        return type;
      }
    }
    return null;
  }

  /** Returns a record of this type, or fails if {@code length} exceeds the value limit. */
  public byte[] createRecord(long expiryMillis, byte[] payload, int offset, int length) {
    requireValueSize(length);
    return Records.createRecord(code, expiryMillis, payload, offset, length);
  }

  public static void requireValueSize(long length) {
    if (length > Records.MAX_PAYLOAD_BYTES) {
      throw new SizeLimitException("value", length, Records.MAX_PAYLOAD_BYTES, "bytes");
    }
    RequestBudget.getCurrent().reserveBytes(length);
  }
}
