package io.headwater.resp;

import io.headwater.command.ReplyWriter;
import io.headwater.resp.ClientMetrics.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** Copies a connection's replies to its socket, and accounts for the bytes not yet sent. */
final class ReplyOutput implements ReplyWriter.Output {
  /** Large replies are split, so that memory is released and progress is seen as they are sent. */
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  private final Connection connection;
  private final Channel channel;
  private @Nullable ByteBuf chunk;
  private long expectedBytes;
  private long unsentBytes;
  private boolean writingMessages;

  /** Set by the stall check and cleared by progress. */
  private boolean stalled;

  ReplyOutput(Connection connection, Channel channel) {
    this.connection = connection;
    this.channel = channel;
  }

  /** Announces that replies of {@code length} bytes follow, and then {@link #flushReplies}. */
  void startReplies(long length) {
    writingMessages = false;
    expectedBytes = length;
    unsentBytes += length;
    connection.server.metrics.addCount(Counter.BYTES_SENT, length);
  }

  /** Like {@link #startReplies}, for published messages. */
  void startMessages(long length) {
    startReplies(length);
    writingMessages = true;
    connection.server.metrics.unsentMessageBytes.addAndGet(length);
  }

  @Override
  public void writeBytes(byte[] source, int offset, int length) {
    int end = offset + length;
    while (offset < end) {
      if (chunk == null) {
        int capacity = (int) Math.min(expectedBytes, MAX_CHUNK_BYTES);
        expectedBytes -= capacity;
        chunk = channel.alloc().ioBuffer(capacity, capacity);
      }
      int count = Math.min(end - offset, chunk.maxWritableBytes());
      chunk.writeBytes(source, offset, count);
      offset += count;
      if (chunk.maxWritableBytes() == 0) {
        int chunkBytes = chunk.readableBytes();
        boolean hasMessages = writingMessages;
        channel.write(chunk).addListener(_ -> releaseBytes(chunkBytes, hasMessages));
        chunk = null;
      }
    }
  }

  void flushReplies() {
    channel.flush();
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  /** Returns whether replies have waited, with nothing sent, since the previous call. */
  boolean checkStall() {
    boolean wasStalled = stalled;
    stalled = unsentBytes > 0;
    return wasStalled;
  }

  private void releaseBytes(int length, boolean hasMessages) {
    if (hasMessages) {
      connection.server.metrics.unsentMessageBytes.addAndGet(-length);
    }
    unsentBytes -= length;
    stalled = false;
    connection.memory.chargeBytes(-length);
    connection.onOutputSent();
  }
}
