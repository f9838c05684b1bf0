package io.headwater.replication.protocol;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;

/**
 * Asks a paused sink, outside any session, for a {@link SinkMessage.ProbeReply} or, if it has a
 * higher epoch, a {@link SinkMessage.Announce}. It changes nothing there.
 */
public record Probe(long rootEpoch, long epoch) implements Message {
  static Probe readFrom(ByteReader reader) {
    reader.readFormatVersion("replication probe", FORMAT_VERSION);
    return new Probe(reader.readLong(), reader.readLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeEnum(Type.PROBE).writeByte(FORMAT_VERSION).writeLong(rootEpoch).writeLong(epoch);
  }
}
