package io.headwater.transport;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.transport.PeerNetwork.Channel;

/**
 * The first message on a peer connection, sent by the node that opened it.
 *
 * <pre>
 * handshake:       "HWPR" | version:u8 | {@link ClusterVersionRange} | siteName:string | sender:varint
 *                  | receiver:varint | channel:u8 | siteId:i64
 * reply:           refusal:string, empty if accepted
 * then, forward:   the channel's messages, unchanged
 * then, backward:  receivedMessageCount:varint, after each tick in which messages arrived
 * </pre>
 */
record PeerHandshake(
    ClusterVersionRange clusterVersions,
    String siteName,
    int senderNodeId,
    int receiverNodeId,
    Channel channel,
    long siteId) {
  private static final int MAGIC = 0x48575052;
  private static final int FORMAT_VERSION = 5;

  @SuppressWarnings("EnumOrdinal") // Reordering the channels requires a new FORMAT_VERSION.
  byte[] encode() {
    return clusterVersions
        .writeTo(new ByteWriter().writeInt(MAGIC).writeByte(FORMAT_VERSION))
        .writeString(siteName)
        .writeVarint(senderNodeId)
        .writeVarint(receiverNodeId)
        .writeByte(channel.ordinal())
        .writeLong(siteId)
        .toByteArray();
  }

  @SuppressWarnings("EnumOrdinal")
  static PeerHandshake decode(byte[] message) {
    var reader = new ByteReader(message);
    if (reader.readInt() != MAGIC) {
      throw new MalformedDataException("this is a peer_address; expected a peer handshake");
    }
    reader.readFormatVersion("peer handshake", FORMAT_VERSION);
    var clusterVersions = ClusterVersionRange.readFrom(reader);
    String siteName = reader.readString();
    int senderNodeId = reader.readVarintAsInt();
    int receiverNodeId = reader.readVarintAsInt();
    int channelIndex = reader.readByte();
    if (channelIndex >= Channel.values().length) {
      throw new MalformedDataException("peer handshake has unknown channel=" + channelIndex);
    }
    long siteId = reader.readLong();
    return new PeerHandshake(
        clusterVersions,
        siteName,
        senderNodeId,
        receiverNodeId,
        Channel.values()[channelIndex],
        siteId);
  }
}
