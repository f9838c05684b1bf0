package io.headwater.link.compression;

import io.headwater.binary.ByteWriter;
import io.headwater.link.Packet;
import io.headwater.link.compression.FrameModel.Size;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the packets of one connection into frames. Its models learn from every frame, so all
 * frames must reach one {@link FrameDecoder} in order. Not thread-safe.
 *
 * <pre>
 * 1 byte           format version
 * 1 byte           1 if the frame uses the large models, which replace the small ones once
 * varint           uncompressed length of the {@link BulkStream}
 * varint, bytes    the bulk stream in zstd format, unless it is empty
 * 4 bytes          {@link PacketChecksum} of the packets
 * rest             the output of the {@link RangeCoder} for {@link FrameModel}
 * </pre>
 *
 * <p>Every constant and context of the models is part of the format. Changing one requires a new
 * format version.
 */
public final class FrameEncoder implements AutoCloseable {
  /** The limit on the sum of {@link Packet#estimateBytes} over the packets of a frame. */
  public static final int MAX_FRAME_BYTES = 128 << 20;

  /** The limit on the number of packets plus statements of a frame. */
  static final int MAX_FRAME_ENTRIES = 1 << 20;

  static final int FORMAT_VERSION = 3;

  /** A connection allocates its large models when it has carried this many bytes. */
  private static final int LARGE_MODEL_THRESHOLD_BYTES = 512 << 10;

  private static final int FAST_ZSTD_LEVEL = 1;
  private static final int MAXIMUM_ZSTD_LEVEL = 6;

  private final RangeCoder coder = new RangeCoder();
  private final BulkStream bulk = new BulkStream();
  private final WorkBudget budget = new WorkBudget();
  private @Nullable FrameModel model;
  private long totalBytes;

  /**
   * Returns the next frame.
   *
   * @throws IllegalArgumentException if {@code packets} exceed {@link #MAX_FRAME_BYTES}, or number
   *     more than 2^20 together with their statements
   */
  public byte[] encodeFrame(List<Packet> packets, Effort effort) {
    long frameBytes = packets.stream().mapToLong(Packet::estimateBytes).sum();
    long entryCount = packets.stream().mapToLong(packet -> 1L + packet.statements().size()).sum();
    if (frameBytes > MAX_FRAME_BYTES || entryCount > MAX_FRAME_ENTRIES) {
      throw new IllegalArgumentException(
          "packets have frameBytes=%d and entryCount=%d; the limits are %d and %d"
              .formatted(frameBytes, entryCount, MAX_FRAME_BYTES, MAX_FRAME_ENTRIES));
    }
    totalBytes += frameBytes;
    Size size = totalBytes >= LARGE_MODEL_THRESHOLD_BYTES ? Size.LARGE : Size.SMALL;
    if (model == null || model.getSize() != size) {
      model = new FrameModel(size, coder, bulk, budget);
    }
    budget.startFrame(effort);
    ByteWriter modelled = new ByteWriter();
    coder.startEncoding(modelled);
    model.codePackets(packets);
    coder.finishEncoding();
    ByteWriter frame = new ByteWriter().writeByte(FORMAT_VERSION).writeBoolean(size == Size.LARGE);
    bulk.writeTo(frame, effort == Effort.MAXIMUM ? MAXIMUM_ZSTD_LEVEL : FAST_ZSTD_LEVEL);
    frame.writeInt(PacketChecksum.computeChecksum(packets));
    return frame.writeBytes(modelled.getBuffer(), 0, modelled.getLength()).toByteArray();
  }

  /** Releases native memory. */
  @Override
  public void close() {
    bulk.close();
  }
}
