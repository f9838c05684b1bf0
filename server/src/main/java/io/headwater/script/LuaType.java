package io.headwater.script;

import java.util.List;

/** The results of {@code lua_type}, in their order from -1. */
enum LuaType {
  NONE("no value"),
  NIL("nil"),
  BOOLEAN("boolean"),
  /** Only {@code cjson.null} has this type. */
  LIGHT_USERDATA("userdata"),
  NUMBER("number"),
  STRING("string"),
  TABLE("table"),
  FUNCTION("function");

  static final List<LuaType> VALUES = List.of(values());

  final String displayName;

  LuaType(String displayName) {
    this.displayName = displayName;
  }

  boolean isAbsent() {
    return this == NONE || this == NIL;
  }

  boolean isConvertibleToString() {
    return this == STRING || this == NUMBER;
  }
}
