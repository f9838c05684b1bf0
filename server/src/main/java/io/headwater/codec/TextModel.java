package io.headwater.codec;

import io.headwater.binary.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Codes text as a skeleton and tokens. The skeleton has a placeholder for each number or
 * identifier, so the skeletons of similar records match over long distances. It contains no digits,
 * which leaves them free to mean the placeholder and the end.
 */
final class TextModel {
  static final int PLACEHOLDER = '0';

  private static final int END = '1';

  /** Longer runs of punctuation and tokens share one field. */
  private static final int MAX_FIELD_SYMBOLS = 64;

  private final RangeCoder coder;
  private final SequenceModel sequence;
  private final TokenModel tokens;
  private final Token token = new Token();
  private final ByteWriter output = new ByteWriter();

  /** The encoder's tokens: the form and the two halves of each. */
  private final LongArrayList tokenValues = new LongArrayList();

  private byte[] skeleton = new byte[0];

  TextModel(RangeCoder coder, SequenceModel sequence, TokenModel tokens) {
    this.coder = coder;
    this.sequence = sequence;
    this.tokens = tokens;
  }

  /**
   * Codes {@code text}, which may hold any bytes, up to {@link ContentModel#MAX_MODELLED_BYTES}.
   */
  byte[] codeText(int context, byte[] text) {
    int limit = coder.isDecoding() ? Integer.MAX_VALUE : splitText(text);
    sequence.startSequence(context, true);
    int length = 0;
    do {
      ContentModel.checkModelledLength(length);
      reserveSkeleton(length);
      length = sequence.codeNextBytes(skeleton, length, limit);
    } while (skeleton[length - 1] != END);
    output.clear();
    codeTokens(context, length - 1);
    return coder.isDecoding() ? output.toByteArray() : text;
  }

  /** Fills the skeleton and the token values, and returns the length of the skeleton. */
  private int splitText(byte[] text) {
    reserveSkeleton(text.length);
    tokenValues.clear();
    byte[] symbols = skeleton;
    int length = 0;
    int offset = 0;
    boolean inWord = false;
    while (offset < text.length) {
      byte next = text[offset];
      boolean mayStartToken = inWord ? Decimals.isDigit(next) : Token.isPossibleStart(next);
      int end = mayStartToken ? token.parseToken(text, offset, inWord) : offset;
      if (end > offset) {
        tokenValues.add(token.form);
        tokenValues.add(token.high);
        tokenValues.add(token.low);
        next = PLACEHOLDER;
        offset = end;
      } else {
        offset++;
      }
      symbols[length++] = next;
      inWord = Bytes.isLetter(next);
    }
    symbols[length] = END;
    return length + 1;
  }

  /**
   * Codes the token of each placeholder. Its field is a hash of the last word, of three symbols
   * before that word and of all symbols after it. Its general context omits the word itself.
   */
  private void codeTokens(int context, int length) {
    byte[] symbols = skeleton;
    int wordHash = context;
    int general = 0;
    int punctuation = 0;
    int symbolsAfterWord = 1;
    int valueIndex = 0;
    int writtenEnd = 0;
    for (int offset = 0; offset < length; offset++) {
      int symbol = symbols[offset];
      if (Bytes.isLetter(symbol)) {
        wordHash = symbol;
        while (Bytes.isLetter(symbols[offset + 1])) {
          wordHash = 773 * wordHash + symbols[++offset];
        }
        general = punctuation & 0xFFFFFF;
        symbolsAfterWord = 0;
        continue;
      }
      if (symbol == PLACEHOLDER) {
        int field = Bytes.computeHash(general, symbolsAfterWord == 0 ? 0 : wordHash);
        if (coder.isDecoding()) {
          tokens.codeToken(field, Bytes.computeHash(general, 0), token);
          output.writeBytes(symbols, writtenEnd, offset - writtenEnd);
          writtenEnd = offset + 1;
          token.writeTo(output);
          ContentModel.checkModelledLength(output.getLength());
        } else {
          token.form = (int) tokenValues.getLong(valueIndex++);
          token.high = tokenValues.getLong(valueIndex++);
          token.low = tokenValues.getLong(valueIndex++);
          tokens.codeToken(field, Bytes.computeHash(general, 0), token);
        }
      }
      punctuation = punctuation << Byte.SIZE | (symbol & 0xFF);
      if (symbolsAfterWord < MAX_FIELD_SYMBOLS) {
        symbolsAfterWord++;
        general = 773 * general + symbol;
      }
    }
    if (coder.isDecoding()) {
      output.writeBytes(symbols, writtenEnd, length - writtenEnd);
    }
  }

  /** Makes room for {@code length} symbols and one more step of the sequence model. */
  private void reserveSkeleton(int length) {
    if (skeleton.length <= length + SequenceModel.MAX_RUN_BYTES) {
      skeleton = Arrays.copyOf(skeleton, 2 * (length + SequenceModel.MAX_RUN_BYTES));
    }
  }
}
