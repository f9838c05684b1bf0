package io.headwater.raft;

import io.headwater.raft.Message.SnapshotAck;
import io.headwater.raft.Message.SnapshotChunk;
import io.headwater.raft.Message.SnapshotOffer;
import io.headwater.raft.Message.SnapshotRequest;
import io.headwater.raft.StateMachine.SnapshotReader;
import io.headwater.runtime.Futures;
import io.headwater.wal.LogEntry;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams one snapshot to one follower, and repeats lost chunks. It holds one of the node's
 * outgoing permits until its reader is closed.
 */
final class SnapshotSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSender.class);

  /** The number of chunks that may be sent but not installed. */
  private static final int WINDOW_CHUNKS = 4;

  /**
   * The background limit is in bytes of scans, each of which takes over four times the CPU time of
   * a copied one (journal/decisions/replica-transfer.md).
   */
  private static final int FILE_COST_DIVISOR = 4;

  final int followerNodeId;
  private final GroupReplica replica;
  private final HostContext context;
  private final boolean behindLog;
  private final boolean diskExhausted;
  private final long transferId;
  private final ArrayDeque<SnapshotChunk> uninstalledChunks = new ArrayDeque<>();
  private @Nullable SnapshotReader reader;
  private @Nullable LogPosition position;
  private @Nullable LogEntry configuration;
  private long byteCount;
  private long sentCount;
  private int silentTicks;
  private long ticksWithoutProgress;
  private boolean readerBusy = true;

  /** Null until the receiver is ready for chunks. */
  private byte @Nullable [] resumeToken;

  private boolean throttled;
  private boolean lastChunkSent;
  private boolean nextChunkLarge;

  /** The sequence of the last large chunk whose read has started, or -1. */
  private long largeChunkSequence = -1;

  private boolean closed;

  SnapshotSender(
      GroupReplica replica, int followerNodeId, boolean behindLog, boolean diskExhausted) {
    this.replica = replica;
    this.context = replica.context;
    this.followerNodeId = followerNodeId;
    this.behindLog = behindLog;
    this.diskExhausted = diskExhausted;
    this.transferId = context.createId();
  }

  void start() {
    context.outgoingSnapshots.addSender(this);
    replica.machine.runOnMachine(
        machine -> {
          Futures.endChain(
              machine
                  .openSnapshot()
                  .whenComplete(
                      (opened, failure) ->
                          context.scheduler.execute(
                              failure == null
                                  ? () -> handleOpened(opened)
                                  : () -> handleReadFailure(failure))));
        });
  }

  private void handleOpened(SnapshotReader opened) {
    LogPosition openedPosition = opened.getPosition();
    reader = opened;
    if (closed || !replica.containsPosition(openedPosition)) {
      closed = true;
    } else {
      position = openedPosition;
      byteCount = opened.getByteCount();
      configuration = replica.log.getConfigurationAt(openedPosition.index());
      sendOffer();
    }
    finishRead();
  }

  void handleTick() {
    if (position == null && !closed) {
      replica.sendMessage(followerNodeId, new SnapshotRequest());
    }
    boolean awaitingReceiver =
        position != null && !closed && (resumeToken == null || !uninstalledChunks.isEmpty());
    ticksWithoutProgress = awaitingReceiver ? ticksWithoutProgress + 1 : 0;
    if (isStalled()) {
      context.outgoingSnapshots.noteStall(followerNodeId);
    }
    if (position != null && ++silentTicks > Ticks.SNAPSHOT_TIMEOUT) {
      context.outgoingSnapshots.noteStall(followerNodeId);
      close();
    } else if (silentTicks % Ticks.SNAPSHOT_POLL_INTERVAL == 0) {
      sendOffer();
    }
    if (nextChunkLarge) {
      readNextChunk();
    }
  }

  /** Returns whether a large chunk is being read, or awaits its installation. */
  boolean holdsLargeChunk() {
    return !closed && largeChunkSequence >= sentCount - uninstalledChunks.size();
  }

  private void sendOffer() {
    if (position != null && !closed) {
      replica.sendMessage(
          followerNodeId,
          new SnapshotOffer(transferId, position, configuration, behindLog, byteCount, sentCount));
    }
  }

  void handleAck(SnapshotAck ack) {
    if (ack.transferId() != transferId || closed) {
      return;
    }
    silentTicks = 0;
    if (ack.refused()) {
      close();
      return;
    }
    if (resumeToken == null) {
      resumeToken = ack.resumeToken();
    }
    if (uninstalledChunks.removeIf(chunk -> chunk.sequence() < ack.installedCount())) {
      ticksWithoutProgress = 0;
      context.outgoingSnapshots.noteProgress(followerNodeId);
    }
    for (SnapshotChunk chunk : uninstalledChunks) {
      if (ack.chunksLost() && chunk.sequence() >= ack.receivedCount()) {
        replica.sendMessage(followerNodeId, chunk);
      }
    }
    if (lastChunkSent && uninstalledChunks.isEmpty()) {
      LOGGER.info("{} sent a snapshot at {} to node {}", replica, position, followerNodeId);
      close();
    }
    readNextChunk();
  }

  private void readNextChunk() {
    SnapshotReader source = reader;
    byte[] token = resumeToken;
    if (source == null
        || closed
        || readerBusy
        || throttled
        || token == null
        || lastChunkSent
        || uninstalledChunks.size() >= WINDOW_CHUNKS
        || (nextChunkLarge && context.outgoingSnapshots.holdsLargeChunk(followerNodeId))) {
      return;
    }
    if (nextChunkLarge) {
      largeChunkSequence = sentCount;
    }
    readerBusy = true;
    boolean firstChunk = sentCount == 0;
    context.snapshotExecutor.submit(
        () -> {
          try {
            if (firstChunk) {
              if (diskExhausted) {
                source.preferDifferences();
              }
              source.resumeFrom(token);
            }
            int divisor = source.isCopyingFiles() ? FILE_COST_DIVISOR : 1;
            byte[] data = source.readChunk();
            boolean nextLarge = source.isNextChunkLarge();
            context.scheduler.execute(() -> sendChunk(data, nextLarge));
            return data == null ? 0 : Math.ceilDiv(data.length, divisor);
          } catch (RuntimeException exception) {
            context.scheduler.execute(() -> handleReadFailure(exception));
            return 0;
          }
        });
  }

  private void sendChunk(byte @Nullable [] data, boolean nextLarge) {
    nextChunkLarge = nextLarge;
    if (!closed) {
      var chunk = new SnapshotChunk(transferId, sentCount++, data);
      lastChunkSent = data == null;
      uninstalledChunks.add(chunk);
      replica.sendMessage(followerNodeId, chunk);
      Duration delay = context.chargeSnapshotBytes(data == null ? 0 : data.length);
      if (delay.isPositive()) {
        throttled = true;
        context.scheduler.schedule(
            delay,
            () -> {
              throttled = false;
              readNextChunk();
            });
      }
    }
    finishRead();
  }

  private void handleReadFailure(Throwable exception) {
    LOGGER.warn("{} cannot read a snapshot for node {}", replica, followerNodeId, exception);
    closed = true;
    finishRead();
  }

  private void finishRead() {
    readerBusy = false;
    if (closed) {
      closeReader();
    } else {
      readNextChunk();
    }
  }

  /** A receiver answers polls on its consensus scheduler, so an answer is no proof of progress. */
  boolean isStalled() {
    return ticksWithoutProgress > Ticks.SNAPSHOT_STALL_TIMEOUT;
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    if (!closed) {
      closed = true;
      if (!readerBusy) {
        closeReader();
      }
    }
  }

  private void closeReader() {
    SnapshotReader source = reader;
    context.ioExecutor.execute(
        () -> {
          if (source != null) {
            source.close();
          }
          context.outgoingSnapshots.releasePermit();
        });
  }
}
