package io.headwater.simulation;

import java.util.ArrayDeque;

/** A lossless FIFO bandwidth cap that any number of paths of a {@link SimulatedNetwork} share. */
public final class SimulatedBottleneck {
  private record Transfer(int byteCount, Runnable completion) {}

  private final Simulator simulator;
  private final ArrayDeque<Transfer> transfers = new ArrayDeque<>();
  private long bytesPerSecond;
  private long transferredBytes;
  private long queuedBytes;

  public SimulatedBottleneck(Simulator simulator, long bytesPerSecond) {
    this.simulator = simulator;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Changes the capacity, starting with the next message that leaves the queue. */
  public void setBytesPerSecond(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  public long getTransferredBytes() {
    return transferredBytes;
  }

  /** Returns how long a message that arrives now would wait. */
  public long getQueueDelayNanos() {
    return (long) (queuedBytes * 1e9 / bytesPerSecond);
  }

  void transfer(int byteCount, Runnable completion) {
    queuedBytes += byteCount;
    transfers.add(new Transfer(byteCount, completion));
    if (transfers.size() == 1) {
      startTransfer();
    }
  }

  private void startTransfer() {
    simulator.scheduleAfterNanos(
        transfers.element().byteCount * 1_000_000_000L / bytesPerSecond, this::finishTransfer);
  }

  private void finishTransfer() {
    Transfer transfer = transfers.remove();
    queuedBytes -= transfer.byteCount;
    transferredBytes += transfer.byteCount;
    if (!transfers.isEmpty()) {
      startTransfer();
    }
    transfer.completion.run();
  }
}
