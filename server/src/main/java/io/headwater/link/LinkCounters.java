package io.headwater.link;

import io.headwater.codec.Packet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The traffic in one direction between this node and one site. Thread-safe. */
final class LinkCounters {
  /** The length prefix that the network adds to each message. */
  private static final int MESSAGE_HEADER_BYTES = 4;

  final AtomicLong linkBytes = new AtomicLong();
  final AtomicLong uncompressedBytes = new AtomicLong();
  final AtomicLong statementCount = new AtomicLong();

  static int getLinkBytes(byte[] message) {
    return message.length + MESSAGE_HEADER_BYTES;
  }

  void countMessage(byte[] message) {
    linkBytes.addAndGet(getLinkBytes(message));
  }

  void countPackets(List<Packet> packets) {
    for (Packet packet : packets) {
      uncompressedBytes.addAndGet(packet.estimateBytes());
      statementCount.addAndGet(packet.statements().size());
    }
  }
}
