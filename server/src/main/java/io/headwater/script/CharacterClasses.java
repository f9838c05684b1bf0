package io.headwater.script;

/** The parts of a Lua pattern that match one character: a literal, a dot, an escape or a set. */
final class CharacterClasses {
  private CharacterClasses() {}

  /** Returns the offset after the class that starts at {@code startOffset}. */
  static int findEnd(StringInput pattern, int startOffset) {
    int first = pattern.getByte(startOffset);
    if (first == '%' && startOffset + 1 == pattern.length()) {
      throw new LuaException("malformed pattern (ends with '%')");
    }
    if (first != '[') {
      return startOffset + (first == '%' ? 2 : 1);
    }
    int offset = startOffset + (pattern.getByte(startOffset + 1) == '^' ? 2 : 1);
    do {
      if (offset >= pattern.length()) {
        throw new LuaException("malformed pattern (missing ']')");
      }
      offset += pattern.getByte(offset) == '%' ? 2 : 1;
    } while (pattern.getByte(offset) != ']');
    return offset + 1;
  }

  static boolean containsCharacter(
      StringInput pattern, int startOffset, int endOffset, int character) {
    int first = pattern.getByte(startOffset);
    return switch (first) {
      case '.' -> true;
      case '%' -> matchesEscape(pattern.getByte(startOffset + 1), character);
      case '[' -> {
        boolean negated = pattern.getByte(startOffset + 1) == '^';
        yield negated
            != matchesSet(pattern, startOffset + (negated ? 2 : 1), endOffset - 1, character);
      }
      default -> first == character;
    };
  }

  private static boolean matchesSet(StringInput pattern, int offset, int endOffset, int character) {
    boolean matched = false;
    while (!matched && offset < endOffset) {
      int first = pattern.getByte(offset);
      if (first == '%') {
        matched = matchesEscape(pattern.getByte(offset + 1), character);
        offset += 2;
      } else if (pattern.getByte(offset + 1) == '-' && offset + 2 < endOffset) {
        matched = first <= character && character <= pattern.getByte(offset + 2);
        offset += 3;
      } else {
        matched = first == character;
        offset++;
      }
    }
    return matched;
  }

  private static boolean matchesEscape(int letter, int character) {
    boolean negated = letter >= 'A' && letter <= 'Z';
    boolean ascii = character < 0x80;
    return switch (negated ? Character.toLowerCase(letter) : letter) {
      case 'a' -> negated != (ascii && Character.isLetter(character));
      case 'c' -> negated != (ascii && Character.isISOControl(character));
      case 'd' -> negated != Character.isDigit(character);
      case 'l' -> negated != (ascii && Character.isLowerCase(character));
      case 'p' ->
          negated != (character > ' ' && character < 0x7f && !Character.isLetterOrDigit(character));
      case 's' -> negated != (character == ' ' || (character >= '\t' && character <= '\r'));
      case 'u' -> negated != (ascii && Character.isUpperCase(character));
      case 'w' -> negated != (ascii && Character.isLetterOrDigit(character));
      case 'x' -> negated != (Character.digit(character, 16) >= 0);
      case 'z' -> negated != (character == 0);
      default -> letter == character;
    };
  }
}
