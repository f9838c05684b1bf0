package io.headwater.command;

import io.headwater.record.Records;
import io.headwater.runtime.RequestBudget;
import org.jspecify.annotations.Nullable;

/** The types of values. The codes are stored in records; a new encoding needs a new code. */
enum ValueType {
  STRING(0, "string", 0),
  HASH(1, "hash", 2),
  LIST(2, "list", 1),
  SET(3, "set", 1),
  SORTED_SET(4, "zset", 2);

  final int code;
  final String protocolName;

  /** The number of strings in one entry of a {@link PackedCollection}. */
  final int entryWidth;

  ValueType(int code, String protocolName, int entryWidth) {
    this.code = code;
    this.protocolName = protocolName;
    this.entryWidth = entryWidth;
  }

  static ValueType getTypeOf(byte[] record) {
    for (ValueType type : values()) {
      if (type.code == Records.getType(record)) {
        return type;
      }
    }
    throw new CommandException("ERR record has unknown type=" + Records.getType(record));
  }

  /** Returns the type that {@code TYPE} calls {@code name}, in any case, or null. */
  static @Nullable ValueType findType(String name) {
    for (ValueType type : values()) {
      if (type.protocolName.equalsIgnoreCase(name)) {
        return type;
      }
    }
    return null;
  }

  /** Returns a record of this type, or fails if {@code length} exceeds the value limit. */
  byte[] createRecord(long expiryMillis, byte[] payload, int offset, int length) {
    requireValueSize(length);
    return Records.createRecord(code, expiryMillis, payload, offset, length);
  }

  static void requireValueSize(long length) {
    if (length > Records.MAX_PAYLOAD_BYTES) {
      throw CommandException.createSizeError("value", length, Records.MAX_PAYLOAD_BYTES);
    }
    RequestBudget.getCurrent().reserveBytes(length);
  }
}
