package io.headwater.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.collection.EntryOutput;
import io.headwater.config.ClientLimits;
import io.headwater.keyspace.WorkMeter;
import io.headwater.runtime.RequestBudget;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one reply in RESP2 or RESP3. Long strings are referenced instead of copied, so an array
 * passed to this class must not change afterwards.
 */
public final class ReplyWriter implements EntryOutput {
  public static final int MAX_REPLY_BYTES = ClientLimits.MAX_REPLY_BYTES;

  private static final int INITIAL_BYTES = 24;

  /** {@link #tryWriteSizedStrings} reserves an upper bound, which must not waste much memory. */
  private static final int MAX_SIZED_STRING_BYTES = 32 << 10;

  /** The framing of a bulk string below that size exceeds its varint length by at most this. */
  private static final int MAX_ADDED_FRAMING_BYTES = 8;

  private static final int MIN_REFERENCED_BYTES = 256;
  private static final int MIN_LINE_BYTES = 3;
  private static final int MAX_HEADER_BYTES = 24;
  private static final int MAX_PUBLICATION_BYTES = 4 << 20;
  private static final int PUBLICATION_OVERHEAD_BYTES = 32;

  /** Receives the encoded reply in pieces. */
  @FunctionalInterface
  public interface Output {
    void writeBytes(byte[] source, int offset, int length);
  }

  /** Bytes that belong at {@code bufferOffset} of the buffer. */
  private record Reference(int bufferOffset, byte[] source, int offset, int length) {}

  private final boolean resp3;
  private ByteWriter buffer = new ByteWriter(INITIAL_BYTES);
  private @Nullable List<Reference> references;
  private int referencedBytes;
  private int unannouncedBytes;
  private List<byte[]> publications = List.of();
  private int publicationBytes;

  public ReplyWriter(boolean resp3) {
    this.resp3 = resp3;
  }

  public boolean isResp3() {
    return resp3;
  }

  public int getLength() {
    return buffer.getLength() + referencedBytes;
  }

  /** Returns the length plus the unused capacity and the publications. */
  public int getHeapBytes() {
    return buffer.getBuffer().length + referencedBytes + publicationBytes;
  }

  public boolean isError() {
    return buffer.getLength() > 0 && buffer.getBuffer()[0] == '-';
  }

  /** Returns whether the reply is an error whose first word is {@code code}. */
  public boolean hasErrorCode(String code) {
    return isError() && new String(toByteArray(), ISO_8859_1).startsWith(code + " ", 1);
  }

  /** Returns whether the reply is a null string or a null array. */
  public boolean isNull() {
    byte[] bytes = buffer.getBuffer();
    return bytes[0] == '_' || ((bytes[0] == '$' || bytes[0] == '*') && bytes[1] == '-');
  }

  /** Returns the text of a reply for which {@link #isError} holds. */
  public String getErrorMessage() {
    return new String(toByteArray(), 1, getLength() - 3, ISO_8859_1);
  }

  public void clear() {
    if (buffer.getLength() > 0) {
      buffer = new ByteWriter(INITIAL_BYTES);
    }
    references = null;
    referencedBytes = 0;
    publications = List.of();
    publicationBytes = 0;
  }

  /**
   * Attaches an encoded message for subscribers. It is published only if this reply reaches its
   * connection, and so only once the command's changes are durable.
   */
  public void addPublication(byte[] message) {
    long totalBytes = (long) publicationBytes + message.length + PUBLICATION_OVERHEAD_BYTES;
    if (totalBytes > MAX_PUBLICATION_BYTES) {
      throw CommandException.createSizeError("message total", totalBytes, MAX_PUBLICATION_BYTES);
    }
    if (publications.isEmpty()) {
      publications = new ArrayList<>();
    }
    publications.add(message);
    publicationBytes = (int) totalBytes;
  }

  public List<byte[]> getPublications() {
    return publications;
  }

  public int getPublicationBytes() {
    return publicationBytes;
  }

  public void copyTo(Output output) {
    int offset = 0;
    if (references != null) {
      for (Reference reference : references) {
        output.writeBytes(buffer.getBuffer(), offset, reference.bufferOffset - offset);
        output.writeBytes(reference.source, reference.offset, reference.length);
        offset = reference.bufferOffset;
      }
    }
    output.writeBytes(buffer.getBuffer(), offset, buffer.getLength() - offset);
  }

  /** Appends all of {@code reply} as an element of an aggregate. */
  public void writeReply(ReplyWriter reply) {
    requireCapacity(reply.getLength());
    reply.copyTo(this::copyBytes);
    reply.publications.forEach(this::addPublication);
  }

  /** Returns a copy of the encoded reply. */
  public byte[] toByteArray() {
    return copyWithPrefix(new byte[0]);
  }

  /** Returns the list of publications followed by the reply, for another node. */
  public byte[] encodeReply() {
    return copyWithPrefix(
        new ByteWriter(1)
            .writeList(publications, (message, writer) -> writer.writeSizedBytes(message))
            .toByteArray());
  }

  private byte[] copyWithPrefix(byte[] prefix) {
    RequestBudget.getCurrent().reserveBytes(getLength());
    var copy = new ByteWriter(prefix.length + getLength()).writeBytes(prefix);
    copyTo(copy::writeBytes);
    return copy.getBuffer();
  }

  /** Appends a result of {@link #encodeReply}. */
  public void writeEncodedReply(byte[] encoded) {
    var reader = new ByteReader(encoded);
    reader.readList(ByteReader::readSizedBytes).forEach(this::addPublication);
    copyBytes(encoded, reader.getOffset(), reader.getRemaining());
  }

  @Override
  public boolean tryWriteSizedStrings(byte[] source, int offset, int end, int count) {
    long maxBytes = end - offset + (long) MAX_ADDED_FRAMING_BYTES * count;
    if (maxBytes > Math.min(MAX_SIZED_STRING_BYTES, MAX_REPLY_BYTES - getLength())) {
      return false;
    }
    prepareWrite((int) maxBytes);
    buffer.reserveCapacity((int) maxBytes);
    byte[] output = buffer.getBuffer();
    int outputOffset = buffer.getLength();
    for (var reader = new ByteReader(source, offset, end - offset); reader.getRemaining() > 0; ) {
      int length = reader.readVarintAsInt();
      outputOffset = encodeBulk(source, reader.skipBytes(length), length, output, outputOffset);
    }
    buffer.advanceLength(outputOffset - buffer.getLength());
    return true;
  }

  public void writeOk() {
    writeStatus("OK");
  }

  public void writeStatus(String status) {
    writeLine('+', status);
  }

  /** Replaces everything written so far with the error {@code message}. */
  public void setError(@Nullable String message) {
    clear();
    writeError(String.valueOf(message));
  }

  /** Writes an error, which may be an element of an aggregate. */
  public void writeError(String message) {
    writeLine('-', replaceLineBreaks(message));
  }

  public static String replaceLineBreaks(String text) {
    return text.replace('\r', ' ').replace('\n', ' ');
  }

  public void writeInteger(long value) {
    writeHeader(':', value);
  }

  /** Writes 1 or 0. */
  public void writeFlag(boolean value) {
    writeInteger(value ? 1 : 0);
  }

  public void writeBoolean(boolean value) {
    if (resp3) {
      writeLine('#', value ? "t" : "f");
    } else {
      writeFlag(value);
    }
  }

  @Override
  public void writeDouble(double value) {
    if (resp3) {
      writeLine(',', Numbers.formatDouble(value));
    } else {
      writeBulk(Numbers.formatDouble(value));
    }
  }

  public void writeNull() {
    writeLine(resp3 ? '_' : '$', resp3 ? "" : "-1");
  }

  public void writeNullArray() {
    writeLine(resp3 ? '_' : '*', resp3 ? "" : "-1");
  }

  public void writeBulk(String text) {
    writeBulk(text.getBytes(ISO_8859_1));
  }

  /** Writes {@code bytes} as a bulk string, or a null. */
  public void writeBulk(byte @Nullable [] bytes) {
    if (bytes == null) {
      writeNull();
    } else {
      writeBulk(bytes, 0, bytes.length);
    }
  }

  @Override
  public void writeBulk(byte[] source, int offset, int length) {
    if (length < MIN_REFERENCED_BYTES && getLength() < MAX_REPLY_BYTES / 2) {
      int maxBytes = length + MAX_ADDED_FRAMING_BYTES;
      prepareWrite(maxBytes);
      buffer.reserveCapacity(maxBytes);
      int start = buffer.getLength();
      buffer.advanceLength(encodeBulk(source, offset, length, buffer.getBuffer(), start) - start);
      return;
    }
    requireCapacity(length);
    writeHeader('$', length);
    // A reference to a small part of an array would retain more memory than getLength() reports.
    if (length >= MIN_REFERENCED_BYTES && length >= source.length - MIN_REFERENCED_BYTES) {
      if (references == null) {
        references = new ArrayList<>(1);
      }
      references.add(new Reference(buffer.getLength(), source, offset, length));
      referencedBytes += length;
      // The loader of a larger array has announced it.
      unannouncedBytes += length < RequestBudget.MIN_COUNTED_BYTES ? length : 0;
      if (unannouncedBytes >= RequestBudget.MIN_COUNTED_BYTES) {
        RequestBudget.getCurrent().reserveBytes(unannouncedBytes);
        unannouncedBytes = 0;
      }
    } else {
      copyBytes(source, offset, length);
    }
    writeLineEnd();
  }

  /** Writes multi-line text, which is a verbatim string in RESP3. */
  public void writeText(String text) {
    byte[] bytes = (resp3 ? "txt:" + text : text).getBytes(UTF_8);
    writeHeader(resp3 ? '=' : '$', bytes.length);
    buffer.writeBytes(bytes);
    writeLineEnd();
  }

  /** Writes the reply of {@code TIME}. */
  public void writeTime(Instant time) {
    writeArrayHeader(2);
    writeBulk(Long.toString(time.getEpochSecond()));
    writeBulk(Integer.toString(time.getNano() / 1000));
  }

  public void writeArrayHeader(long elementCount) {
    writeHeader('*', elementCount);
  }

  /** Starts a message that answers no request, or confirms a subscription. */
  public void writePushHeader(int elementCount) {
    writeHeader(resp3 ? '>' : '*', elementCount);
  }

  public void writeSetHeader(int elementCount) {
    writeHeader(resp3 ? '~' : '*', elementCount);
  }

  public void writeMapHeader(int entryCount) {
    writeHeader(resp3 ? '%' : '*', resp3 ? entryCount : 2L * entryCount);
  }

  /** Writes a map entry with a string value. */
  public void writeEntry(String name, String value) {
    writeBulk(name);
    writeBulk(value);
  }

  /** Writes a map entry with an integer value. */
  public void writeEntry(String name, long value) {
    writeBulk(name);
    writeInteger(value);
  }

  /** Fails unless {@code length} more bytes fit the limit on a reply. */
  public void requireCapacity(int length) {
    if (length > MAX_REPLY_BYTES - getLength()) {
      throw CommandException.createSizeError("reply", (long) getLength() + length, MAX_REPLY_BYTES);
    }
  }

  /** Puts a bulk string at {@code outputOffset}, and returns the offset after it. */
  private static int encodeBulk(
      byte[] source, int offset, int length, byte[] output, int outputOffset) {
    int lastDigit = outputOffset + 1;
    for (int rest = length; rest >= 10; rest /= 10) {
      lastDigit++;
    }
    output[outputOffset] = '$';
    for (int index = lastDigit, rest = length; index > outputOffset; index--, rest /= 10) {
      output[index] = (byte) ('0' + rest % 10);
    }
    output[lastDigit + 1] = '\r';
    output[lastDigit + 2] = '\n';
    int end = lastDigit + 3 + length;
    System.arraycopy(source, offset, output, lastDigit + 3, length);
    output[end] = '\r';
    output[end + 1] = '\n';
    return end + 2;
  }

  private void copyBytes(byte[] source, int offset, int length) {
    prepareWrite(length);
    buffer.writeBytes(source, offset, length);
  }

  /** Accounts for up to {@code length} more bytes in the buffer. */
  private void prepareWrite(int length) {
    WorkMeter.chargeWork(length);
    if (buffer.getLength() + length > buffer.getBuffer().length) {
      long capacity = Math.max(2L * buffer.getBuffer().length, (long) buffer.getLength() + length);
      if (capacity >= RequestBudget.MIN_COUNTED_BYTES) {
        RequestBudget.getCurrent().reserveBytes(capacity);
        buffer.reserveCapacity(length);
      }
    }
  }

  private void writeHeader(char type, long value) {
    if (value < 0) {
      writeLine(type, Long.toString(value));
      return;
    }
    requireCapacity(MIN_LINE_BYTES);
    prepareWrite(MAX_HEADER_BYTES);
    buffer.writeByte(type);
    writeDigits(value);
    writeLineEnd();
  }

  private void writeDigits(long value) {
    if (value >= 10) {
      writeDigits(value / 10);
    }
    buffer.writeByte('0' + (int) (value % 10));
  }

  private void writeLine(char type, String text) {
    requireCapacity(MIN_LINE_BYTES + text.length());
    prepareWrite(MIN_LINE_BYTES + text.length());
    buffer.writeByte(type);
    for (int index = 0; index < text.length(); index++) {
      buffer.writeByte(text.charAt(index));
    }
    writeLineEnd();
  }

  private void writeLineEnd() {
    buffer.writeByte('\r').writeByte('\n');
  }

  /** Refuses a reply that would have at least {@code byteCount} bytes, before it is computed. */
  static void requireReplySize(long byteCount) {
    if (byteCount > MAX_REPLY_BYTES) {
      throw CommandException.createSizeError("reply", byteCount, MAX_REPLY_BYTES);
    }
  }
}
