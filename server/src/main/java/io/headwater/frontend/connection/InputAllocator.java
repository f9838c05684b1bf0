package io.headwater.frontend.connection;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Sizes the socket reads of one event loop. A connection with unparsed input retains the buffer of
 * its last read, so reads become small once many buffers are retained
 * (journal/decisions/client-overload.md).
 */
public final class InputAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  public static final int LARGE_READ_BYTES = 64 << 10;
  public static final int SMALL_READ_BYTES = 4 << 10;

  /** The number of retained buffers from which reads are small. */
  public static final int MAX_LARGE_BUFFER_COUNT = 128;

  /** Netty's default for one socket, before the event loop continues with the next. */
  private static final int MAX_CONSECUTIVE_READS = 16;

  private int retainedBufferCount;

  public InputAllocator() {
    super(MAX_CONSECUTIVE_READS);
  }

  /** Adds {@code change} to the number of connections that retain a buffer. */
  public void addRetainedBuffers(int change) {
    retainedBufferCount += change;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      private int expectedBytes = SMALL_READ_BYTES;

      @Override
      public int guess() {
        return retainedBufferCount < MAX_LARGE_BUFFER_COUNT ? expectedBytes : SMALL_READ_BYTES;
      }

      @Override
      public void lastBytesRead(int bytes) {
        super.lastBytesRead(bytes);
        if (bytes > 0) {
          expectedBytes =
              Math.clamp(4L * Integer.highestOneBit(bytes), SMALL_READ_BYTES, LARGE_READ_BYTES);
        }
      }
    };
  }
}
