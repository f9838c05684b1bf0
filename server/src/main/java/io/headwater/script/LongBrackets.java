package io.headwater.script;

/**
 * Lets a script have {@code [[} inside {@code [[...]]}, as Valkey does. This build of Lua refuses
 * that only at level 0, so such a string or comment gets brackets of a higher level.
 */
final class LongBrackets {
  private LongBrackets() {}

  /** Returns code with the same meaning and line numbers as {@code code}. */
  static String raiseLevels(String code) {
    var result = new StringBuilder();
    int copiedOffset = 0;
    int offset = 0;
    while (offset < code.length()) {
      char first = code.charAt(offset);
      boolean comment = code.startsWith("--", offset);
      int start = comment ? offset + 2 : offset;
      int level = parseLevel(code, start);
      if (level >= 0) {
        int end = code.indexOf("]" + "=".repeat(level) + "]", start + level + 2);
        if (end < 0) {
          break;
        }
        String text = code.substring(start + level + 2, end);
        if (level == 0 && text.contains("[[")) {
          String marker = "=".repeat(1 + findLongestMarker(text));
          result.append(code, copiedOffset, start);
          result.append("[" + marker + "[").append(text).append("]" + marker + "]");
          copiedOffset = end + 2;
        }
        offset = end + level + 2;
      } else if (comment) {
        offset = skipLine(code, offset);
      } else if (first == '"' || first == '\'') {
        offset = skipQuotedString(code, offset);
      } else {
        offset++;
      }
    }
    return result.append(code, copiedOffset, code.length()).toString();
  }

  /** Returns the level of the opening long bracket at {@code offset}, or -1 if there is none. */
  private static int parseLevel(String code, int offset) {
    if (!code.startsWith("[", offset)) {
      return -1;
    }
    int level = 0;
    while (code.startsWith("=", offset + 1 + level)) {
      level++;
    }
    return code.startsWith("[", offset + 1 + level) ? level : -1;
  }

  /** Returns the length of the longest run of {@code =}. */
  private static int findLongestMarker(String text) {
    int maxLength = 0;
    int length = 0;
    for (int offset = 0; offset < text.length(); offset++) {
      length = text.charAt(offset) == '=' ? length + 1 : 0;
      maxLength = Math.max(maxLength, length);
    }
    return maxLength;
  }

  private static int skipLine(String code, int start) {
    int offset = start;
    while (offset < code.length() && code.charAt(offset) != '\n' && code.charAt(offset) != '\r') {
      offset++;
    }
    return offset;
  }

  private static int skipQuotedString(String code, int start) {
    int offset = start + 1;
    while (offset < code.length() && code.charAt(offset) != code.charAt(start)) {
      offset += code.charAt(offset) == '\\' ? 2 : 1;
    }
    return offset + 1;
  }
}
