package io.headwater.link.compression;

import io.headwater.binary.ByteWriter;
import io.headwater.delta.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the next {@link Phrase} from those that have followed the same context. In records of
 * one schema, a single binary decision then replaces the modelling of a field name's bytes.
 */
final class PhraseModel {
  /** The index of a text that is none of its context's phrases. */
  static final int UNKNOWN = 6;

  static final int MAX_PHRASE_BYTES = 128;
  private static final int MAX_USE_COUNT = 16;

  /** In a rarer context, the {@link SequenceModel} predicts better. */
  private static final int MIN_CONTEXT_USES = 8;

  /**
   * The end of a word, then letters by their frequency in English, so that most take one symbol.
   */
  private static final byte[] LETTERS =
      "\0eaoirntslmdhcupgkbyfwvxzjqSCAMPTRDBELIFNGHOKWUVJZYXQ".getBytes(StandardCharsets.US_ASCII);

  private static final byte[] LETTER_RANKS = new byte[128];
  private static final int RANK_ESCAPE = 15;

  static {
    for (int rank = 0; rank < LETTERS.length; rank++) {
      LETTER_RANKS[LETTERS[rank]] = (byte) rank;
    }
  }

  /** The phrases that have followed one context. */
  static final class Successors {
    final @Nullable Phrase[] phrases = new Phrase[UNKNOWN];

    private final int context;
    private int useCount;
    private int likelyIndex = UNKNOWN;
    private int likelyCounter;
    private int victimIndex;

    private Successors(int context) {
      this.context = context;
    }
  }

  private final RangeCoder coder;
  private final DirectModel direct;
  private final @Nullable Successors[] table;

  PhraseModel(RangeCoder coder, DirectModel direct, int contextCount) {
    this.coder = coder;
    this.direct = direct;
    table = new Successors[contextCount];
  }

  /** Counts a use of {@code context}, and returns null while it is rare. */
  @Nullable Successors findSuccessors(int context) {
    int slot = context & (table.length - 1);
    if (getPriority(slot ^ 1, context) > getPriority(slot, context)) {
      slot ^= 1;
    }
    Successors successors = table[slot];
    if (successors != null && successors.context == context) {
      successors.useCount = Math.min(successors.useCount + 1, 4 * MIN_CONTEXT_USES);
      return successors.useCount >= MIN_CONTEXT_USES ? successors : null;
    }
    if (successors == null || --successors.useCount < 0) {
      table[slot] = new Successors(context);
    }
    return null;
  }

  /** Codes the {@code index} of a phrase, and returns that phrase, or null for {@link #UNKNOWN}. */
  @Nullable Phrase codePhrase(Successors successors, int index) {
    int counter = successors.likelyCounter;
    int isLikely =
        coder.codeBit(Counters.getProbability(counter), index == successors.likelyIndex ? 1 : 0);
    successors.likelyCounter = Counters.updateCounter(counter, isLikely);
    int result = successors.likelyIndex;
    if (isLikely == 0) {
      result = direct.codeSymbol(successors.context + result, index);
      if (counter <= 0) {
        successors.likelyIndex = result;
      }
    }
    Phrase phrase = result < UNKNOWN ? successors.phrases[result] : null;
    if (phrase != null && phrase.useCount < MAX_USE_COUNT) {
      phrase.useCount++;
    }
    return phrase;
  }

  /** Learns from a range of {@code text} that was none of the phrases of {@code successors}. */
  static void addPhrase(Successors successors, byte[] text, int start, int end, boolean isLast) {
    if (end - start > MAX_PHRASE_BYTES) {
      return;
    }
    Phrase added = new Phrase(Arrays.copyOfRange(text, start, end), null, isLast);
    for (int index = 0; index < UNKNOWN; index++) {
      Phrase phrase = successors.phrases[index];
      Phrase merged = phrase == null ? added : phrase.mergeWith(added);
      if (merged != null) {
        successors.phrases[index] = merged;
        return;
      }
    }
    successors.victimIndex = (successors.victimIndex + 1) % UNKNOWN;
    Phrase victim = successors.phrases[successors.victimIndex];
    if (victim == null || --victim.useCount < 0) {
      successors.phrases[successors.victimIndex] = added;
    }
  }

  /**
   * Codes the letters of {@code text} from {@code start} to {@code end}. A decoder appends them to
   * {@code output}.
   */
  void codeWord(int context, byte[] text, int start, int end, ByteWriter output) {
    int recent = 0;
    for (int length = 0; length <= Phrase.MAX_WORD_BYTES; length++) {
      int expected = start + length < end ? LETTER_RANKS[text[start + length]] : 0;
      int rank = 0;
      for (int part = RANK_ESCAPE; part == RANK_ESCAPE && rank < LETTERS.length; rank += part) {
        int history = recent << Byte.SIZE | rank;
        part =
            direct.codeSymbol(
                Bytes.computeHash(context, history),
                Bytes.computeHash(~context, history & 0xFFFF),
                Math.min(expected - rank, RANK_ESCAPE));
      }
      if (rank == 0 || rank >= LETTERS.length) {
        return;
      }
      if (coder.isDecoding()) {
        output.writeByte(LETTERS[rank]);
      }
      recent = recent << Byte.SIZE | LETTERS[rank] | 0x20;
    }
  }

  /**
   * The entry of {@code context} comes first, then an empty slot, then the entry with fewer uses.
   */
  private int getPriority(int slot, int context) {
    Successors successors = table[slot];
    if (successors == null) {
      return 1;
    }
    return successors.context == context ? 2 : -successors.useCount;
  }
}
