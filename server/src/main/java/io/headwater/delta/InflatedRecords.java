package io.headwater.delta;

import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.Records;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a record whose value a client has compressed and its inflated form. That
 * consists of the headers of the record and of its {@link DeflateContainer}, the content, and one
 * byte with the compression level.
 */
final class InflatedRecords {
  /** Bounds the time that a partition's thread spends on one value to about 2 ms. */
  static final int MAX_INFLATED_BYTES = 64 << 10;

  private static final int EXPECTED_COMPRESSION_RATIO = 4;

  /** Exceeds the expansion of {@link #MAX_INFLATED_BYTES} of incompressible content. */
  private static final int MAX_EXPANSION_BYTES = 64;

  private InflatedRecords() {}

  /**
   * Returns the inflated form of {@code record} with its most probable level, or null if its value
   * is not compressed or too large.
   */
  static byte @Nullable [] inflateRecord(byte[] record) {
    int offset = Records.getPayloadOffset(record);
    DeflateContainer container = DeflateContainer.findContainer(record, offset);
    if (container == null || record.length > MAX_INFLATED_BYTES) {
      return null;
    }
    int length = offset + container.getHeaderBytes();
    byte[] inflated = record;
    try (var inflater = new Inflater(/* nowrap= */ true)) {
      inflater.setInput(record, length, record.length - length);
      do {
        inflated =
            Arrays.copyOf(
                inflated,
                Math.min(EXPECTED_COMPRESSION_RATIO * inflated.length, MAX_INFLATED_BYTES));
        length += inflater.inflate(inflated, length, inflated.length - 1 - length);
      } while (length == inflated.length - 1 && inflated.length < MAX_INFLATED_BYTES);
      inflated[length] = container.listLevels(record, offset).getFirst().byteValue();
      return inflater.finished() ? Arrays.copyOf(inflated, length + 1) : null;
    } catch (DataFormatException _) {
      return null;
    }
  }

  /** Sets the level of {@code inflated} to one that reproduces {@code record}, if there is one. */
  static boolean trySelectLevel(byte[] inflated, byte[] record) {
    int offset = Records.getPayloadOffset(record);
    for (int level : requireContainer(inflated).listLevels(record, offset)) {
      inflated[inflated.length - 1] = (byte) level;
      if (Arrays.equals(deflateRecord(inflated), record)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the record of {@code inflated}, which depends on the platform's zlib.
   *
   * @throws MalformedDataException if {@code inflated} is not an inflated form
   */
  static byte[] deflateRecord(byte[] inflated) {
    DeflateContainer container = requireContainer(inflated);
    int start = Records.getPayloadOffset(inflated) + container.getHeaderBytes();
    int level = inflated[inflated.length - 1];
    if (level < Deflater.BEST_SPEED || level > Deflater.BEST_COMPRESSION) {
      throw new MalformedDataException("inflated record has level=" + level + "; expected 1 to 9");
    }
    ByteBuffer content = ByteBuffer.wrap(inflated, start, inflated.length - 1 - start);
    byte[] trailer = container.computeTrailer(content.duplicate());
    ByteBuffer record =
        ByteBuffer.allocate(inflated.length + MAX_EXPANSION_BYTES).put(inflated, 0, start);
    try (var deflater = new Deflater(level, /* nowrap= */ true)) {
      deflater.setInput(content);
      deflater.finish();
      deflater.deflate(record);
    }
    return new ByteWriter(record.position() + trailer.length)
        .writeBytes(record.array(), 0, record.position())
        .writeBytes(trailer)
        .getBuffer();
  }

  private static DeflateContainer requireContainer(byte[] inflated) {
    DeflateContainer container =
        Records.isWellFormed(inflated)
            ? DeflateContainer.findContainer(inflated, Records.getPayloadOffset(inflated))
            : null;
    if (container == null || inflated.length > MAX_INFLATED_BYTES) {
      throw new MalformedDataException(
          "inflated record of %d bytes needs a zlib or gzip header and at most %d bytes"
              .formatted(inflated.length, MAX_INFLATED_BYTES));
    }
    return container;
  }
}
