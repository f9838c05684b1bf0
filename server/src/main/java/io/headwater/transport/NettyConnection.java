package io.headwater.transport;

import io.headwater.security.NodeSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Messages on one TCP connection, each as {@code length:u32 | bytes}. Confined to its event loop.
 *
 * <p>Messages wait on the heap and are copied to direct buffers only as the socket accepts them, so
 * direct memory stays small whatever the message size. The sends of one event loop turn share one
 * system call.
 */
final class NettyConnection extends ChannelInboundHandlerAdapter implements Network.Connection {
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private final NettyScheduler scheduler;
  private final ArrayDeque<byte[]> unwrittenMessages = new ArrayDeque<>();
  private Network.@Nullable Listener listener;
  private @Nullable Channel channel;
  private @Nullable String certifiedSite;
  private boolean closed;
  private boolean flushScheduled;
  private boolean receivedData;

  /** The bytes of the first unwritten message that are written; -1 before its length is. */
  private int writeOffset = -1;

  private long unwrittenBytes;
  private long unflushedBytes;

  private int maxIncomingBytes = Network.MAX_HANDSHAKE_BYTES;
  private long incomingLength;
  private int incomingLengthByteCount;
  private byte @Nullable [] incomingMessage;
  private int readOffset;

  NettyConnection(NettyScheduler scheduler) {
    this.scheduler = scheduler;
  }

  void setListener(Network.Listener listener) {
    this.listener = listener;
  }

  @Override
  public void send(byte[] message) {
    if (!closed) {
      unwrittenMessages.add(message);
      unwrittenBytes += Integer.BYTES + (long) message.length;
      scheduleFlush();
    }
  }

  @Override
  public long getQueuedBytes() {
    return unwrittenBytes + unflushedBytes;
  }

  @Override
  public @Nullable String getCertifiedSite() {
    return certifiedSite;
  }

  @Override
  public boolean isMessageArriving() {
    return incomingMessage != null;
  }

  @Override
  public boolean hasSentTlsData() {
    return channel != null && channel.isActive() && certifiedSite != null;
  }

  @Override
  public boolean hasReceivedTlsData() {
    return receivedData && certifiedSite != null;
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    flushMessages();
    unwrittenMessages.clear();
    unwrittenBytes = 0;
    incomingMessage = null;
    if (channel != null) {
      var _ = channel.close();
    }
  }

  /**
   * Closes the connection and tells the listener, never from inside one of the listener's calls.
   */
  void fail(String cause) {
    scheduler.execute(
        () -> {
          if (!closed && listener != null) {
            close();
            listener.onClose(cause);
          }
        });
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    // With TLS, no site matches until the handshake has succeeded.
    certifiedSite = NodeSecurity.findCertifiedSite(channel);
    if (closed) {
      var _ = channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    scheduleFlush();
  }

  /** The TLS handler passes this event on even if the read yielded no plaintext. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    receivedData = true;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
      certifiedSite = NodeSecurity.findCertifiedSite(context.channel());
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (context.channel().isWritable()) {
      scheduleFlush();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("closed by the other end");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure instanceof Error error) {
      scheduler.runInline(
          () -> {
            throw error;
          });
    }
    fail(NettyNetwork.describeFailure(failure));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    ByteBuf buffer = (ByteBuf) input;
    try {
      scheduler.runInline(() -> readMessages(buffer));
    } finally {
      buffer.release();
    }
  }

  private void readMessages(ByteBuf buffer) {
    while (!closed && listener != null) {
      if (incomingMessage == null) {
        for (; incomingLengthByteCount < Integer.BYTES; incomingLengthByteCount++) {
          if (!buffer.isReadable()) {
            return;
          }
          incomingLength = incomingLength << Byte.SIZE | buffer.readUnsignedByte();
        }
        if (incomingLength > maxIncomingBytes) {
          close();
          listener.onClose(
              "message has %d bytes; the limit is %d".formatted(incomingLength, maxIncomingBytes));
          return;
        }
        incomingMessage = new byte[(int) incomingLength];
      }
      byte[] message = incomingMessage;
      int byteCount = Math.min(buffer.readableBytes(), message.length - readOffset);
      buffer.readBytes(message, readOffset, byteCount);
      readOffset += byteCount;
      if (readOffset < message.length) {
        return;
      }
      incomingMessage = null;
      incomingLength = 0;
      incomingLengthByteCount = 0;
      readOffset = 0;
      maxIncomingBytes = Network.MAX_MESSAGE_BYTES;
      listener.onMessage(message);
    }
  }

  private void scheduleFlush() {
    if (!flushScheduled && !unwrittenMessages.isEmpty()) {
      flushScheduled = true;
      scheduler.executeAfterTurn(
          () -> {
            flushScheduled = false;
            flushMessages();
          });
    }
  }

  /** Writes until the channel's buffer is full; {@link #channelWritabilityChanged} continues. */
  private void flushMessages() {
    if (channel == null || !channel.isActive()) {
      return;
    }
    while (!unwrittenMessages.isEmpty() && channel.isWritable()) {
      int capacity = (int) Math.min(unwrittenBytes, MAX_WRITE_BYTES);
      ByteBuf buffer = channel.alloc().directBuffer(capacity, capacity);
      fillBuffer(buffer);
      int byteCount = buffer.readableBytes();
      unwrittenBytes -= byteCount;
      unflushedBytes += byteCount;
      var _ =
          channel
              .write(buffer)
              .addListener(
                  result -> {
                    unflushedBytes -= byteCount;
                    if (!result.isSuccess()) {
                      fail(NettyNetwork.describeFailure(result.cause()));
                    }
                  });
    }
    channel.flush();
  }

  private void fillBuffer(ByteBuf buffer) {
    while (!unwrittenMessages.isEmpty()) {
      byte[] message = unwrittenMessages.element();
      if (writeOffset < 0) {
        if (buffer.writableBytes() < Integer.BYTES) {
          return;
        }
        buffer.writeInt(message.length);
        writeOffset = 0;
      }
      int byteCount = Math.min(buffer.writableBytes(), message.length - writeOffset);
      buffer.writeBytes(message, writeOffset, byteCount);
      writeOffset += byteCount;
      if (writeOffset < message.length) {
        return;
      }
      unwrittenMessages.remove();
      writeOffset = -1;
    }
  }
}
