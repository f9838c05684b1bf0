package io.headwater.client;

import io.headwater.client.Reply.Outcome;
import io.headwater.client.Reply.ServerError;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * One pipelined TCP connection, which is replaced after it fails. Commands sent within one
 * iteration of the event loop share a flush. All methods run on that event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // channelInactive handles every channel failure
final class NodeConnection {
  /** Receives the result of one transmission of a command. */
  interface ResultHandler {
    void onReply(@Nullable Object value);

    void onFailure(Outcome outcome, String cause);

    /**
     * Precedes {@link #onFailure} if the command was sent and timed out. Returns the action to run
     * once the node has closed the connection, or null if nothing waits for that.
     */
    default @Nullable Runnable onTimeout() {
      return null;
    }
  }

  private record Transmission(byte[][] command, ResultHandler handler, long deadlineNanos) {}

  private static final int CRLF = ('\r' << 8) | '\n';

  private final InetSocketAddress address;
  private final IoEventLoop eventLoop;
  private final ClientOptions options;
  private final ChannelGroup openChannels;
  private final ArrayDeque<Transmission> unsent = new ArrayDeque<>();
  private final ArrayDeque<Transmission> inFlight = new ArrayDeque<>();
  private @Nullable SocketChannel channel;
  private boolean flushScheduled;
  private boolean remoteCloseAwaited;
  private boolean tlsHandshakePending;
  private @Nullable String failureCause;
  private long failureNanos;
  private long lastReplyNanos = System.nanoTime();

  /** The channel is added to {@code openChannels}, because it can outlive this connection. */
  NodeConnection(
      InetSocketAddress address,
      IoEventLoop eventLoop,
      ClientOptions options,
      ChannelGroup openChannels) {
    this.openChannels = openChannels;
    this.address = address;
    this.eventLoop = eventLoop;
    this.options = options;
    tlsHandshakePending = options.sslContext() != null;
    if (options.password() != null && options.userName() != null) {
      enqueueHandshake(
          ClusterClient.encodeCommand("AUTH", options.userName(), options.password()), true);
    } else if (options.password() != null) {
      enqueueHandshake(ClusterClient.encodeCommand("AUTH", options.password()), true);
    }
    if (options.replicaReads()) {
      // A node lists followers only to libraries that it knows.
      enqueueHandshake(
          ClusterClient.encodeCommand("CLIENT", "SETINFO", "LIB-NAME", "headwater"), false);
      enqueueHandshake(ClusterClient.encodeCommand("READONLY"), false);
    }
  }

  void sendCommand(byte[][] command, ResultHandler handler) {
    if (failureCause != null) {
      handler.onFailure(Outcome.NOT_APPLIED, failureCause);
      return;
    }
    unsent.add(createTransmission(command, handler));
    if (channel == null) {
      openChannel();
    } else if (!flushScheduled) {
      flushScheduled = true;
      eventLoop.execute(this::flushCommands);
    }
  }

  boolean hasFailed() {
    return failureCause != null;
  }

  long getFailureNanos() {
    return failureNanos;
  }

  /** Returns for how long commands have been waiting without any reply, or 0 if none waits. */
  long measureSilenceNanos(long nowNanos) {
    Transmission oldest = findOldestTransmission();
    if (oldest == null) {
      return 0;
    }
    long sendNanos = oldest.deadlineNanos() - options.replyTimeout().toNanos();
    return Math.min(nowNanos - sendNanos, nowNanos - lastReplyNanos);
  }

  void checkTimeout(long nowNanos) {
    Transmission oldest = findOldestTransmission();
    if (oldest != null && nowNanos - oldest.deadlineNanos() > 0) {
      for (Transmission transmission : inFlight) {
        Runnable closeAction = transmission.handler().onTimeout();
        if (closeAction != null && channel != null) {
          remoteCloseAwaited = true;
          channel.closeFuture().addListener(_ -> closeAction.run());
        }
      }
      failConnection("timeout after " + options.replyTimeout().toMillis() + " ms");
    }
  }

  /** Closes the connection and fails its commands. */
  void failConnection(String reason) {
    if (failureCause != null) {
      return;
    }
    String cause = address.getHostString() + ":" + address.getPort() + ": " + reason;
    failureCause = cause;
    failureNanos = System.nanoTime();
    if (channel != null && remoteCloseAwaited) {
      // A node closes its side once it has finished or discarded all of its input.
      channel.shutdownOutput();
    } else if (channel != null) {
      channel.close();
    }
    while (!inFlight.isEmpty()) {
      inFlight.remove().handler().onFailure(Outcome.UNKNOWN, cause);
    }
    while (!unsent.isEmpty()) {
      unsent.remove().handler().onFailure(Outcome.NOT_APPLIED, cause);
    }
  }

  private @Nullable Transmission findOldestTransmission() {
    return inFlight.isEmpty() ? unsent.peek() : inFlight.peek();
  }

  private Transmission createTransmission(byte[][] command, ResultHandler handler) {
    return new Transmission(command, handler, System.nanoTime() + options.replyTimeout().toNanos());
  }

  /** {@code required} is false for a command that a server without cluster support rejects. */
  private void enqueueHandshake(byte[][] command, boolean required) {
    var handler =
        new ResultHandler() {
          @Override
          public void onReply(@Nullable Object value) {
            if (required && value instanceof ServerError(String message)) {
              failConnection(message);
            }
          }

          @Override
          public void onFailure(Outcome outcome, String cause) {}
        };
    unsent.add(createTransmission(command, handler));
  }

  private void openChannel() {
    boolean epoll = eventLoop.isIoType(EpollIoHandler.class);
    ChannelFuture connection =
        new Bootstrap()
            .group(eventLoop)
            .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(new PipelineInitializer())
            .connect(address);
    channel = (SocketChannel) connection.channel();
    openChannels.add(channel);
    connection.addListener(
        result -> {
          if (!result.isSuccess()) {
            failConnection(String.valueOf(result.cause().getMessage()));
          } else if (connection
              .channel()
              .localAddress()
              .equals(connection.channel().remoteAddress())) {
            // TCP allows this when nothing listens on a local port in the ephemeral range.
            failConnection("nothing listens there, and the socket connected to itself");
          } else {
            flushCommands();
          }
        });
  }

  private void flushCommands() {
    flushScheduled = false;
    if (channel == null || !channel.isActive() || tlsHandshakePending || unsent.isEmpty()) {
      return;
    }
    int capacity = 0;
    for (Transmission transmission : unsent) {
      capacity += estimateEncodedBytes(transmission.command());
    }
    ByteBuf output = channel.alloc().ioBuffer(capacity);
    while (!unsent.isEmpty()) {
      Transmission transmission = unsent.remove();
      writeHeader(output, '*', transmission.command().length);
      for (byte[] argument : transmission.command()) {
        writeHeader(output, '$', argument.length);
        output.writeBytes(argument).writeShort(CRLF);
      }
      inFlight.add(transmission);
    }
    channel.writeAndFlush(output, channel.voidPromise());
  }

  /** Returns an upper bound of the encoded size of {@code command}. */
  static int estimateEncodedBytes(byte[][] command) {
    int size = 16;
    for (byte[] argument : command) {
      size += argument.length + 16;
    }
    return size;
  }

  private static void writeHeader(ByteBuf output, char type, int length) {
    output.writeByte(type);
    writeDecimal(output, length);
    output.writeShort(CRLF);
  }

  private static void writeDecimal(ByteBuf output, int number) {
    if (number >= 10) {
      writeDecimal(output, number / 10);
    }
    output.writeByte('0' + number % 10);
  }

  private void handleReply(@Nullable Object value) {
    lastReplyNanos = System.nanoTime();
    Transmission transmission = inFlight.poll();
    if (transmission == null) {
      failConnection("reply without a command");
    } else {
      transmission.handler().onReply(value);
    }
  }

  private final class PipelineInitializer extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel newChannel) {
      if (options.sslContext() != null) {
        newChannel
            .pipeline()
            .addLast(
                options
                    .sslContext()
                    .newHandler(newChannel.alloc(), address.getHostString(), address.getPort()));
      }
      newChannel
          .pipeline()
          .addLast(new ReplyDecoder(NodeConnection.this::handleReply), new FailureHandler());
    }
  }

  private final class FailureHandler extends ChannelInboundHandlerAdapter {
    /** Commands wait for the handshake, so that they are known to be unsent if it fails. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent completion) {
        if (completion.isSuccess()) {
          tlsHandshakePending = false;
          flushCommands();
        } else {
          Throwable cause = completion.cause();
          failConnection("TLS failed: " + (cause.getCause() == null ? cause : cause.getCause()));
        }
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      failConnection("connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      failConnection(cause.toString());
    }
  }
}
