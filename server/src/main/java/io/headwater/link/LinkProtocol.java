package io.headwater.link;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.codec.FrameEncoder;
import java.time.Duration;
import java.util.List;

/**
 * The messages of a link connection, which carries frames from a sender to a gateway.
 *
 * <pre>
 * sender:   "HWLK" | version:u8 | senderSite:string | gatewaySite:string | partitionCount:varint
 * gateway:  refusal:string, empty if accepted
 * sender:   chunk = endsFrame:u8 | part of a frame; an empty part is a heartbeat
 * gateway:  status = undecodedFrameCount:varint | arrivalMicros:varint, absent in a heartbeat
 * </pre>
 *
 * The gateway answers each chunk with one status that has its arrival time, counted from the
 * gateway's receipt of the handshake.
 */
final class LinkProtocol {
  /** The period of heartbeats. Timeouts count ticks, so that a local pause does not expire them. */
  static final Duration TICK_PERIOD = Duration.ofMillis(250);

  /** The limit on an encoded frame, which is larger than its packets if they are incompressible. */
  static final int MAX_ENCODED_FRAME_BYTES = FrameEncoder.MAX_FRAME_BYTES + (32 << 20);

  static final int CHUNK_HEADER_BYTES = 1;

  private static final int MAGIC = 0x48574C4B;
  private static final int FORMAT_VERSION = 1;

  /** The first message of a connection. */
  record Handshake(String senderSite, String gatewaySite, int partitionCount) {
    byte[] encode() {
      return new ByteWriter()
          .writeInt(MAGIC)
          .writeByte(FORMAT_VERSION)
          .writeString(senderSite)
          .writeString(gatewaySite)
          .writeVarint(partitionCount)
          .toByteArray();
    }

    static Handshake decode(byte[] message) {
      var reader = new ByteReader(message);
      if (reader.readInt() != MAGIC) {
        throw new MalformedDataException("this is a link_address; expected a link handshake");
      }
      reader.readFormatVersion("link handshake", FORMAT_VERSION);
      return new Handshake(reader.readString(), reader.readString(), reader.readVarintAsInt());
    }
  }

  /** A gateway's acknowledgement or heartbeat. */
  record Status(int undecodedFrameCount, long arrivalMicros) {
    /** The {@code arrivalMicros} of a status that acknowledges nothing. */
    static final long NO_ARRIVAL = -1;

    byte[] encode() {
      var writer = new ByteWriter(16).writeVarint(undecodedFrameCount);
      if (arrivalMicros != NO_ARRIVAL) {
        writer.writeVarint(arrivalMicros);
      }
      return writer.toByteArray();
    }

    static Status decode(byte[] message) {
      var reader = new ByteReader(message);
      return new Status(
          reader.readVarintAsInt(), reader.getRemaining() > 0 ? reader.readVarint() : NO_ARRIVAL);
    }
  }

  private LinkProtocol() {}

  static byte[] encodeChunk(byte[] frame, int offset, int length) {
    byte[] chunk = new byte[CHUNK_HEADER_BYTES + length];
    chunk[0] = (byte) (offset + length == frame.length ? 1 : 0);
    System.arraycopy(frame, offset, chunk, CHUNK_HEADER_BYTES, length);
    return chunk;
  }

  static byte[] encodeHeartbeatChunk() {
    return new byte[CHUNK_HEADER_BYTES];
  }

  static byte[] joinChunks(List<byte[]> chunks) {
    var frame =
        new ByteWriter(chunks.stream().mapToInt(chunk -> chunk.length - CHUNK_HEADER_BYTES).sum());
    for (byte[] chunk : chunks) {
      frame.writeBytes(chunk, CHUNK_HEADER_BYTES, chunk.length - CHUNK_HEADER_BYTES);
    }
    return frame.getBuffer();
  }

  static boolean isLastChunk(byte[] chunk) {
    return new ByteReader(chunk).readBoolean();
  }
}
