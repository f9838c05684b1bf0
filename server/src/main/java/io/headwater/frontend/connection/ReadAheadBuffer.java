package io.headwater.frontend.connection;

import io.headwater.config.ClientLimits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The input that a connection receives behind a blocking command. TCP reports the client's close
 * only after all earlier input has been read. This input could stay in its socket, and may wait
 * without a limit, so all buffers of a node share a part of the memory for clients.
 */
public final class ReadAheadBuffer {
  private static final int CHUNK_OVERHEAD_BYTES = 32;

  /**
   * A buffer up to this size is exempt from the node's limit, so that others cannot fail its pop.
   */
  private static final int GUARANTEED_BYTES = 8 << 10;

  /** A larger buffer does not use the reserve of {@link MemoryAccount#tryCharge}. */
  private static final int MAX_ESSENTIAL_BYTES = 1 << 20;

  /** The blocking command, which sets the limit for all buffers of the node. */
  public enum Blocker {
    /** Fails if its buffer is full. */
    POP(3),

    /** Continues if its buffer is full. */
    WAIT(16);

    private final int totalMemoryDivisor;

    Blocker(int totalMemoryDivisor) {
      this.totalMemoryDivisor = totalMemoryDivisor;
    }
  }

  private final ArrayDeque<byte[]> chunks = new ArrayDeque<>(0);
  private final MemoryAccount memory;
  private final ClientLimits limits;
  private final AtomicLong nodeBytes;
  private long maxNodeBytes;
  private long chargedBytes;
  private boolean full;

  /** {@code nodeBytes} is the size of all buffers of the node. */
  ReadAheadBuffer(MemoryAccount memory, ClientLimits limits, AtomicLong nodeBytes) {
    this.memory = memory;
    this.limits = limits;
    this.nodeBytes = nodeBytes;
  }

  void setBlocker(Blocker blocker) {
    maxNodeBytes = limits.totalMemoryBytes() / blocker.totalMemoryDivisor;
    full = full && !isWithinLimits();
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  /** Returns whether the input behind the current blocking command has exceeded a memory limit. */
  boolean isFull() {
    return full;
  }

  /** Copies {@code received} to the heap, even if the buffer is full, and releases it. */
  void addChunk(ByteBuf received) {
    try {
      chunks.add(ByteBufUtil.getBytes(received));
    } finally {
      received.release();
    }
    chargeBytes((long) chunks.getLast().length + CHUNK_OVERHEAD_BYTES);
    full = full || !isWithinLimits();
  }

  ByteBuf takeChunk() {
    byte[] chunk = chunks.remove();
    chargeBytes(-((long) chunk.length + CHUNK_OVERHEAD_BYTES));
    full &= !chunks.isEmpty();
    return Unpooled.wrappedBuffer(chunk);
  }

  void discardChunks() {
    chunks.clear();
    chargeBytes(-chargedBytes);
  }

  private boolean isWithinLimits() {
    return chargedBytes <= limits.connectionMemoryBytes()
        && (chargedBytes <= GUARANTEED_BYTES || nodeBytes.get() <= maxNodeBytes)
        && memory.tryCharge(0, chargedBytes <= MAX_ESSENTIAL_BYTES);
  }

  private void chargeBytes(long bytes) {
    chargedBytes += bytes;
    nodeBytes.addAndGet(bytes);
    memory.chargeBytes(bytes);
  }
}
