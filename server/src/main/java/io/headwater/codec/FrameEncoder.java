package io.headwater.codec;

import com.github.luben.zstd.Zstd;
import io.headwater.binary.ByteWriter;
import io.headwater.record.Version;
import java.util.List;

/** Compresses the packets of one connection into frames. Not thread-safe. */
public final class FrameEncoder implements AutoCloseable {
  /** The limit on the sum of {@link Packet#estimateBytes} over the packets of a frame. */
  public static final int MAX_FRAME_BYTES = 128 << 20;

  static final int FORMAT_VERSION = 1;

  /** Returns a frame, which must reach the connection's {@link FrameDecoder} in order. */
  public byte[] encodeFrame(List<Packet> packets, Effort effort) {
    ByteWriter body = new ByteWriter().writeList(packets, FrameEncoder::writePacket);
    ByteWriter frame = new ByteWriter().writeByte(FORMAT_VERSION).writeVarint(body.getLength());
    int level = effort == Effort.FAST ? 1 : 6;
    return frame.writeBytes(Zstd.compress(body.toByteArray(), level)).toByteArray();
  }

  /** Releases the state of the connection. */
  @Override
  public void close() {}

  private static void writePacket(Packet packet, ByteWriter writer) {
    writer.writeVarint(packet.partition()).writeLong(packet.sessionId());
    writer.writeVarint(packet.offset()).writeSizedBytes(packet.control());
    writer.writeList(packet.statements(), FrameEncoder::writeStatement);
  }

  private static void writeStatement(Statement statement, ByteWriter writer) {
    writer.writeString(statement.kind().name());
    writer.writeNullable(statement.key(), (key, output) -> output.writeSizedBytes(key.getBytes()));
    statement.version().writeTo(writer);
    statement.origin().writeTo(writer);
    writer.writeNullable(statement.baseVersion(), Version::writeTo);
    writer.writeBoolean(statement.checksum().isPresent());
    statement.checksum().ifPresent(writer::writeInt);
    writer.writeSizedBytes(statement.payload());
  }
}
