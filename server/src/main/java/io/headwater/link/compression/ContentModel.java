package io.headwater.link.compression;

import io.headwater.binary.MalformedDataException;
import java.util.Arrays;

/** Codes a byte array as text, as binary data, or by passing it to the {@link BulkStream}. */
final class ContentModel {
  /** Longer arrays go to the bulk stream, which bounds the time for one array. */
  static final int MAX_MODELLED_BYTES = 128 << 10;

  private static final int MIN_BULK_BYTES = 32;
  private static final int MAX_SAMPLE_BYTES = 256;

  // How an array is coded.
  private static final int TEXT = 0;
  private static final int BINARY = 1;
  private static final int BULK = 2;

  private final RangeCoder coder;
  private final DirectModel direct;
  private final SequenceModel sequence;
  private final TextModel text;
  private final BulkStream bulk;
  private final ModelTrial trial;
  private final byte[] histogram = new byte[256];

  ContentModel(
      RangeCoder coder,
      DirectModel direct,
      SequenceModel sequence,
      TextModel text,
      BulkStream bulk) {
    this.coder = coder;
    this.direct = direct;
    this.sequence = sequence;
    this.text = text;
    this.bulk = bulk;
    trial = new ModelTrial(bulk);
  }

  /** Like {@link #codeBytes}, but uses the models only while they beat zstd on records. */
  byte[] codeRecord(int context, boolean mayModel, byte[] record) {
    if (coder.isDecoding() || record.length < MIN_BULK_BYTES) {
      return codeBytes(context, mayModel, record);
    }
    int bulkLength = bulk.getLength();
    int outputLength = coder.getOutputLength();
    codeBytes(context, mayModel && trial.allowsModels(), record);
    if (bulk.getLength() > bulkLength) {
      trial.addBulkRecord(record);
    } else {
      trial.addModelledRecord(record, coder.getOutputLength() - outputLength);
    }
    return record;
  }

  void finishFrame() {
    trial.finishFrame();
  }

  /**
   * Codes {@code bytes}, which probably resemble earlier arrays with the same {@code context}.
   *
   * @param mayModel false to save CPU time at the cost of bytes; only the encoder uses it
   */
  byte[] codeBytes(int context, boolean mayModel, byte[] bytes) {
    int method = direct.codeSymbol(context, selectMethod(mayModel, bytes));
    if (method == TEXT) {
      return text.codeText(context, bytes);
    }
    if (method != BINARY) {
      int length = direct.codeLength(context + 1, FrameEncoder.MAX_FRAME_BYTES, bytes.length);
      return bulk.codeBytes(length, bytes);
    }
    int length = direct.codeLength(context + 2, MAX_MODELLED_BYTES, bytes.length);
    byte[] result = coder.isDecoding() ? new byte[length] : bytes;
    sequence.startSequence(length < MIN_BULK_BYTES ? context + length : context, false);
    int offset = 0;
    while (offset < length) {
      offset = sequence.codeNextBytes(result, offset, length);
    }
    return result;
  }

  /** Stops a decoder that a corrupt frame has led past {@link #MAX_MODELLED_BYTES}. */
  static void checkModelledLength(int length) {
    if (length > MAX_MODELLED_BYTES) {
      throw new MalformedDataException(
          "frame has a modelled array of more than " + MAX_MODELLED_BYTES + " bytes");
    }
  }

  private int selectMethod(boolean mayModel, byte[] bytes) {
    if (bytes.length > MAX_MODELLED_BYTES || (!mayModel && bytes.length >= MIN_BULK_BYTES)) {
      return BULK;
    }
    int stride = Math.ceilDiv(bytes.length, MAX_SAMPLE_BYTES) | 1;
    int sampleCount = 0;
    int controlCount = 0;
    int highCount = 0;
    for (int offset = 0; offset < bytes.length; offset += stride) {
      int value = bytes[offset];
      sampleCount++;
      highCount += value >>> 31;
      controlCount += value >= 0 && value < ' ' && value != '\n' && value != '\t' ? 1 : 0;
    }
    boolean isLong = bytes.length >= MIN_BULK_BYTES;
    if (isLong && 4 * highCount > sampleCount && isIncompressible(bytes, stride, sampleCount)) {
      return BULK;
    }
    boolean isText = 12 * controlCount <= sampleCount && (isLong || highCount == 0);
    return isText ? TEXT : BINARY;
  }

  /** Returns whether a sample has hardly more pairs of equal bytes than random data has. */
  private boolean isIncompressible(byte[] bytes, int stride, int sampleCount) {
    Arrays.fill(histogram, (byte) 0);
    int pairCount = 0;
    for (int offset = 0; offset < bytes.length; offset += stride) {
      pairCount += histogram[bytes[offset] & 0xFF]++ & 0xFF;
    }
    int expectedPairCount = sampleCount * sampleCount / (2 * histogram.length);
    return pairCount <= expectedPairCount + sampleCount / 6;
  }
}
