package io.headwater.backup;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;

/**
 * Advances a copy. A copy makes progress only during a step, so the command sets its rate, and it
 * stops when the command does.
 *
 * @param maxBytes a node that uses the backup directory itself ends the step after this many bytes
 * @param input otherwise, in a backup, the resume token in the first step and empty later; in a
 *     restore, the next chunk, or empty after the last
 */
public record CopyStep(int nodeId, long sessionId, long maxBytes, byte[] input) {
  /**
   * What a step did. The session ends with a finished or failed step.
   *
   * @param chunk in a backup whose files the command writes, the next chunk; otherwise empty
   */
  public record Result(long byteCount, boolean finished, byte[] chunk) {
    /** Returns the HTTP body: a version byte, then the components in order. */
    public byte[] encodeBody() {
      return beginBody(chunk)
          .writeVarint(byteCount)
          .writeBoolean(finished)
          .writeSizedBytes(chunk)
          .toByteArray();
    }

    public static Result decodeBody(byte[] body) {
      ByteReader reader = openBody(body);
      return new Result(reader.readVarint(), reader.readBoolean(), reader.readSizedBytes());
    }
  }

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_HEADER_BYTES = 32;

  /** Returns the HTTP body: a version byte, then the components in order. */
  public byte[] encodeBody() {
    return beginBody(input)
        .writeVarint(nodeId)
        .writeLong(sessionId)
        .writeVarint(maxBytes)
        .writeSizedBytes(input)
        .toByteArray();
  }

  /** Decodes {@code body}, or throws {@link io.headwater.binary.MalformedDataException}. */
  public static CopyStep decodeBody(byte[] body) {
    ByteReader reader = openBody(body);
    return new CopyStep(
        reader.readVarintAsInt(), reader.readLong(), reader.readVarint(), reader.readSizedBytes());
  }

  private static ByteWriter beginBody(byte[] content) {
    return new ByteWriter(content.length + MAX_HEADER_BYTES).writeByte(FORMAT_VERSION);
  }

  private static ByteReader openBody(byte[] body) {
    var reader = new ByteReader(body);
    reader.readFormatVersion("copy step", FORMAT_VERSION);
    return reader;
  }
}
