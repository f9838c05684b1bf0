package io.headwater.link.compression;

import io.headwater.delta.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Codes the numbers and identifiers of text. Each field, which is a hash of the text before the
 * token, learns its own distribution.
 *
 * <p>A number is coded as it is or as the difference from the field's previous number, whichever
 * has been shorter. An identifier repeats the previous identifier of any field, refers to a cache,
 * or lists the bits that have varied in its field.
 */
final class TokenModel {
  private static final int MIN_FIELD_USES = 4;
  private static final int MAX_FIELD_USES = 64;
  private static final int MODELLED_NUMBER_BITS = 4;

  /** The varying bits of a field are recomputed after this many identifiers. */
  private static final int MASK_PERIOD = 256;

  /** A field whose cache entries have not been used adds only one in this many identifiers. */
  private static final int CACHE_SAMPLING_PERIOD = 16;

  /** After a hit, the field that added the entry adds this many identifiers in a row. */
  private static final int CACHE_HIT_CREDIT = 4096;

  // How an identifier is coded.
  private static final int ALL_BITS = 0;
  private static final int VARYING_BITS = 1;
  private static final int REPEATED = 2;
  private static final int CACHED = 3;

  private static final class Field {
    int context;
    int slot;
    int useCount;
    int form;
    int formCounter;
    long high;
    long low;

    /** A moving sum of the bits that differences would have saved. */
    int differenceGain;

    long varyingHigh;
    long varyingLow;
    long nextVaryingHigh;
    long nextVaryingLow;
    int identifierCount;
    int cacheCredit;
  }

  private final RangeCoder coder;
  private final DirectModel direct;
  private final @Nullable Field[] fields;
  private final int cacheBits;

  /** Pairs of high and low halves, indexed by their hash. */
  private final long[] cache;

  /** Whether a cache entry was used since another identifier last tried to replace it. */
  private final boolean[] referenced;

  /** The slot of the field that added each cache entry. */
  private final char[] cacheOwners;

  private long previousHigh;
  private long previousLow;

  TokenModel(RangeCoder coder, DirectModel direct, int fieldCount, int cacheEntries) {
    this.coder = coder;
    this.direct = direct;
    fields = new Field[fieldCount];
    cacheBits = Integer.numberOfTrailingZeros(cacheEntries);
    cache = new long[2 * cacheEntries];
    cacheOwners = new char[cacheEntries];
    referenced = new boolean[cacheEntries];
  }

  /** Codes {@code token}, in {@code generalContext} if {@code context} has been rare. */
  void codeToken(int context, int generalContext, Token token) {
    Field field = useField(context);
    if (field.context != context || field.useCount < MIN_FIELD_USES) {
      field = useField(generalContext);
    }
    int isSameForm =
        coder.codeBit(Counters.getProbability(field.formCounter), token.form == field.form ? 1 : 0);
    field.formCounter = Counters.updateCounter(field.formCounter, isSameForm);
    if (isSameForm != 0) {
      token.form = field.form;
    } else {
      token.form = direct.codeByte(Bytes.computeHash(field.context, field.form), token.form);
      field.form = token.form;
    }
    if (token.isIdentifier()) {
      codeIdentifier(field, token);
    } else {
      token.low = codeNumber(field, token.low);
    }
  }

  /** Returns the slot of {@code context}, which a more frequent field may still occupy. */
  private Field useField(int context) {
    int slot = context & (fields.length - 1);
    Field field = fields[slot];
    if (field != null && field.context != context) {
      slot ^= 1;
      Field other = fields[slot];
      if (other == null || other.context == context || other.useCount <= field.useCount) {
        field = other;
      } else {
        slot ^= 1;
      }
    }
    if (field == null || (field.context != context && --field.useCount <= 0)) {
      field = new Field();
      field.context = context;
      field.slot = slot;
      fields[slot] = field;
    }
    if (field.context == context && field.useCount < MAX_FIELD_USES) {
      field.useCount++;
    }
    return field;
  }

  private long codeNumber(Field field, long number) {
    long result;
    if (field.differenceGain > 0) {
      long zigzag = Bytes.encodeZigzag(number - field.low);
      zigzag = direct.codeInteger(field.context + 2, MODELLED_NUMBER_BITS, zigzag);
      result = field.low + Bytes.decodeZigzag(zigzag);
    } else {
      int context = field.context + (field.low == 0 ? 3 : 4);
      result = direct.codeInteger(context, MODELLED_NUMBER_BITS, number);
    }
    int differenceBits = Bytes.countBits(Bytes.encodeZigzag(result - field.low));
    int gain = Bytes.countBits(result) - differenceBits - 1;
    field.differenceGain += 16 * gain - (field.differenceGain >> 4);
    field.low = result;
    return result;
  }

  private void codeIdentifier(Field field, Token token) {
    int bitCount = token.countIdentifierBits();
    long highMask = bitCount <= Long.SIZE ? 0 : -1L >>> -bitCount;
    long lowMask = bitCount >= Long.SIZE ? -1L : -1L >>> -bitCount;
    int method = direct.codeSymbol(field.context + 5, selectMethod(field, token));
    switch (method) {
      case REPEATED -> {
        token.high = previousHigh;
        token.low = previousLow;
      }
      case CACHED -> {
        int slot = (int) coder.codeUniformBits(cacheBits, getCacheSlot(token));
        token.high = cache[2 * slot];
        token.low = cache[2 * slot + 1];
        referenced[slot] = true;
        Field owner = fields[cacheOwners[slot]];
        if (owner != null) {
          owner.cacheCredit = CACHE_HIT_CREDIT;
        }
      }
      default -> {
        boolean isMasked = method == VARYING_BITS;
        token.high = codeBits(highMask, isMasked ? field.varyingHigh : -1, field.high, token.high);
        token.low = codeBits(lowMask, isMasked ? field.varyingLow : -1, field.low, token.low);
        offerToCache(field, token);
      }
    }
    updateVaryingBits(field, token);
    previousHigh = token.high;
    previousLow = token.low;
  }

  private int selectMethod(Field field, Token token) {
    if (coder.isDecoding()) {
      return ALL_BITS;
    }
    if (token.high == previousHigh && token.low == previousLow) {
      return REPEATED;
    }
    int slot = getCacheSlot(token);
    if (cache[2 * slot] == token.high && cache[2 * slot + 1] == token.low) {
      return CACHED;
    }
    long otherBits =
        ((token.high ^ field.high) & ~field.varyingHigh)
            | ((token.low ^ field.low) & ~field.varyingLow);
    return otherBits == 0 ? VARYING_BITS : ALL_BITS;
  }

  /** Codes the {@code varying} bits of {@code value}; its other bits equal {@code previous}. */
  private long codeBits(long mask, long varying, long previous, long value) {
    long coded = mask & varying;
    long bits = coder.codeUniformBits(Long.bitCount(coded), Long.compress(value, coded));
    return Long.expand(bits, coded) | (previous & mask & ~varying);
  }

  private void offerToCache(Field field, Token token) {
    if (field.cacheCredit > 0) {
      field.cacheCredit--;
    } else if (field.identifierCount % CACHE_SAMPLING_PERIOD != 0) {
      return;
    }
    int slot = getCacheSlot(token);
    if (!referenced[slot]) {
      cache[2 * slot] = token.high;
      cache[2 * slot + 1] = token.low;
      cacheOwners[slot] = (char) field.slot;
    }
    referenced[slot] = false;
  }

  private static void updateVaryingBits(Field field, Token token) {
    field.nextVaryingHigh |= token.high ^ field.high;
    field.nextVaryingLow |= token.low ^ field.low;
    field.varyingHigh |= field.nextVaryingHigh;
    field.varyingLow |= field.nextVaryingLow;
    if (field.identifierCount++ % MASK_PERIOD == 0) {
      field.varyingHigh = field.nextVaryingHigh;
      field.varyingLow = field.nextVaryingLow;
      field.nextVaryingHigh = 0;
      field.nextVaryingLow = 0;
    }
    field.high = token.high;
    field.low = token.low;
  }

  private int getCacheSlot(Token token) {
    return Bytes.computeHash(token.high * Bytes.HASH_MULTIPLIER + token.low) >>> -cacheBits;
  }
}
