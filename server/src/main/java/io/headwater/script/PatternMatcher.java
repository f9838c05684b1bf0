package io.headwater.script;

import static io.headwater.script.StringInput.END;

/**
 * A backtracking matcher for the patterns of Lua 5.1. Unlike the C library's, it can be aborted and
 * has a bounded recursion depth.
 */
final class PatternMatcher {
  private static final int NO_MATCH = -1;
  private static final int MAX_CAPTURES = 32;
  private static final int MAX_DEPTH = 500;

  // The values of captureEnds that are not offsets.
  private static final int OPEN_CAPTURE = -1;
  private static final int POSITION_CAPTURE = -2;

  final StringInput subject;
  final StringInput pattern;
  int matchStart;
  int matchEnd;
  int captureCount;

  private final Execution execution;
  private final int[] captureStarts = new int[MAX_CAPTURES];
  private final int[] captureEnds = new int[MAX_CAPTURES];
  private int depth;

  /** The subject and the pattern are the first two arguments on {@code stack}. */
  PatternMatcher(Execution execution, LuaStack stack) {
    this.execution = execution;
    subject = new StringInput(stack.getString(1));
    pattern = new StringInput(stack.getString(2));
  }

  boolean hasAnchor() {
    return pattern.getByte(0) == '^';
  }

  /** Finds the first match from {@code startOffset}; if {@code anchored}, only at that offset. */
  boolean findMatch(int startOffset, boolean anchored) {
    int lastOffset = anchored ? startOffset : subject.length();
    for (matchStart = startOffset; matchStart <= lastOffset; matchStart++) {
      captureCount = 0;
      matchEnd = matchSuffix(matchStart, anchored ? 1 : 0);
      if (matchEnd != NO_MATCH) {
        return true;
      }
    }
    return false;
  }

  /** Finds the first occurrence of the pattern as plain text from {@code startOffset}. */
  boolean findText(int startOffset) {
    int firstByte = pattern.getByte(0);
    for (int offset = startOffset; offset <= subject.length() - pattern.length(); offset++) {
      if (firstByte == END || subject.getByte(offset) == firstByte) {
        execution.checkAbort();
        if (subject.containsAt(offset, pattern.bytes())) {
          matchStart = offset;
          matchEnd = offset + pattern.length();
          return true;
        }
      }
    }
    return false;
  }

  /** Pushes a capture. Without captures, {@code index} 0 is the whole match. */
  void pushCapture(LuaStack stack, int index) {
    execution.checkAbort();
    if (index == 0 && captureCount == 0) {
      stack.pushString(subject.getRange(matchStart, matchEnd));
    } else if (index >= captureCount) {
      throw new LuaException("invalid capture index");
    } else if (captureEnds[index] == OPEN_CAPTURE) {
      throw new LuaException("unfinished capture");
    } else if (captureEnds[index] == POSITION_CAPTURE) {
      stack.pushNumber(captureStarts[index] + 1);
    } else {
      stack.pushString(subject.getRange(captureStarts[index], captureEnds[index]));
    }
  }

  /** Returns the end of a match of the pattern from {@code patternOffset}, or {@link #NO_MATCH}. */
  private int matchSuffix(int offset, int patternOffset) {
    if (++depth > MAX_DEPTH) {
      throw new LuaException("pattern too complex");
    }
    int endOffset = matchItems(offset, patternOffset);
    depth--;
    return endOffset;
  }

  private int matchItems(int offset, int patternOffset) {
    while (offset != NO_MATCH && patternOffset < pattern.length()) {
      execution.checkAbort();
      int first = pattern.getByte(patternOffset);
      int second = pattern.getByte(patternOffset + 1);
      if (first == '(') {
        return openCapture(offset, patternOffset, second == ')');
      } else if (first == ')') {
        return closeCapture(offset, patternOffset);
      } else if (first == '$' && second == END) {
        return offset == subject.length() ? offset : NO_MATCH;
      } else if (first == '%' && second == 'b') {
        offset = matchBalanced(offset, patternOffset + 2);
        patternOffset += 4;
      } else if (first == '%' && second == 'f') {
        offset = matchFrontier(offset, patternOffset + 2);
        patternOffset = CharacterClasses.findEnd(pattern, patternOffset + 2);
      } else if (first == '%' && Character.isDigit(second)) {
        offset = matchBackReference(offset, second - '1');
        patternOffset += 2;
      } else {
        int classEnd = CharacterClasses.findEnd(pattern, patternOffset);
        int quantifier = pattern.getByte(classEnd);
        if (quantifier == '-') {
          return matchShortest(offset, patternOffset, classEnd);
        } else if (quantifier == '*' || quantifier == '+' || quantifier == '?') {
          return matchLongest(offset, patternOffset, classEnd, quantifier);
        }
        offset = isInClass(offset, patternOffset, classEnd) ? offset + 1 : NO_MATCH;
        patternOffset = classEnd;
      }
    }
    return offset;
  }

  private int matchLongest(int offset, int classStart, int classEnd, int quantifier) {
    int count = 0;
    while ((quantifier != '?' || count == 0) && isInClass(offset + count, classStart, classEnd)) {
      count++;
    }
    int endOffset = NO_MATCH;
    for (int minCount = quantifier == '+' ? 1 : 0;
        endOffset == NO_MATCH && count >= minCount;
        count--) {
      endOffset = matchSuffix(offset + count, classEnd + 1);
    }
    return endOffset;
  }

  private int matchShortest(int offset, int classStart, int classEnd) {
    int endOffset = matchSuffix(offset, classEnd + 1);
    while (endOffset == NO_MATCH && isInClass(offset, classStart, classEnd)) {
      endOffset = matchSuffix(++offset, classEnd + 1);
    }
    return endOffset;
  }

  private int openCapture(int offset, int patternOffset, boolean positional) {
    if (captureCount == MAX_CAPTURES) {
      throw new LuaException("too many captures");
    }
    captureStarts[captureCount] = offset;
    captureEnds[captureCount++] = positional ? POSITION_CAPTURE : OPEN_CAPTURE;
    int endOffset = matchSuffix(offset, patternOffset + (positional ? 2 : 1));
    if (endOffset == NO_MATCH) {
      captureCount--;
    }
    return endOffset;
  }

  private int closeCapture(int offset, int patternOffset) {
    for (int index = captureCount - 1; index >= 0; index--) {
      if (captureEnds[index] == OPEN_CAPTURE) {
        captureEnds[index] = offset;
        int endOffset = matchSuffix(offset, patternOffset + 1);
        if (endOffset == NO_MATCH) {
          captureEnds[index] = OPEN_CAPTURE;
        }
        return endOffset;
      }
    }
    throw new LuaException("invalid pattern capture");
  }

  private int matchBalanced(int offset, int delimiterOffset) {
    int opening = pattern.getByte(delimiterOffset);
    int closing = pattern.getByte(delimiterOffset + 1);
    if (closing == END) {
      throw new LuaException("unbalanced pattern");
    }
    if (subject.getByte(offset) != opening) {
      return NO_MATCH;
    }
    int openCount = 1;
    while (openCount > 0 && ++offset < subject.length()) {
      int character = subject.getByte(offset);
      if (character == closing) {
        openCount--;
      } else if (character == opening) {
        openCount++;
      }
    }
    return openCount == 0 ? offset + 1 : NO_MATCH;
  }

  @SuppressWarnings("OrphanedFormatString")
  private int matchFrontier(int offset, int classStart) {
    if (pattern.getByte(classStart) != '[') {
      throw new LuaException("missing '[' after '%f' in pattern");
    }
    int classEnd = CharacterClasses.findEnd(pattern, classStart);
    int previous = offset == 0 ? 0 : subject.getByte(offset - 1);
    int current = Math.max(0, subject.getByte(offset));
    return !CharacterClasses.containsCharacter(pattern, classStart, classEnd, previous)
            && CharacterClasses.containsCharacter(pattern, classStart, classEnd, current)
        ? offset
        : NO_MATCH;
  }

  private int matchBackReference(int offset, int index) {
    if (index < 0 || index >= captureCount || captureEnds[index] == OPEN_CAPTURE) {
      throw new LuaException("invalid capture index");
    }
    return captureEnds[index] != POSITION_CAPTURE
            && subject.containsAt(
                offset, subject.getRange(captureStarts[index], captureEnds[index]))
        ? offset + captureEnds[index] - captureStarts[index]
        : NO_MATCH;
  }

  private boolean isInClass(int offset, int classStart, int classEnd) {
    execution.checkAbort();
    int character = subject.getByte(offset);
    return character != END
        && CharacterClasses.containsCharacter(pattern, classStart, classEnd, character);
  }
}
