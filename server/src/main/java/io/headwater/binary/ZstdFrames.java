package io.headwater.binary;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Compresses medium-sized values, each into a Zstandard frame of its own. Thread-safe. */
public final class ZstdFrames {
  /** Smaller values compress much better together with their neighbors. */
  public static final int MIN_VALUE_BYTES = 768;

  /** Bounds the buffers of an instance. */
  public static final int MAX_VALUE_BYTES = 64 << 10;

  private static final int LEVEL = 1;

  /** Reading threads come and go, so they share instances, the most recently used first. */
  private static final Deque<ZstdFrames> IDLE_INSTANCES = new ConcurrentLinkedDeque<>();

  private final ZstdCompressCtx compression = new ZstdCompressCtx().setLevel(LEVEL);
  private final ZstdDecompressCtx decompression = new ZstdDecompressCtx();

  // With heap arrays, each call would be a JNI critical region, for which the collector waits.
  private final ByteBuffer valueBuffer = ByteBuffer.allocateDirect(MAX_VALUE_BYTES);
  private final ByteBuffer frameBuffer =
      ByteBuffer.allocateDirect((int) Zstd.compressBound(MAX_VALUE_BYTES));

  private ZstdFrames() {}

  public static boolean isCompressibleSize(int valueBytes) {
    return valueBytes >= MIN_VALUE_BYTES && valueBytes <= MAX_VALUE_BYTES;
  }

  /** Returns null if {@code value} has no {@link #isCompressibleSize} or shrinks by no eighth. */
  public static byte @Nullable [] tryCompressValue(byte[] value) {
    if (!isCompressibleSize(value.length)) {
      return null;
    }
    byte[] frame = applyInstance(ZstdFrames::encodeFrame, value);
    return frame.length < value.length - value.length / 8 ? frame : null;
  }

  /** Reverses {@link #tryCompressValue}, or throws {@link MalformedDataException}. */
  public static byte[] decompressFrame(byte[] frame) {
    return applyInstance(ZstdFrames::decodeFrame, frame);
  }

  private static byte[] applyInstance(
      BiFunction<ZstdFrames, byte[], byte[]> function, byte[] input) {
    ZstdFrames idleInstance = IDLE_INSTANCES.pollFirst();
    ZstdFrames instance = idleInstance != null ? idleInstance : new ZstdFrames();
    try {
      return function.apply(instance, input);
    } finally {
      IDLE_INSTANCES.addFirst(instance);
    }
  }

  private byte[] encodeFrame(byte[] value) {
    valueBuffer.put(0, value);
    return copyPrefix(
        frameBuffer,
        compression.compressDirectByteBuffer(
            frameBuffer, 0, frameBuffer.capacity(), valueBuffer, 0, value.length));
  }

  private byte[] decodeFrame(byte[] frame) {
    try {
      frameBuffer.put(0, frame);
      return copyPrefix(
          valueBuffer,
          decompression.decompressDirectByteBuffer(
              valueBuffer, 0, MAX_VALUE_BYTES, frameBuffer, 0, frame.length));
    } catch (ZstdException | IndexOutOfBoundsException exception) {
      throw new MalformedDataException(String.valueOf(exception.getMessage()));
    }
  }

  private static byte[] copyPrefix(ByteBuffer buffer, int length) {
    byte[] bytes = new byte[length];
    buffer.get(0, bytes);
    return bytes;
  }
}
