package io.headwater.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.headwater.binary.ByteReader;
import io.headwater.binary.MalformedDataException;
import io.headwater.record.Key;
import io.headwater.record.Version;
import java.util.List;
import java.util.OptionalInt;

/** Decodes the frames of one {@link FrameEncoder}, in order. Not thread-safe. */
public final class FrameDecoder implements AutoCloseable {
  /**
   * Returns the packets of {@code frame}.
   *
   * @throws MalformedDataException if {@code frame} is invalid; the connection must then be closed
   */
  public List<Packet> decodeFrame(byte[] frame) {
    ByteReader reader = new ByteReader(frame);
    reader.readFormatVersion("frame", FrameEncoder.FORMAT_VERSION);
    int bodyBytes = reader.readVarintAsInt();
    if (bodyBytes > FrameEncoder.MAX_FRAME_BYTES) {
      throw new MalformedDataException("frame has bodyBytes=" + bodyBytes);
    }
    try {
      byte[] body = Zstd.decompress(reader.readBytes(reader.getRemaining()), bodyBytes);
      return new ByteReader(body).readList(FrameDecoder::readPacket);
    } catch (ZstdException | IllegalArgumentException exception) {
      throw new MalformedDataException("invalid frame: " + exception.getMessage());
    }
  }

  /** Releases the state of the connection. */
  @Override
  public void close() {}

  private static Packet readPacket(ByteReader reader) {
    return new Packet(
        (int) reader.readVarint(),
        reader.readLong(),
        reader.readVarint(),
        reader.readSizedBytes(),
        reader.readList(FrameDecoder::readStatement));
  }

  private static Statement readStatement(ByteReader reader) {
    return new Statement(
        Statement.Kind.valueOf(reader.readString()),
        reader.readNullable(input -> new Key(input.readSizedBytes())),
        Version.readFrom(reader),
        Version.readFrom(reader),
        reader.readNullable(Version::readFrom),
        reader.readBoolean() ? OptionalInt.of(reader.readInt()) : OptionalInt.empty(),
        reader.readSizedBytes());
  }
}
