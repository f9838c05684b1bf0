package io.headwater.link.compression;

import io.headwater.binary.ByteWriter;
import io.headwater.delta.Bytes;
import io.headwater.delta.Decimals;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Codes text as tokens, which are numbers and identifiers, and the ranges between them. A range is
 * a known {@link Phrase}, or else goes to the {@link SequenceModel}. It contains no digits, which
 * leaves them free to mean a following token and the end.
 */
final class TextModel {
  static final int PLACEHOLDER = '0';

  private static final int END = '1';

  private final RangeCoder coder;
  private final PhraseModel phrases;
  private final SequenceModel sequence;
  private final TokenModel tokens;
  private final Token token = new Token();
  private final FieldContext fieldContext = new FieldContext();
  private final ByteWriter output = new ByteWriter();
  private byte[] symbols = new byte[0];

  /** The number of bytes of the current text that have been coded. */
  private int offset;

  /** In an encoder, the end of {@link #token}, which follows the current range. */
  private int tokenEnd;

  TextModel(RangeCoder coder, PhraseModel phrases, SequenceModel sequence, TokenModel tokens) {
    this.coder = coder;
    this.phrases = phrases;
    this.sequence = sequence;
    this.tokens = tokens;
  }

  /**
   * Codes {@code text}, which may hold any bytes, up to {@link ContentModel#MAX_MODELLED_BYTES}.
   */
  byte[] codeText(int context, byte[] text) {
    output.clear();
    fieldContext.startText(context);
    token.startText();
    offset = 0;
    int field = context;
    int phraseContext = context;
    boolean isInSequence = false;
    while (true) {
      int start = offset;
      PhraseModel.Successors successors = phrases.findSuccessors(phraseContext);
      Phrase phrase = successors == null ? null : codeKnownRange(successors, text);
      if (phrase == null && !isInSequence) {
        sequence.startSequence(phraseContext, true);
      }
      isInSequence = phrase == null;
      boolean isLast = phrase == null ? codeUnknownRange(text) : phrase.isLast;
      byte[] coded = coder.isDecoding() ? output.getBuffer() : text;
      if (phrase == null && successors != null) {
        PhraseModel.addPhrase(successors, coded, start, offset, isLast);
      }
      if (isLast) {
        return coder.isDecoding() ? output.toByteArray() : text;
      }
      fieldContext.addRange(coded, start, offset, phrase == null ? 0 : phrase.tailHash);
      int nextField = fieldContext.getField();
      phraseContext = Bytes.computeHash(field, nextField);
      field = nextField;
      tokens.codeToken(field, fieldContext.getGeneralField(), token);
      if (coder.isDecoding()) {
        token.writeTo(output);
        ContentModel.checkModelledLength(output.getLength());
      }
      offset = coder.isDecoding() ? output.getLength() : tokenEnd;
    }
  }

  /** Codes which phrase is next and, unless the result is null, advances over it. */
  private @Nullable Phrase codeKnownRange(PhraseModel.Successors successors, byte[] text) {
    int start = offset;
    Phrase phrase =
        phrases.codePhrase(successors, coder.isDecoding() ? 0 : parsePhrase(successors, text));
    if (phrase == null) {
      return null;
    }
    appendOutput(phrase.prefix, phrase.prefix.length);
    byte[] suffix = phrase.suffix;
    if (suffix != null) {
      phrases.codeWord(
          Arrays.hashCode(phrase.prefix),
          text,
          start + phrase.prefix.length,
          offset - suffix.length,
          output);
      appendOutput(suffix, suffix.length);
    }
    return phrase;
  }

  /** Advances over the first phrase that fits, parses the token after it, and returns its index. */
  private int parsePhrase(PhraseModel.Successors successors, byte[] text) {
    for (int index = 0; index < PhraseModel.UNKNOWN; index++) {
      Phrase phrase = successors.phrases[index];
      if (phrase == null) {
        break;
      }
      int end = phrase.findEnd(text, offset);
      if (end != Phrase.NO_MATCH
          && (phrase.isLast ? end == text.length : end < text.length && parseToken(text, end))) {
        offset = end;
        return index;
      }
    }
    return PhraseModel.UNKNOWN;
  }

  private boolean parseToken(byte[] text, int start) {
    tokenEnd = token.parseToken(text, start, start > offset && Bytes.isLetter(text[start - 1]));
    return tokenEnd > start;
  }

  /** Advances to the next token, and returns whether the text ends instead. */
  private boolean codeUnknownRange(byte[] text) {
    int limit = Integer.MAX_VALUE;
    if (!coder.isDecoding()) {
      int end = offset;
      while (end < text.length && !parseToken(text, end)) {
        end++;
      }
      limit = end - offset + 1;
      reserveSymbols(limit);
      System.arraycopy(text, offset, symbols, 0, limit - 1);
      symbols[limit - 1] = (byte) (end == text.length ? END : PLACEHOLDER);
      offset = end;
    }
    int length = 0;
    do {
      ContentModel.checkModelledLength(length);
      reserveSymbols(length);
      length = sequence.codeNextBytes(symbols, length, limit);
    } while (!Decimals.isDigit(symbols[length - 1]));
    sequence.finishRun();
    appendOutput(symbols, length - 1);
    return symbols[length - 1] == END;
  }

  private void appendOutput(byte[] bytes, int length) {
    if (coder.isDecoding()) {
      offset = output.writeBytes(bytes, 0, length).getLength();
    }
  }

  /** Makes room for {@code length} symbols and one more step of the sequence model. */
  private void reserveSymbols(int length) {
    if (symbols.length <= length + SequenceModel.MAX_RUN_BYTES) {
      symbols = Arrays.copyOf(symbols, 2 * (length + SequenceModel.MAX_RUN_BYTES));
    }
  }
}
