package io.headwater.link.gateway;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.link.compression.FrameEncoder;
import io.headwater.link.pacing.RelayCredit;
import io.headwater.transport.ClusterVersionRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The messages of a link connection, which carries frames from a sender to a gateway.
 *
 * <pre>
 * sender:   "HWLK" | version:u8 | {@link ClusterVersionRange} | senderSite:string
 *           | gatewaySite:string | partitionCount:varint | relay:u8
 * gateway:  refusal:string, empty if accepted | unroutableCount:varint, absent if 0
 * sender:   chunk = endsFrame:u8 | part of a frame; an empty part is a heartbeat
 * gateway:  status = 0:u8 | undecodedFrameCount:varint | arrivalMicros:varint, absent in a heartbeat
 * gateway:  relay report = 1:u8 | list of (site:string | {@link RelayCredit})
 * gateway:  routing report = 2:u8 | unroutableCount:varint
 * </pre>
 *
 * The gateway answers each chunk with one status that has its arrival time, counted from the
 * gateway's receipt of the handshake. A gateway with {@code replication.relay} also sends a report
 * at the start, which shows that it accepts relayed packets, and whenever its content changes. The
 * report is empty unless the handshake has {@code relay}. {@link LinkFrameEncoder} describes a
 * frame.
 */
final class LinkProtocol {

  /** The limit on an encoded frame, which is larger than its packets if they are incompressible. */
  static final int MAX_ENCODED_FRAME_BYTES = FrameEncoder.MAX_FRAME_BYTES + (32 << 20);

  static final int CHUNK_HEADER_BYTES = 1;

  private static final int MAGIC = 0x48574C4B;
  private static final int FORMAT_VERSION = 5;

  /** The first message of a connection; {@code relay} enables reports and references. */
  record Handshake(
      ClusterVersionRange clusterVersions,
      String senderSite,
      String gatewaySite,
      int partitionCount,
      boolean relay) {
    byte[] encode() {
      return clusterVersions
          .writeTo(new ByteWriter().writeInt(MAGIC).writeByte(FORMAT_VERSION))
          .writeString(senderSite)
          .writeString(gatewaySite)
          .writeVarint(partitionCount)
          .writeBoolean(relay)
          .toByteArray();
    }

    static Handshake decode(byte[] message) {
      var reader = new ByteReader(message);
      if (reader.readInt() != MAGIC) {
        throw new MalformedDataException("this is a link_address; expected a link handshake");
      }
      reader.readFormatVersion("link handshake", FORMAT_VERSION);
      return new Handshake(
          ClusterVersionRange.readFrom(reader),
          reader.readString(),
          reader.readString(),
          reader.readVarintAsInt(),
          reader.readBoolean());
    }
  }

  /** A message of a gateway after its reply to the handshake. */
  sealed interface GatewayMessage {
    byte[] encode();

    static GatewayMessage decode(byte[] message) {
      var reader = new ByteReader(message);
      int type = reader.readByte();
      return switch (type) {
        case 0 -> Status.readFrom(reader);
        case 1 -> RelayReport.readFrom(reader);
        case 2 -> new RoutingReport(reader.readVarintAsInt());
        default -> throw new MalformedDataException("gateway message has unknown type=" + type);
      };
    }
  }

  /**
   * A change in the number of partitions whose leader the gateway has long been unable to reach.
   */
  record RoutingReport(int unroutableCount) implements GatewayMessage {
    @Override
    public byte[] encode() {
      return new ByteWriter().writeByte(2).writeVarint(unroutableCount).toByteArray();
    }
  }

  /** What a gateway can relay to each third site. */
  record RelayReport(Map<String, RelayCredit> credits) implements GatewayMessage {
    @Override
    public byte[] encode() {
      return new ByteWriter()
          .writeBoolean(true)
          .writeList(
              credits.entrySet(),
              (entry, writer) -> entry.getValue().writeTo(writer.writeString(entry.getKey())))
          .toByteArray();
    }

    private static RelayReport readFrom(ByteReader reader) {
      Map<String, RelayCredit> credits = new LinkedHashMap<>();
      reader
          .readList(input -> Map.entry(input.readString(), RelayCredit.readFrom(input)))
          .forEach(entry -> credits.put(entry.getKey(), entry.getValue()));
      return new RelayReport(credits);
    }
  }

  /** A gateway's acknowledgement or heartbeat. */
  record Status(int undecodedFrameCount, long arrivalMicros) implements GatewayMessage {
    /** The {@code arrivalMicros} of a status that acknowledges nothing. */
    static final long NO_ARRIVAL = -1;

    @Override
    public byte[] encode() {
      var writer = new ByteWriter(16).writeBoolean(false).writeVarint(undecodedFrameCount);
      if (arrivalMicros != NO_ARRIVAL) {
        writer.writeVarint(arrivalMicros);
      }
      return writer.toByteArray();
    }

    private static Status readFrom(ByteReader reader) {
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
