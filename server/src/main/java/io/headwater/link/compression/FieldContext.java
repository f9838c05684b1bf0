package io.headwater.link.compression;

import io.headwater.delta.Bytes;

/**
 * Identifies the field of a token by the text before it: the last word, the three bytes before that
 * word, and everything after it.
 */
final class FieldContext {
  /** Longer runs of tokens without a word share one field. */
  private static final int MAX_TOKENS_AFTER_WORD = 32;

  private static final int BYTES_BEFORE_WORD = 3;

  private int wordHash;
  private int punctuationHash;
  private int tokenCount;

  /**
   * Returns the hashes of the last word in a range and of the bytes around it, or 0 if the range
   * has no word. A word that ends the range is left out, because it and the token form one value.
   */
  static long hashTail(byte[] text, int start, int end) {
    int wordEnd = end;
    while (wordEnd > start && !Bytes.isLetter(text[wordEnd - 1])) {
      wordEnd--;
    }
    if (wordEnd == start) {
      return 0;
    }
    int wordStart = wordEnd;
    while (wordStart > start && Bytes.isLetter(text[wordStart - 1])) {
      wordStart--;
    }
    long word = wordEnd == end ? 0 : appendBytes(0, text, wordStart, wordEnd);
    int before = appendBytes(0, text, Math.max(start, wordStart - BYTES_BEFORE_WORD), wordStart);
    return (2 * word + 1) << Integer.SIZE
        | Integer.toUnsignedLong(appendBytes(before, text, wordEnd, end));
  }

  void startText(int context) {
    wordHash = context;
    punctuationHash = 0;
    tokenCount = 0;
  }

  /** Advances over the range between two tokens; {@code knownTailHash} may be 0. */
  void addRange(byte[] text, int start, int end, long knownTailHash) {
    long tailHash = knownTailHash != 0 ? knownTailHash : hashTail(text, start, end);
    if (tailHash != 0) {
      wordHash = (int) (tailHash >>> Integer.SIZE);
      punctuationHash = (int) tailHash;
      tokenCount = 0;
    } else if (tokenCount++ < MAX_TOKENS_AFTER_WORD) {
      punctuationHash = appendBytes(punctuationHash + 1, text, start, end);
    }
  }

  int getField() {
    return Bytes.computeHash(punctuationHash, wordHash);
  }

  /** Returns a context that fields with different words share. */
  int getGeneralField() {
    return Bytes.computeHash(punctuationHash, 0);
  }

  private static int appendBytes(int hash, byte[] text, int start, int end) {
    for (int offset = start; offset < end; offset++) {
      hash = 773 * hash + text[offset];
    }
    return hash;
  }
}
