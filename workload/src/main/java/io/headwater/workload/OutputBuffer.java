package io.headwater.workload;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A reusable buffer for one key or value. Appending allocates nothing. */
final class OutputBuffer {
  /** The largest profile, in the text format, has less than half this size. */
  private static final int CAPACITY_BYTES = 32 * 1024;

  private static final byte[] HEX_DIGITS = encodeAscii("0123456789abcdef");

  private final byte[] bytes = new byte[CAPACITY_BYTES];
  private int length;

  static byte[] encodeAscii(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }

  /** Splits {@code words} at spaces. */
  static byte[][] encodeWords(String words) {
    return Arrays.stream(words.split(" ")).map(OutputBuffer::encodeAscii).toArray(byte[][]::new);
  }

  int getLength() {
    return length;
  }

  void truncateTo(int newLength) {
    length = newLength;
  }

  /** Returns the contents and empties the buffer. */
  byte[] takeBytes() {
    byte[] contents = Arrays.copyOf(bytes, length);
    length = 0;
    return contents;
  }

  void appendByte(int value) {
    bytes[length++] = (byte) value;
  }

  void appendBytes(byte[] source) {
    System.arraycopy(source, 0, bytes, length, source.length);
    length += source.length;
  }

  void appendBuffer(OutputBuffer source) {
    System.arraycopy(source.bytes, 0, bytes, length, source.length);
    length += source.length;
  }

  void appendDecimal(long number) {
    if (number < 0) {
      appendByte('-');
      number = -number;
    }
    int end = length + 1;
    for (long limit = 10; number >= limit; limit *= 10) {
      end++;
    }
    for (int index = end - 1; index >= length; index--) {
      bytes[index] = (byte) ('0' + number % 10);
      number /= 10;
    }
    length = end;
  }

  /** Appends the lowest {@code digitCount} hexadecimal digits of {@code bits}. */
  void appendHex(long bits, int digitCount) {
    int index = length;
    for (int shift = 4 * (digitCount - 1); shift >= 0; shift -= 4) {
      bytes[index++] = HEX_DIGITS[(int) (bits >>> shift) & 15];
    }
    length = index;
  }

  /** Appends the lowest {@code byteCount} bytes of {@code bits}. */
  void appendBigEndian(long bits, int byteCount) {
    for (int shift = 8 * (byteCount - 1); shift >= 0; shift -= 8) {
      appendByte((int) (bits >>> shift));
    }
  }

  void appendVarint(long value) {
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      appendByte((int) value | 0x80);
    }
    appendByte((int) value);
  }

  /** Inserts at {@code start} the number of bytes that follow it, as a varint of 1 or 2 bytes. */
  void insertLengthPrefix(int start) {
    int contentLength = length - start;
    System.arraycopy(bytes, start, bytes, start + (contentLength < 0x80 ? 1 : 2), contentLength);
    length = start;
    appendVarint(contentLength);
    length += contentLength;
  }

  void capitalizeLetter(int index) {
    bytes[index] = (byte) Character.toUpperCase(bytes[index]);
  }
}
