package io.headwater.wal;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;

/**
 * One entry of a group's log.
 *
 * @param configuration whether {@code payload} is a membership, which the log keeps after it has
 *     compacted the entry
 */
public record LogEntry(long term, long index, boolean configuration, byte[] payload) {
  public void writeTo(ByteWriter writer) {
    writeHeaderTo(writer);
    writer.writeBytes(payload);
  }

  /** Writes everything that precedes the payload. */
  void writeHeaderTo(ByteWriter writer) {
    writer.writeVarint(term).writeVarint(index).writeBoolean(configuration);
    writer.writeVarint(payload.length);
  }

  public static LogEntry readFrom(ByteReader reader) {
    return new LogEntry(
        reader.readVarint(), reader.readVarint(), reader.readBoolean(), reader.readSizedBytes());
  }
}
