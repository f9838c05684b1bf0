package io.headwater.security;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds TLS to the pipelines of one kind of connection. */
final class TlsHandlers {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsHandlers.class);

  /** A misconfigured node or client reconnects many times per second. */
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);

  /** A closed connection must not keep sending its backlog to a stalled receiver. */
  private static final int CLOSE_TIMEOUT_MILLIS = 100;

  private static final int IDLE_THREAD_TIMEOUT_SECONDS = 60;

  private static final byte HANDSHAKE_RECORD_TYPE = 22;

  private final AtomicLong failureCount = new AtomicLong();
  private final AtomicLong nextLogNanos = new AtomicLong(System.nanoTime());

  /**
   * Computes the signatures and key exchanges of handshakes. On an event loop, those of clients
   * that reconnect together would delay all requests and, on a small node, Raft's heartbeats.
   */
  private final Executor handshakeExecutor;

  TlsHandlers(Executor handshakeExecutor) {
    this.handshakeExecutor = handshakeExecutor;
  }

  /** Starts up to {@code threadCount} threads, which exit when they are idle. */
  static TlsHandlers createWithPool(String threadNamePrefix, int threadCount) {
    var pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_THREAD_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(threadNamePrefix, 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return new TlsHandlers(pool);
  }

  /** Appends the handlers. Later handlers see a TLS failure as an {@link SSLException}. */
  void addHandlers(Channel channel, SslContext context) {
    SslHandler handler = context.newHandler(channel.alloc(), handshakeExecutor);
    handler.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT_MILLIS);
    channel.pipeline().addLast(handler, new FailureReporter());
  }

  /** Also answers a client that does not use TLS with {@code plaintextReply}. */
  void addHandlers(Channel channel, SslContext context, byte[] plaintextReply) {
    channel.pipeline().addLast(new PlaintextRejector(plaintextReply));
    addHandlers(channel, context);
  }

  long getFailureCount() {
    return failureCount.get();
  }

  private void reportFailure(@Nullable SocketAddress remoteAddress, String cause) {
    failureCount.incrementAndGet();
    long nowNanos = System.nanoTime();
    long dueNanos = nextLogNanos.get();
    if (nowNanos - dueNanos >= 0
        && nextLogNanos.compareAndSet(dueNanos, nowNanos + LOG_INTERVAL.toNanos())) {
      LOGGER.warn("TLS with {} failed: {}", remoteAddress, cause.replaceAll("\\p{Cc}", "?"));
    }
  }

  private final class FailureReporter extends ChannelInboundHandlerAdapter {
    private @Nullable SocketAddress remoteAddress;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      remoteAddress = context.channel().remoteAddress();
      context.fireChannelActive();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      if (failure instanceof DecoderException && failure.getCause() instanceof SSLException cause) {
        Throwable detail = cause.getCause() == null ? cause : cause.getCause();
        reportFailure(remoteAddress, String.valueOf(detail.getMessage()));
        context.fireExceptionCaught(cause);
      } else {
        context.fireExceptionCaught(failure);
      }
    }
  }

  /** Also keeps a plaintext password away from the TLS handler, whose errors can quote input. */
  private final class PlaintextRejector extends ChannelInboundHandlerAdapter {
    private final byte[] reply;
    private boolean rejected;

    PlaintextRejector(byte[] reply) {
      this.reply = reply;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf input = (ByteBuf) message;
      if (!rejected && input.getByte(input.readerIndex()) == HANDSHAKE_RECORD_TYPE) {
        context.fireChannelRead(input);
        context.pipeline().remove(this);
        return;
      }
      input.release();
      if (!rejected) {
        rejected = true;
        reportFailure(context.channel().remoteAddress(), "the other end does not use TLS");
        var _ =
            context
                .writeAndFlush(Unpooled.wrappedBuffer(reply))
                .addListener(ChannelFutureListener.CLOSE);
      }
    }
  }
}
