package io.headwater.storage.rocks;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.headwater.binary.ByteWriter;
import io.headwater.storage.DamagedDataException;
import io.headwater.storage.Family;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BiFunction;

/**
 * Compresses each medium-sized value of {@link Family#RECORDS} by itself, once. Compactions then
 * only copy it, and a read decompresses none of its neighbors (journal/store-cost.md). Other values
 * are left to RocksDB's compression of blocks. Thread-safe.
 *
 * <p>A stored value that starts with zstd's magic number is one frame. Any other is the value,
 * after {@link #ESCAPE_PREFIX} if that starts with either of the two.
 */
final class ValueCompressor {
  /** Smaller values compress much better together with their neighbors. */
  static final int MIN_VALUE_BYTES = 768;

  /** Bounds the buffers of an instance. */
  static final int MAX_VALUE_BYTES = 64 << 10;

  private static final byte[] MAGIC_NUMBER = {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD};
  private static final byte[] ESCAPE_PREFIX = {0x28, (byte) 0xB5, 0x2F, 0};
  private static final int LEVEL = 1;

  /** Reading threads come and go, so they share instances, the most recently used first. */
  private static final Deque<ValueCompressor> IDLE_INSTANCES = new ConcurrentLinkedDeque<>();

  private final ZstdCompressCtx compression = new ZstdCompressCtx().setLevel(LEVEL);
  private final ZstdDecompressCtx decompression = new ZstdDecompressCtx();

  // With heap arrays, each call would be a JNI critical region, for which the collector waits.
  private final ByteBuffer valueBuffer = ByteBuffer.allocateDirect(MAX_VALUE_BYTES);
  private final ByteBuffer frameBuffer =
      ByteBuffer.allocateDirect((int) Zstd.compressBound(MAX_VALUE_BYTES));

  private ValueCompressor() {}

  /** Returns the stored form of {@code value}, which may be {@code value} itself. */
  static byte[] encodeValue(Family family, byte[] value) {
    if (family != Family.RECORDS) {
      return value;
    }
    if (value.length >= MIN_VALUE_BYTES && value.length <= MAX_VALUE_BYTES) {
      byte[] frame = applyInstance(ValueCompressor::compressValue, value);
      if (frame.length < value.length - value.length / 8) {
        return frame;
      }
    }
    if (!startsWith(value, MAGIC_NUMBER) && !startsWith(value, ESCAPE_PREFIX)) {
      return value;
    }
    return new ByteWriter(ESCAPE_PREFIX.length + value.length)
        .writeBytes(ESCAPE_PREFIX)
        .writeBytes(value)
        .getBuffer();
  }

  /** Reverses {@link #encodeValue}, or throws {@link DamagedDataException}. */
  static byte[] decodeValue(Family family, byte[] storedValue) {
    if (family != Family.RECORDS) {
      return storedValue;
    }
    if (startsWith(storedValue, MAGIC_NUMBER)) {
      return applyInstance(ValueCompressor::decompressFrame, storedValue);
    }
    return startsWith(storedValue, ESCAPE_PREFIX)
        ? Arrays.copyOfRange(storedValue, ESCAPE_PREFIX.length, storedValue.length)
        : storedValue;
  }

  private static boolean startsWith(byte[] bytes, byte[] prefix) {
    return bytes.length >= prefix.length
        && Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length);
  }

  private static byte[] applyInstance(
      BiFunction<ValueCompressor, byte[], byte[]> function, byte[] input) {
    ValueCompressor idleInstance = IDLE_INSTANCES.pollFirst();
    ValueCompressor instance = idleInstance != null ? idleInstance : new ValueCompressor();
    try {
      return function.apply(instance, input);
    } finally {
      IDLE_INSTANCES.addFirst(instance);
    }
  }

  private byte[] compressValue(byte[] value) {
    valueBuffer.put(0, value);
    return copyPrefix(
        frameBuffer,
        compression.compressDirectByteBuffer(
            frameBuffer, 0, frameBuffer.capacity(), valueBuffer, 0, value.length));
  }

  private byte[] decompressFrame(byte[] frame) {
    try {
      frameBuffer.put(0, frame);
      return copyPrefix(
          valueBuffer,
          decompression.decompressDirectByteBuffer(
              valueBuffer, 0, MAX_VALUE_BYTES, frameBuffer, 0, frame.length));
    } catch (ZstdException | IndexOutOfBoundsException exception) {
      throw new DamagedDataException(
          "a compressed record of %d bytes is malformed: %s"
              .formatted(frame.length, exception.getMessage()));
    }
  }

  private static byte[] copyPrefix(ByteBuffer buffer, int length) {
    byte[] bytes = new byte[length];
    buffer.get(0, bytes);
    return bytes;
  }
}
