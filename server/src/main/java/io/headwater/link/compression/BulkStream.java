package io.headwater.link.compression;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a frame that bypass the models. They are concatenated and compressed with zstd, with
 * no history across frames. The native contexts are created on first use.
 */
final class BulkStream implements AutoCloseable {
  private static final byte[] EMPTY = {};

  private ByteWriter output = new ByteWriter(0);
  private @Nullable ByteReader input;
  private @Nullable ZstdCompressCtx compressor;
  private @Nullable ZstdDecompressCtx decompressor;

  /** Codes {@code bytes}, whose {@code length} both ends know. */
  byte[] codeBytes(int length, byte[] bytes) {
    if (input != null) {
      return input.readBytes(length);
    }
    output.writeBytes(bytes);
    return bytes;
  }

  /** Returns the number of bytes that the encoder has collected for the current frame. */
  int getLength() {
    return output.getLength();
  }

  /** Writes the bytes coded since the last call to {@code frame}. */
  void writeTo(ByteWriter frame, int level) {
    frame.writeVarint(output.getLength());
    if (output.getLength() > 0) {
      frame.writeSizedBytes(compressBytes(output.toByteArray(), level));
      output = new ByteWriter(0);
    }
  }

  byte[] compressBytes(byte[] bytes, int level) {
    if (compressor == null) {
      compressor = new ZstdCompressCtx();
    }
    return compressor.setLevel(level).compress(bytes);
  }

  /** Reads what {@link #writeTo} wrote, for the following calls of {@link #codeBytes}. */
  void readFrom(ByteReader frame) {
    int length = frame.readVarintAsInt();
    if (length > FrameEncoder.MAX_FRAME_BYTES) {
      throw new MalformedDataException(
          "frame has %d bulk bytes; the limit is %d"
              .formatted(length, FrameEncoder.MAX_FRAME_BYTES));
    }
    input = new ByteReader(length == 0 ? EMPTY : decompressBytes(frame.readSizedBytes(), length));
  }

  /** Releases the decompressed bytes of the current frame. */
  void finishDecoding() {
    input = new ByteReader(EMPTY);
  }

  private byte[] decompressBytes(byte[] compressed, int length) {
    if (decompressor == null) {
      decompressor = new ZstdDecompressCtx();
    }
    try {
      return decompressor.decompress(compressed, length);
    } catch (ZstdException exception) {
      throw new MalformedDataException("frame has invalid zstd data: " + exception.getMessage());
    }
  }

  @Override
  public void close() {
    if (compressor != null) {
      compressor.close();
      compressor = null;
    }
    if (decompressor != null) {
      decompressor.close();
      decompressor = null;
    }
  }
}
