package io.headwater.resp;

import io.headwater.command.ReplyWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** Copies encoded replies to a socket, and counts the bytes not yet sent. */
public final class ReplyOutput implements ReplyWriter.Output {
  /** Large replies are split, so that memory is released and progress is seen as they are sent. */
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** {@code messages} tells published messages from replies. */
  public interface Listener {
    void onBytesQueued(long length, boolean messages);

    /** Also called for bytes that a close has discarded. */
    void onBytesSent(int length, boolean messages);
  }

  private final Listener listener;
  private final Channel channel;
  private @Nullable ByteBuf chunk;
  private long expectedBytes;
  private long unsentBytes;
  private boolean writingMessages;

  /** Set by the stall check and cleared by progress. */
  private boolean stalled;

  public ReplyOutput(Channel channel, Listener listener) {
    this.listener = listener;
    this.channel = channel;
  }

  /** Announces that replies of {@code length} bytes follow, and then {@link #flushReplies}. */
  public void startReplies(long length) {
    startOutput(length, false);
  }

  /** Like {@link #startReplies}, for published messages. */
  public void startMessages(long length) {
    startOutput(length, true);
  }

  private void startOutput(long length, boolean messages) {
    writingMessages = messages;
    expectedBytes = length;
    unsentBytes += length;
    listener.onBytesQueued(length, messages);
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

  public void flushReplies() {
    channel.flush();
  }

  public long getUnsentBytes() {
    return unsentBytes;
  }

  /** Returns whether replies have waited, with nothing sent, since the previous call. */
  public boolean checkStall() {
    boolean wasStalled = stalled;
    stalled = unsentBytes > 0;
    return wasStalled;
  }

  private void releaseBytes(int length, boolean hasMessages) {
    unsentBytes -= length;
    stalled = false;
    listener.onBytesSent(length, hasMessages);
  }
}
