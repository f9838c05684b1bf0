package io.headwater.link.compression;

import io.headwater.delta.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The text between two tokens, or before the end of a text. If {@code suffix} is not null, any one
 * word stands between {@code prefix} and it.
 */
final class Phrase {
  static final int MAX_WORD_BYTES = 24;
  static final int NO_MATCH = -1;

  final byte[] prefix;
  final byte @Nullable [] suffix;
  final boolean isLast;

  /** The result of {@link FieldContext#hashTail} on every instance, or 0 if that varies. */
  final long tailHash;

  int useCount;

  Phrase(byte[] prefix, byte @Nullable [] suffix, boolean isLast) {
    this.prefix = prefix;
    this.suffix = suffix;
    this.isLast = isLast;
    byte[] tail = suffix == null ? prefix : suffix;
    tailHash = FieldContext.hashTail(tail, 0, tail.length);
  }

  /** Returns the end of an instance of this phrase at {@code start}, or {@link #NO_MATCH}. */
  int findEnd(byte[] text, int start) {
    int wordStart = skipBytes(prefix, text, start);
    if (suffix == null || wordStart == NO_MATCH) {
      return wordStart;
    }
    int wordEnd = findWordEnd(text, wordStart);
    return wordEnd == wordStart ? NO_MATCH : skipBytes(suffix, text, wordEnd);
  }

  /**
   * Returns a phrase that covers this one and {@code other}, if they differ in exactly one word.
   */
  @Nullable Phrase mergeWith(Phrase other) {
    int start = Arrays.mismatch(prefix, other.prefix);
    if (suffix != null || isLast != other.isLast || start < 0) {
      return null;
    }
    while (start > 0 && Bytes.isLetter(prefix[start - 1])) {
      start--;
    }
    int end = findWordEnd(prefix, start);
    int otherEnd = findWordEnd(other.prefix, start);
    if (end == start
        || otherEnd == start
        || !Arrays.equals(
            prefix, end, prefix.length, other.prefix, otherEnd, other.prefix.length)) {
      return null;
    }
    return new Phrase(
        Arrays.copyOf(prefix, start), Arrays.copyOfRange(prefix, end, prefix.length), isLast);
  }

  private static int skipBytes(byte[] expected, byte[] text, int start) {
    int end = start + expected.length;
    return end <= text.length && Arrays.equals(expected, 0, expected.length, text, start, end)
        ? end
        : NO_MATCH;
  }

  private static int findWordEnd(byte[] text, int start) {
    int end = start;
    while (end < text.length && end - start < MAX_WORD_BYTES && Bytes.isLetter(text[end])) {
      end++;
    }
    return end;
  }
}
