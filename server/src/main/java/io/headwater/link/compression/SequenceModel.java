package io.headwater.link.compression;

import io.headwater.binary.MalformedDataException;
import io.headwater.delta.Bytes;

/**
 * Codes byte sequences, using an earlier sequence as a template.
 *
 * <p>A pointer into the history predicts each byte. Where such predictions have been reliable, a
 * single binary decision confirms the byte or a whole run of bytes. Other bytes go to the {@link
 * MixingModel}. After a wrong prediction the pointer recovers: in text it waits at the end of the
 * template's word for the end of the current word, and in any data a hash of the last bytes may
 * offer a better position.
 */
final class SequenceModel {
  private static final int HASHED_BYTES = 4;
  private static final int MAX_WORD_BYTES = 32;
  private static final int MAX_MATCH_LENGTH = 255;
  private static final int MAX_STREAK = 1023;
  private static final int STREAK_LEVELS = 12;
  private static final int LENGTH_LEVELS = 9;
  private static final int MIN_SHORTCUT_PROBABILITY = 65536 * 4 / 5;
  private static final int MIN_RUN_STREAK = 32;
  private static final int MIN_RUN_BYTES = 3;
  static final int MAX_RUN_BYTES = 255;

  /** The state after a run is computed from this many of its last bytes. */
  private static final int RUN_SUFFIX_BYTES = 10;

  /** The text before a word is a context for this many of its first letters. */
  private static final int FIELD_CONTEXT_LETTERS = 2;

  private static final int TEMPLATE_COUNT = 1024;

  /** Weight sets from 0 up to this number belong to this class. */
  static final int WEIGHT_SET_COUNT = 4 * (STREAK_LEVELS + 1);

  private final RangeCoder coder;
  private final MixingModel mixing;
  private final byte[] history;

  /** The position after the last occurrence of each hash of {@link #HASHED_BYTES} bytes. */
  private final int[] positions;

  /** The start of the last sequence of each context. */
  private final int[] templates = new int[TEMPLATE_COUNT];

  /** For a prediction in a context: bits of its hash, and how often in a row it was right. */
  private final int[] streaks;

  /** For each element of {@link #streaks}, the number of reliable predictions that follow. */
  private final byte[] runLengths;

  /** The probability that a whole run is right, by the streak of its first byte. */
  private final int[] runCounters = new int[STREAK_LEVELS];

  /** The probability of a right prediction, by streak and match length. */
  private final int[] hitCounters = new int[2 * STREAK_LEVELS * LENGTH_LEVELS];

  private boolean isText;
  private int position;
  private int pointer;
  private int matchLength;

  /** The slot at which the current series of reliable predictions began, or -1. */
  private int runSlot;

  private int runLength;

  /** The last 8 bytes, the latest in the low bits. */
  private long recent;

  /** Like {@link #recent}, but without the words that differed from the template. */
  private long stableRecent;

  private long stableBeforeWord;
  private int wordLength;
  private boolean wordDiffers;

  SequenceModel(RangeCoder coder, MixingModel mixing, int historyBytes) {
    this.coder = coder;
    this.mixing = mixing;
    history = new byte[historyBytes];
    positions = new int[historyBytes / 16];
    streaks = new int[Math.min(historyBytes / 4, 1 << 15)];
    runLengths = new byte[streaks.length];
  }

  /** Starts a sequence that probably resembles the last one with the same {@code context}. */
  void startSequence(int context, boolean newIsText) {
    isText = newIsText;
    int slot = Bytes.computeHash(context, isText ? 1 : 0) & (TEMPLATE_COUNT - 1);
    pointer = templates[slot];
    templates[slot] = position;
    matchLength = 0;
    runSlot = -1;
    recent = (long) context << Byte.SIZE;
    stableRecent = recent;
    stableBeforeWord = recent;
    wordLength = 0;
    wordDiffers = false;
  }

  /**
   * Codes one or more of {@code bytes} from {@code offset} and returns the offset after them, at
   * most {@code limit}. The decoder stores them in {@code bytes}.
   */
  int codeNextBytes(byte[] bytes, int offset, int limit) {
    int predicted = getHistoryByte(pointer);
    int hash = (int) (((stableRecent << Byte.SIZE | predicted) * Bytes.HASH_MULTIPLIER) >>> 32);
    int streakSlot = (hash >>> 16) & (streaks.length - 1);
    int streak = streaks[streakSlot] - (hash << 11);
    boolean isKnown = streak >= 0 && streak <= MAX_STREAK;
    int streakLevel = isKnown ? 1 + Bytes.countBits(streak) : 0;
    int length = streak >= MIN_RUN_STREAK && isKnown ? runLengths[streakSlot] & 0xFF : 0;
    if (length >= MIN_RUN_BYTES && canCopyRun(length)) {
      if (codeRun(bytes, offset, limit, length, streakLevel)) {
        streaks[streakSlot] += streak < MAX_STREAK ? 1 : 0;
        extendRun(streakSlot, length);
        return offset + length;
      }
      runLengths[streakSlot] = 0;
    }
    int value = bytes[offset] & 0xFF;
    int hitSlot =
        2 * (streakLevel * LENGTH_LEVELS + Bytes.countBits(matchLength)) + (isText ? 1 : 0);
    int hitCounter = hitCounters[hitSlot];
    int probability = Counters.getProbability(hitCounter);
    boolean isShortcut = probability >= MIN_SHORTCUT_PROBABILITY;
    boolean isConfirmed = isShortcut && coder.codeBit(probability, value == predicted ? 1 : 0) != 0;
    int result =
        isConfirmed
            ? predicted
            : codeMixedByte(value, predicted, isShortcut ? STREAK_LEVELS : streakLevel);
    boolean isHit = result == predicted;
    hitCounters[hitSlot] = Counters.updateCounter(hitCounter, isHit ? 1 : 0);
    int newStreak = !isHit ? 0 : isKnown ? Math.min(streak + 1, MAX_STREAK) : 1;
    streaks[streakSlot] = (hash << 11) + newStreak;
    if (newStreak > MIN_RUN_STREAK) {
      extendRun(streakSlot, 1);
    } else {
      runLengths[streakSlot] = 0;
      runSlot = -1;
    }
    history[position++ & (history.length - 1)] = (byte) result;
    if (isHit) {
      pointer++;
      matchLength = Math.min(matchLength + 1, MAX_MATCH_LENGTH);
    } else {
      recoverPointer(result);
    }
    updateRecentBytes(result);
    if (!isConfirmed) {
      searchHistory();
    }
    if (coder.isDecoding()) {
      bytes[offset] = (byte) result;
    }
    return offset + 1;
  }

  /** Returns whether source and destination in the history neither wrap around nor overlap. */
  private boolean canCopyRun(int length) {
    int source = pointer & (history.length - 1);
    int destination = position & (history.length - 1);
    return Math.max(source, destination) + length <= history.length
        && Math.abs(source - destination) >= length;
  }

  /** Codes whether the next {@code length} bytes all equal the template's, and if so skips them. */
  private boolean codeRun(byte[] bytes, int offset, int limit, int length, int streakLevel) {
    int source = pointer & (history.length - 1);
    boolean isEqual =
        !coder.isDecoding()
            && length <= limit - offset
            && Bytes.countEqualBytes(history, source, bytes, offset, length) == length;
    int bit = coder.codeBit(Counters.getProbability(runCounters[streakLevel]), isEqual ? 1 : 0);
    runCounters[streakLevel] = Counters.updateCounter(runCounters[streakLevel], bit);
    if (bit == 0) {
      return false;
    }
    if (length > limit - offset) {
      throw new MalformedDataException(
          "frame has a run of " + length + " bytes past the end of its array");
    }
    if (coder.isDecoding()) {
      System.arraycopy(history, source, bytes, offset, length);
    }
    System.arraycopy(bytes, offset, history, position & (history.length - 1), length);
    position += length;
    pointer += length;
    matchLength = Math.min(matchLength + length, MAX_MATCH_LENGTH);
    for (int index = Math.max(0, length - RUN_SUFFIX_BYTES); index < length; index++) {
      updateRecentBytes(bytes[offset + index] & 0xFF);
    }
    return true;
  }

  private void extendRun(int slot, int length) {
    if (runSlot < 0 || runLength + length > MAX_RUN_BYTES) {
      runSlot = slot;
      runLength = 0;
    }
    runLength += length;
    runLengths[runSlot] = (byte) runLength;
  }

  /** Ends the current run, because the following bytes are coded with another limit. */
  void finishRun() {
    runSlot = -1;
  }

  private int codeMixedByte(int value, int predicted, int streakLevel) {
    int lengthLevel = Math.min(Bytes.countBits(matchLength), 5);
    int matchContext = (streakLevel << 3 | lengthLevel) << Byte.SIZE | predicted;
    int weightSet = 4 * streakLevel + (matchLength >= HASHED_BYTES ? 2 : 0);
    int order3 = (int) recent & 0xFFFFFF;
    if (isText) {
      long word = recent & ~(-1L << (Byte.SIZE * Math.min(wordLength, 7)));
      long field = wordLength < FIELD_CONTEXT_LETTERS ? stableBeforeWord << 24 : 0;
      int wordContext = Bytes.computeHash(word * Bytes.HASH_MULTIPLIER + field);
      mixing.setContexts(weightSet, matchContext, order3, wordContext);
    } else {
      mixing.setContexts(weightSet + 1, ~matchContext, ~(order3 & 0xFFFF), ~order3);
    }
    return mixing.codeByte(0, value);
  }

  private void recoverPointer(int actual) {
    matchLength = 0;
    if (!isText) {
      pointer++;
      return;
    }
    for (int count = 0; count < MAX_WORD_BYTES && isWordByte(getHistoryByte(pointer)); count++) {
      pointer++;
    }
    wordDiffers = true;
    if (!isWordByte(actual)) {
      pointer++;
    }
  }

  private void updateRecentBytes(int actual) {
    recent = recent << Byte.SIZE | actual;
    if (isText && isWordByte(actual)) {
      stableRecent = stableRecent << Byte.SIZE | actual;
      wordLength++;
    } else {
      stableRecent = (wordDiffers ? stableBeforeWord : stableRecent) << Byte.SIZE | actual;
      stableBeforeWord = stableRecent;
      wordLength = 0;
      wordDiffers = false;
    }
  }

  /** Moves the pointer to the last occurrence of the recent bytes if that match is longer. */
  private void searchHistory() {
    long hashed = recent << (Long.SIZE - Byte.SIZE * HASHED_BYTES);
    int slot = Bytes.computeHash(hashed) & (positions.length - 1);
    int candidate = positions[slot];
    positions[slot] = position;
    if (matchLength < MAX_WORD_BYTES && candidate != pointer) {
      int length = 0;
      while (length < MAX_WORD_BYTES
          && getHistoryByte(candidate - length - 1) == getHistoryByte(position - length - 1)) {
        length++;
      }
      if (length >= HASHED_BYTES && length > matchLength) {
        pointer = candidate;
        matchLength = length;
      }
    }
  }

  private int getHistoryByte(int historyPosition) {
    return history[historyPosition & (history.length - 1)] & 0xFF;
  }

  private static boolean isWordByte(int value) {
    return Bytes.isLetter(value) || value == TextModel.PLACEHOLDER || value >= 0x80;
  }
}
