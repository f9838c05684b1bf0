package io.headwater.command;

import io.headwater.collection.ValueType;
import java.util.stream.Stream;

/** The RDB encodings that {@code RESTORE} reads. {@code DUMP} writes the plain ones. */
enum RdbType {
  STRING(0, ValueType.STRING),
  LIST(1, ValueType.LIST),
  SET(2, ValueType.SET),
  HASH(4, ValueType.HASH),
  SORTED_SET(5, ValueType.SORTED_SET),
  SET_INTSET(11, ValueType.SET),
  HASH_LISTPACK(16, ValueType.HASH),
  SORTED_SET_LISTPACK(17, ValueType.SORTED_SET),
  LIST_QUICKLIST(18, ValueType.LIST),
  SET_LISTPACK(20, ValueType.SET);

  final int code;
  final ValueType valueType;

  RdbType(int code, ValueType valueType) {
    this.code = code;
    this.valueType = valueType;
  }

  static RdbType getPlainType(ValueType valueType) {
    return Stream.of(values())
        .filter(type -> type.valueType == valueType)
        .findFirst()
        .orElseThrow();
  }

  static RdbType parseCode(int code) {
    return Stream.of(values())
        .filter(type -> type.code == code)
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException(
                    "ERR Bad data format: RDB type " + code + " is not supported"));
  }
}
