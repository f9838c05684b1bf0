package io.headwater.command;

import io.headwater.keyspace.WorkMeter;

/** A pattern with {@code *}, {@code ?}, {@code [a-z]}, {@code [^a]} and backslash escapes. */
public final class GlobPattern {
  /** Bounds the cost of a match, which is at most the product of the two lengths. */
  private static final int MAX_PATTERN_BYTES = 1024;

  private static final int NO_MATCH = -1;
  private static final long STEP_UNITS = 16;
  private static final int CHARGED_STEP_COUNT = 16;

  private final byte[] pattern;

  public GlobPattern(byte[] pattern) {
    requireValidSize(pattern);
    this.pattern = pattern;
  }

  public static void requireValidSize(byte[] pattern) {
    if (pattern.length > MAX_PATTERN_BYTES) {
      throw CommandException.createSizeError("pattern", pattern.length, MAX_PATTERN_BYTES);
    }
  }

  public boolean matchesText(byte[] text) {
    int patternIndex = 0;
    int textIndex = 0;
    // Only the last star is ever extended, which avoids exponential backtracking.
    int retryPatternIndex = NO_MATCH;
    int retryTextIndex = 0;
    int stepCount = -1;
    while (textIndex < text.length) {
      if (patternIndex < pattern.length && pattern[patternIndex] == '*') {
        retryPatternIndex = ++patternIndex;
        retryTextIndex = textIndex;
        continue;
      }
      if (++stepCount % CHARGED_STEP_COUNT == 0) {
        WorkMeter.chargeWork(STEP_UNITS * CHARGED_STEP_COUNT);
      }
      patternIndex = matchByte(patternIndex, text[textIndex++]);
      if (patternIndex == NO_MATCH) {
        if (retryPatternIndex == NO_MATCH) {
          return false;
        }
        patternIndex = retryPatternIndex;
        textIndex = ++retryTextIndex;
      }
    }
    while (patternIndex < pattern.length && pattern[patternIndex] == '*') {
      patternIndex++;
    }
    return patternIndex == pattern.length;
  }

  /** Returns the index after the element at {@code index} if it matches {@code value}. */
  private int matchByte(int index, byte value) {
    if (index == pattern.length) {
      return NO_MATCH;
    }
    if (pattern[index] == '[') {
      return matchClass(index + 1, value);
    }
    int literalIndex = pattern[index] == '\\' && index + 1 < pattern.length ? index + 1 : index;
    return pattern[index] == '?' || pattern[literalIndex] == value ? literalIndex + 1 : NO_MATCH;
  }

  private int matchClass(int start, byte value) {
    boolean negated = start < pattern.length && pattern[start] == '^';
    boolean matched = false;
    int index = negated ? start + 1 : start;
    for (; index < pattern.length && pattern[index] != ']'; index++) {
      if (pattern[index] == '\\' && index + 1 < pattern.length) {
        matched |= pattern[++index] == value;
      } else if (index + 2 < pattern.length && pattern[index + 1] == '-') {
        matched |=
            value >= Math.min(pattern[index], pattern[index + 2])
                && value <= Math.max(pattern[index], pattern[index + 2]);
        index += 2;
      } else {
        matched |= pattern[index] == value;
      }
    }
    WorkMeter.chargeWork(STEP_UNITS * (index - start));
    return matched != negated ? Math.min(index + 1, pattern.length) : NO_MATCH;
  }
}
