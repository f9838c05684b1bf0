package io.headwater.raft;

import io.headwater.raft.Message.SnapshotAck;
import io.headwater.raft.Message.SnapshotChunk;
import io.headwater.raft.Message.SnapshotOffer;
import org.jspecify.annotations.Nullable;

/** Installs one snapshot. It holds one of the node's incoming permits until it ends. */
final class SnapshotReceiver {
  final long transferId;
  private final GroupReplica replica;
  private final int leaderNodeId;
  private final LogPosition position;
  private final long byteCount;

  /** Null until the machine has begun the installation. */
  private byte @Nullable [] resumeToken;

  private boolean lastChunkReceived;
  private long receivedCount;
  private long installedCount;
  private int silentTicks;
  private boolean permitHeld = true;

  SnapshotReceiver(GroupReplica replica, int leaderNodeId, SnapshotOffer offer) {
    this.replica = replica;
    this.leaderNodeId = leaderNodeId;
    this.transferId = offer.transferId();
    this.position = offer.position();
    this.byteCount = offer.byteCount();
  }

  void beginInstall() {
    replica.machine.beginInstall(
        position,
        token -> {
          resumeToken = token;
          sendAck(false);
        });
  }

  /** Chunks precede the poll on the same channel, so any that are missing now were lost. */
  void handlePoll(long sentCount) {
    silentTicks = 0;
    sendAck(receivedCount < sentCount);
  }

  void handleChunk(SnapshotChunk chunk) {
    silentTicks = 0;
    if (chunk.sequence() != receivedCount) {
      return;
    }
    receivedCount++;
    byte[] data = chunk.data();
    if (data != null) {
      replica.machine.installChunk(data, this::acknowledgeChunk);
    } else {
      lastChunkReceived = true;
      finishIfComplete();
    }
  }

  /** Counts a tick, and returns the number of ticks since the sender's last message. */
  int advanceTimer() {
    if (permitHeld) {
      replica.context.incomingSnapshots.renewReservation(replica.groupId, leaderNodeId);
    }
    return ++silentTicks;
  }

  /** Releases the permit. An installation that has all its chunks still completes. */
  void close() {
    if (permitHeld) {
      permitHeld = false;
      replica.context.incomingSnapshots.releasePermit(replica.groupId, byteCount);
    }
  }

  private void acknowledgeChunk() {
    installedCount++;
    sendAck(false);
    finishIfComplete();
  }

  private void finishIfComplete() {
    if (lastChunkReceived && installedCount == receivedCount - 1) {
      replica.machine.finishInstall(
          position,
          () -> {
            close();
            acknowledgeChunk();
          });
    }
  }

  private void sendAck(boolean chunksLost) {
    replica.sendMessage(
        leaderNodeId,
        new SnapshotAck(
            transferId,
            false,
            chunksLost,
            receivedCount,
            installedCount,
            receivedCount == 0 ? resumeToken : null));
  }
}
