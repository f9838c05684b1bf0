package io.headwater.raft;

import io.headwater.binary.ByteWriter;
import io.headwater.transport.PeerNetwork;
import io.headwater.transport.PeerNetwork.Channel;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Combines the messages of all groups to one peer into one batch. */
final class Outbox {
  private static final int MAX_BATCH_BYTES = 256 << 10;

  private final PeerNetwork network;
  private final Channel channel;
  private final Int2ObjectOpenHashMap<ByteWriter> batches = new Int2ObjectOpenHashMap<>();
  private final IntArrayList pendingNodeIds = new IntArrayList();

  Outbox(PeerNetwork network, Channel channel) {
    this.network = network;
    this.channel = channel;
  }

  void addMessage(int nodeId, GroupReplica sender, Message message) {
    ByteWriter batch = batches.computeIfAbsent(nodeId, _ -> ByteWriter.createGathering(64));
    if (batch.getLength() == 0) {
      batch.writeByte(MessageCodec.FORMAT_VERSION);
      pendingNodeIds.add(nodeId);
    }
    MessageCodec.writeMessage(
        batch,
        sender.groupId,
        sender.log.getIncarnation(),
        sender.getTerm(),
        sender.getConfiguration().getRecoveryPosition(nodeId),
        message);
    if (batch.getLength() >= MAX_BATCH_BYTES) {
      network.send(nodeId, channel, batch.toByteArray());
      batches.remove(nodeId);
      pendingNodeIds.rem(nodeId);
    }
  }

  void sendBatches() {
    for (int index = 0; index < pendingNodeIds.size(); index++) {
      int nodeId = pendingNodeIds.getInt(index);
      ByteWriter batch = batches.get(nodeId);
      network.send(nodeId, channel, batch.toByteArray());
      batch.clear();
    }
    pendingNodeIds.clear();
  }
}
