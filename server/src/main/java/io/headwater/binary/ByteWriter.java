package io.headwater.binary;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growable output buffer. Fixed-width integers are big-endian; varints are LEB128. */
public final class ByteWriter {
  private static final int MAX_DOUBLED_BYTES = 1 << 20;

  static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** A second copy of a smaller array costs less than its {@link Reference}. */
  private static final int MIN_REFERENCED_BYTES = 256;

  /** An array that follows the first {@code offset} bytes of the buffer. */
  private record Reference(int offset, byte[] bytes) {}

  /** Null unless {@link #createGathering} has created this writer. */
  private @Nullable List<Reference> references;

  private int referencedBytes;
  private byte[] buffer;
  private int length;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  /**
   * Returns a writer that copies a large array only once, in {@link #toByteArray}. The caller must
   * not modify written arrays until then, or call {@link #getBuffer}.
   *
   * @param initialCapacity counts each array as {@link #countBufferedBytes}
   */
  public static ByteWriter createGathering(int initialCapacity) {
    var writer = new ByteWriter(initialCapacity);
    writer.references = List.of();
    return writer;
  }

  /** Returns the capacity that {@code source} takes in a writer of {@link #createGathering}. */
  public static int countBufferedBytes(byte[] source) {
    return source.length < MIN_REFERENCED_BYTES ? source.length : 0;
  }

  /** Returns the number of bytes that {@link #writeSizedBytes} writes for {@code source}. */
  public static int getSizedLength(byte[] source) {
    int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(source.length | 1);
    return Math.ceilDiv(bitCount, 7) + source.length;
  }

  public ByteWriter writeByte(int value) {
    reserveCapacity(1);
    buffer[length++] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  /**
   * Writes the ordinal of {@code value} as one byte, so the order of its enum is part of the
   * format.
   */
  @SuppressWarnings("EnumOrdinal")
  public ByteWriter writeEnum(Enum<?> value) {
    return writeByte(value.ordinal());
  }

  public ByteWriter writeInt(int value) {
    reserveCapacity(Integer.BYTES);
    INT_VIEW.set(buffer, length, value);
    length += Integer.BYTES;
    return this;
  }

  public ByteWriter writeLong(long value) {
    reserveCapacity(Long.BYTES);
    LONG_VIEW.set(buffer, length, value);
    length += Long.BYTES;
    return this;
  }

  /** Writes {@code value} as unsigned, in 1 to 10 bytes. */
  public ByteWriter writeVarint(long value) {
    return (value & ~0x7FL) == 0 ? writeByte((int) value) : writeLongVarint(value);
  }

  private ByteWriter writeLongVarint(long value) {
    reserveCapacity((Long.SIZE + 6 - Long.numberOfLeadingZeros(value)) / 7);
    byte[] bytes = buffer;
    int offset = length;
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      bytes[offset++] = (byte) (value | 0x80);
    }
    bytes[offset] = (byte) value;
    length = offset + 1;
    return this;
  }

  /** Writes {@code value} in zigzag encoding, so that small negative numbers are short. */
  public ByteWriter writeSignedVarint(long value) {
    return writeVarint((value << 1) ^ (value >> 63));
  }

  public ByteWriter writeBytes(byte[] source) {
    if (source.length < MIN_REFERENCED_BYTES || references == null) {
      return writeBytes(source, 0, source.length);
    }
    references = references.isEmpty() ? new ArrayList<>() : references;
    references.add(new Reference(length, source));
    referencedBytes = Math.addExact(referencedBytes, source.length);
    return this;
  }

  public ByteWriter writeBytes(byte[] source, int offset, int count) {
    reserveCapacity(count);
    System.arraycopy(source, offset, buffer, length, count);
    length += count;
    return this;
  }

  /** Writes the length of {@code source} as a varint, then its bytes. */
  public ByteWriter writeSizedBytes(byte[] source) {
    return writeVarint(source.length).writeBytes(source);
  }

  public ByteWriter writeString(String text) {
    return writeSizedBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes the size of {@code elements}, then each element with {@code encoder}. */
  public <T> ByteWriter writeList(Collection<T> elements, BiConsumer<T, ByteWriter> encoder) {
    writeVarint(elements.size());
    for (T element : elements) {
      encoder.accept(element, this);
    }
    return this;
  }

  /** Writes whether {@code value} is present and, if so, the value with {@code encoder}. */
  public <T> ByteWriter writeNullable(@Nullable T value, BiConsumer<T, ByteWriter> encoder) {
    writeBoolean(value != null);
    if (value != null) {
      encoder.accept(value, this);
    }
    return this;
  }

  /** Writes whether {@code source} is present and, if so, its length and bytes. */
  public ByteWriter writeNullableBytes(byte @Nullable [] source) {
    return source == null ? writeBoolean(false) : writeBoolean(true).writeSizedBytes(source);
  }

  public ByteWriter writeBitSet(BitSet bits) {
    return writeSizedBytes(bits.toByteArray());
  }

  public int getLength() {
    return length + referencedBytes;
  }

  /** Returns the backing array, which is valid up to {@link #getLength} until the next write. */
  public byte[] getBuffer() {
    if (referencedBytes > 0) {
      throw new IllegalStateException("the buffer lacks referencedBytes=" + referencedBytes);
    }
    return buffer;
  }

  public void clear() {
    length = 0;
    referencedBytes = 0;
    references = references == null ? null : List.of();
  }

  public byte[] toByteArray() {
    if (references == null || referencedBytes == 0) {
      return Arrays.copyOf(buffer, length);
    }
    ByteBuffer result = ByteBuffer.allocate(getLength());
    int offset = 0;
    for (Reference reference : references) {
      result.put(buffer, offset, reference.offset - offset).put(reference.bytes);
      offset = reference.offset;
    }
    return result.put(buffer, offset, length - offset).array();
  }

  /** Appends the {@code count} bytes that the caller has put into {@link #getBuffer}. */
  public void advanceLength(int count) {
    length += Objects.checkIndex(count, buffer.length - length + 1);
  }

  /** Makes room for {@code count} more bytes. */
  public void reserveCapacity(int count) {
    if (count > buffer.length - length) {
      growBuffer(count);
    }
  }

  private void growBuffer(int count) {
    int required = Math.addExact(length, count);
    // A few bytes after a large record must not double the buffer.
    int capacity = required > MAX_DOUBLED_BYTES ? required + required / 4 : 2 * buffer.length;
    buffer = Arrays.copyOf(buffer, Math.max(required, capacity));
  }
}
