package io.headwater.link.compression;

import io.headwater.binary.ByteWriter;

/**
 * Compares the models with zstd on samples of the records that an encoder sends. Where the models
 * gain too little, as on base64 or on exact duplicates, records go to the much faster {@link
 * BulkStream} for a period that doubles with each such result.
 */
final class ModelTrial {
  private static final int SAMPLE_BYTES = 64 << 10;
  private static final int MIN_PERIOD_BYTES = 256 << 10;
  private static final int MAX_PERIOD_BYTES = 16 << 20;
  private static final int ZSTD_LEVEL = 3;

  /** The models must produce at most this percentage of zstd's output. */
  private static final int MAX_SIZE_PERCENT = 95;

  private final BulkStream bulk;
  private final ByteWriter frameSample = new ByteWriter(0);
  private long sampledBytes;
  private long modelOutputBytes;
  private long zstdOutputBytes;
  private boolean prefersModels = true;
  private int periodBytes = MIN_PERIOD_BYTES;

  /** The record bytes until the next sample starts. */
  private long remainingBytes;

  ModelTrial(BulkStream bulk) {
    this.bulk = bulk;
  }

  boolean allowsModels() {
    return prefersModels || remainingBytes <= 0;
  }

  void addBulkRecord(byte[] record) {
    remainingBytes -= record.length;
  }

  /** Notes that the models turned {@code record} into {@code outputBytes}. */
  void addModelledRecord(byte[] record, int outputBytes) {
    if (remainingBytes > 0) {
      remainingBytes -= record.length;
      return;
    }
    frameSample.writeBytes(record);
    sampledBytes += record.length;
    modelOutputBytes += outputBytes;
    if (sampledBytes >= SAMPLE_BYTES) {
      finishFrame();
      finishSample();
    }
  }

  /** Compresses this frame's part of the sample, because the bulk stream has no history either. */
  void finishFrame() {
    if (frameSample.getLength() > 0) {
      zstdOutputBytes += bulk.compressBytes(frameSample.toByteArray(), ZSTD_LEVEL).length;
      frameSample.clear();
    }
  }

  private void finishSample() {
    boolean modelsWon = 100 * modelOutputBytes <= MAX_SIZE_PERCENT * zstdOutputBytes;
    periodBytes =
        modelsWon == prefersModels ? Math.min(2 * periodBytes, MAX_PERIOD_BYTES) : MIN_PERIOD_BYTES;
    prefersModels = modelsWon;
    remainingBytes = periodBytes;
    sampledBytes = 0;
    modelOutputBytes = 0;
    zstdOutputBytes = 0;
  }
}
