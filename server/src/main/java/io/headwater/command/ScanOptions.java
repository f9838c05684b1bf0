package io.headwater.command;

import io.headwater.collection.ValueType;
import org.jspecify.annotations.Nullable;

/** The options of {@code SCAN}, {@code HSCAN}, {@code SSCAN} and {@code ZSCAN}. */
final class ScanOptions {
  /** Stands for Valkey's {@code stream}, which no record has. */
  private static final int STREAM_TYPE_CODE = -1;

  int count = 10;
  boolean omitsValues;
  @Nullable Integer keyTypeCode;
  byte @Nullable [] patternBytes;
  private @Nullable GlobPattern pattern;

  /** Parses from {@code firstIndex} on; {@code scannedType} is null for a scan of keys. */
  ScanOptions(Arguments arguments, int firstIndex, @Nullable ValueType scannedType) {
    for (int index = firstIndex; index < arguments.getCount(); index++) {
      String option = arguments.getKeyword(index);
      if (option.equals("match")) {
        patternBytes = arguments.getBytes(++index);
        pattern = new GlobPattern(patternBytes);
      } else if (option.equals("count")) {
        count = Math.clamp(arguments.parseLong(++index), 0, Integer.MAX_VALUE);
        if (count == 0) {
          throw CommandException.createSyntaxError();
        }
      } else if (option.equals("type") && scannedType == null) {
        keyTypeCode = parseType(arguments, ++index);
      } else if ((option.equals("novalues") && scannedType == ValueType.HASH)
          || (option.equals("noscores") && scannedType == ValueType.SORTED_SET)) {
        omitsValues = true;
      } else {
        throw CommandException.createSyntaxError();
      }
    }
  }

  static long parseCursor(Arguments arguments, int index) {
    return arguments.parseLong(index, 0, "ERR invalid cursor");
  }

  boolean matchesPattern(byte[] text) {
    return pattern == null || pattern.matchesText(text);
  }

  private static int parseType(Arguments arguments, int index) {
    ValueType type = ValueType.findType(arguments.getKeyword(index));
    if (type != null) {
      return type.code;
    } else if (arguments.isKeyword(index, "stream")) {
      return STREAM_TYPE_CODE;
    }
    throw new CommandException("ERR unknown type name '" + arguments.getExcerpt(index) + "'");
  }
}
