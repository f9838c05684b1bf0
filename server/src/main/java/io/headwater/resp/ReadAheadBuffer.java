package io.headwater.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;

/**
 * The input that a connection receives behind a blocking command. TCP reports the client's close
 * only after all earlier input has been read.
 */
final class ReadAheadBuffer {
  private static final int CHUNK_OVERHEAD_BYTES = 32;

  private final ArrayDeque<byte[]> chunks = new ArrayDeque<>(0);
  private final MemoryAccount memory;
  private final long maxBytes;
  private long chargedBytes;
  private boolean full;

  ReadAheadBuffer(MemoryAccount memory, long maxBytes) {
    this.memory = memory;
    this.maxBytes = maxBytes;
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  /** Returns whether a memory limit was exceeded since the buffer was last empty. */
  boolean isFull() {
    return full;
  }

  /** Copies {@code received} to the heap, even if the buffer is full, and releases it. */
  void addChunk(ByteBuf received) {
    long bytes = (long) received.readableBytes() + CHUNK_OVERHEAD_BYTES;
    try {
      chunks.add(ByteBufUtil.getBytes(received));
    } finally {
      received.release();
    }
    chargedBytes += bytes;
    if (chargedBytes > maxBytes || !memory.tryCharge(bytes, true)) {
      memory.chargeBytes(bytes);
      full = true;
    }
  }

  ByteBuf takeChunk() {
    byte[] chunk = chunks.remove();
    long bytes = (long) chunk.length + CHUNK_OVERHEAD_BYTES;
    chargedBytes -= bytes;
    memory.chargeBytes(-bytes);
    full &= !chunks.isEmpty();
    return Unpooled.wrappedBuffer(chunk);
  }
}
