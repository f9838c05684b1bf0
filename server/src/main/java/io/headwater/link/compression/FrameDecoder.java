package io.headwater.link.compression;

import io.headwater.binary.ByteReader;
import io.headwater.binary.MalformedDataException;
import io.headwater.link.Packet;
import io.headwater.link.compression.FrameModel.Size;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the frames of one {@link FrameEncoder}, in order. Not thread-safe. */
public final class FrameDecoder implements AutoCloseable {
  private final RangeCoder coder = new RangeCoder();
  private final BulkStream bulk = new BulkStream();
  private @Nullable FrameModel model;

  /**
   * Returns the packets of {@code frame}.
   *
   * @throws MalformedDataException if {@code frame} is corrupt or out of order; the connection must
   *     then be closed
   */
  public List<Packet> decodeFrame(byte[] frame) {
    ByteReader reader = new ByteReader(frame);
    reader.readFormatVersion("frame", FrameEncoder.FORMAT_VERSION);
    Size size = reader.readBoolean() ? Size.LARGE : Size.SMALL;
    if (model == null || (model.getSize() == Size.SMALL && size == Size.LARGE)) {
      model = new FrameModel(size, coder, bulk, new WorkBudget());
    }
    bulk.readFrom(reader);
    int expectedChecksum = reader.readInt();
    coder.startDecoding(reader);
    List<Packet> packets = model.codePackets(List.of());
    bulk.finishDecoding();
    int checksum = PacketChecksum.computeChecksum(packets);
    if (checksum != expectedChecksum) {
      throw new MalformedDataException(
          "frame decodes to checksum %08x; expected %08x".formatted(checksum, expectedChecksum));
    }
    return packets;
  }

  /** Releases native memory. */
  @Override
  public void close() {
    bulk.close();
  }
}
