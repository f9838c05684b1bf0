package io.headwater.raft;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** A state machine that keeps only its position. Its getters are thread-safe. */
final class CountingMachine implements StateMachine {
  private final Consumer<byte[]> leaderPayloadListener;
  private final AtomicLong payloadBytes = new AtomicLong();
  private volatile LogPosition position = LogPosition.START;
  private volatile long leaderTerm;

  /** {@code leaderPayloadListener} gets the payloads that this machine applies as leader. */
  CountingMachine(Consumer<byte[]> leaderPayloadListener) {
    this.leaderPayloadListener = leaderPayloadListener;
  }

  @Override
  public int applyEntries(List<Entry> entries) {
    for (Entry entry : entries) {
      payloadBytes.addAndGet(entry.payload().length);
      if (leaderTerm > 0 && entry.payload().length > 0) {
        leaderPayloadListener.accept(entry.payload());
      }
    }
    position = entries.getLast().position();
    return entries.size();
  }

  @Override
  public void onLeadershipGained(long term) {
    leaderTerm = term;
  }

  @Override
  public void onLeadershipLost() {
    leaderTerm = 0;
  }

  @Override
  public void flushState(Consumer<LogPosition> callback) {
    callback.accept(position);
  }

  @Override
  public CompletableFuture<SnapshotReader> openSnapshot() {
    LogPosition snapshotPosition = position;
    return CompletableFuture.completedFuture(
        new SnapshotReader() {
          @Override
          public LogPosition getPosition() {
            return snapshotPosition;
          }

          @Override
          public byte[] readChunk() {
            return null;
          }

          @Override
          public void close() {}
        });
  }

  @Override
  public byte[] beginInstall() {
    position = LogPosition.START;
    return new byte[0];
  }

  @Override
  public void installChunk(byte[] chunk, Runnable callback) {
    throw new IllegalStateException("snapshots of this machine have no chunks");
  }

  @Override
  public void finishInstall(LogPosition installedPosition, Runnable callback) {
    position = installedPosition;
    callback.run();
  }

  long getLeaderTerm() {
    return leaderTerm;
  }

  long getPayloadBytes() {
    return payloadBytes.get();
  }
}
