package io.headwater.link.gateway;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.link.RoutedPacket;
import io.headwater.link.RoutedPacket.Route;
import io.headwater.link.SiteLink.Traffic;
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
 *           | gatewaySite:string | partitionCount:varint
 * gateway:  refusal:string, empty if accepted | unroutableCount:varint, absent if 0
 * sender:   chunk = endsFrame:u8 | part of a frame; an empty part is a heartbeat
 * sender:   chunk = 2:u8 | {@link RouteProbe}
 * sender:   chunk = 3:u8 | originSite:string | destinationSite:string
 *           | a packet of {@link ForwardCodec}; from cluster_version 2
 * gateway:  status = 0:u8 | undecodedFrameCount:varint | arrivalMicros:varint, absent in a heartbeat
 * gateway:  relay report = 1:u8 | list of (site:string | {@link RelayCredit})
 * gateway:  routing report = 2:u8 | unroutableCount:varint
 * gateway:  probe reply = 3:u8 | destinationSite:string | token:u64 | delivered:u8
 * </pre>
 *
 * The gateway answers each chunk with one status that has its arrival time, counted from the
 * gateway's receipt of the handshake. A relay report has the third sites for which the connection
 * has carried packets. {@link LinkFrameEncoder} describes a frame.
 */
final class LinkProtocol {

  /** The limit on an encoded frame, which is larger than its packets if they are incompressible. */
  static final int MAX_ENCODED_FRAME_BYTES = FrameEncoder.MAX_FRAME_BYTES + (32 << 20);

  static final int CHUNK_HEADER_BYTES = 1;

  private static final int PROBE_CHUNK = 2;
  private static final int PRIORITY_CHUNK = 3;
  private static final int MAGIC = 0x48574C4B;
  private static final int FORMAT_VERSION = 5;

  /** The first message of a connection. */
  record Handshake(
      ClusterVersionRange clusterVersions,
      String senderSite,
      String gatewaySite,
      int partitionCount) {
    byte[] encode() {
      return clusterVersions
          .writeTo(new ByteWriter().writeInt(MAGIC).writeByte(FORMAT_VERSION))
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
      return new Handshake(
          ClusterVersionRange.readFrom(reader),
          reader.readString(),
          reader.readString(),
          reader.readVarintAsInt());
    }
  }

  /**
   * Asks whether packets of {@code route} reach its destination. A probe passes the queued frames,
   * and its reply returns over the same connections.
   *
   * @param token returned in the reply
   * @param bytesPerSecond the rate that may soon move to this path, or 0
   */
  record RouteProbe(Route route, long token, long bytesPerSecond) {
    static boolean isProbe(byte[] chunk) {
      return chunk[0] == PROBE_CHUNK;
    }

    static RouteProbe decode(byte[] chunk) {
      var reader = new ByteReader(chunk);
      int _ = reader.readByte();
      return new RouteProbe(
          new Route(reader.readString(), reader.readString()),
          reader.readLong(),
          reader.readVarint());
    }

    byte[] encode() {
      return new ByteWriter()
          .writeByte(PROBE_CHUNK)
          .writeString(route.originSite())
          .writeString(route.destinationSite())
          .writeLong(token)
          .writeVarint(bytesPerSecond)
          .toByteArray();
    }
  }

  /**
   * The answer to a {@link RouteProbe}; {@code delivered} is false if a site has refused the route.
   */
  record ProbeReply(String destinationSite, long token, boolean delivered)
      implements GatewayMessage {
    @Override
    public byte[] encode() {
      return new ByteWriter()
          .writeByte(3)
          .writeString(destinationSite)
          .writeLong(token)
          .writeBoolean(delivered)
          .toByteArray();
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
        case 3 -> new ProbeReply(reader.readString(), reader.readLong(), reader.readBoolean());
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

  static boolean isPriorityChunk(byte[] chunk) {
    return chunk[0] == PRIORITY_CHUNK;
  }

  static byte[] encodePriorityChunk(RoutedPacket packet) {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(PRIORITY_CHUNK)
            .writeString(packet.route().originSite())
            .writeString(packet.route().destinationSite());
    ForwardCodec.writePacket(packet.packet(), writer);
    return writer.toByteArray();
  }

  static RoutedPacket decodePriorityChunk(byte[] chunk) {
    var reader = new ByteReader(chunk);
    int _ = reader.readByte();
    var route = new Route(reader.readString(), reader.readString());
    return new RoutedPacket(route, ForwardCodec.readPacket(reader), Traffic.STREAM);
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
