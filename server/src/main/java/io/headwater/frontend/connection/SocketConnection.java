package io.headwater.frontend.connection;

import io.headwater.command.Arguments;
import io.headwater.command.CommandException;
import io.headwater.command.ReplyWriter;
import io.headwater.config.ClientLimits;
import io.headwater.frontend.connection.ClientMetrics.Counter;
import io.headwater.resp.ProtocolException;
import io.headwater.resp.ReplyOutput;
import io.headwater.resp.RequestParser;
import io.headwater.runtime.Clock;
import io.headwater.runtime.Scheduler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's socket: parses requests while the limits allow, and writes replies in request order.
 * It stops reading instead of buffering more.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no result to act on.
public final class SocketConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketConnection.class);

  /** How long input is discarded before closing. Unread input would reset the last reply. */
  private static final Duration LINGER_DURATION = Duration.ofSeconds(1);

  private final SocketChannel channel;
  private final ConnectionLoop loop;
  private final Clock clock;
  private final ClientLimits limits;
  private final ClientMetrics metrics;
  private final InputAllocator inputAllocator;
  private final MemoryAccount memory;
  private final RequestSequencer sequencer;
  private final RequestParser parser;
  private final ReplyOutput output;
  private final ReadAheadBuffer readAhead;
  private final ConnectionHandler handler;
  private final Future<?> stallCheck;
  private final Runnable advanceStep = this::advanceConnection;
  private final Runnable changeStep = this::markChanged;
  private ByteBuf input = Unpooled.EMPTY_BUFFER;
  private volatile @Nullable CloseListener closeListener;
  private Duration memoryWait = Duration.ZERO;
  private boolean memoryRetryScheduled;

  /** Whether {@link #advanceStep} is scheduled. */
  private boolean changed;

  private boolean paused;
  private boolean inputRetained;
  private boolean inputStalled;
  private boolean authenticatedAtLastCheck;
  private volatile boolean inputEnded;
  private volatile boolean closing;
  private volatile boolean closed;

  /** Connects the sequencer and the output to this connection. */
  private final class Callbacks implements RequestSequencer.Owner, ReplyOutput.Listener {
    @Override
    public void onProgress(boolean replyReady) {
      if (replyReady || paused) {
        markChanged();
      }
    }

    @Override
    public boolean isQuiescent() {
      return handler.isQuiescent();
    }

    @Override
    public void publishMessage(byte[] message) {
      handler.publishMessage(message);
    }

    @Override
    public void onBytesQueued(long length, boolean messages) {
      metrics.addCount(Counter.BYTES_SENT, length);
      if (messages) {
        metrics.addUnsentMessageBytes(length);
      }
    }

    @Override
    public void onBytesSent(int length, boolean messages) {
      if (messages) {
        metrics.addUnsentMessageBytes(-length);
      }
      memory.chargeBytes(-length);
      if (paused || isEnding() || handler.hasMessages()) {
        markChanged();
      }
    }
  }

  /** {@code handlerFactory} may use the connection's scheduler, memory and sequencer. */
  public SocketConnection(
      SocketChannel channel,
      ConnectionContext context,
      Function<Connection, ConnectionHandler> handlerFactory) {
    this.channel = channel;
    loop = context.loop();
    clock = context.clock();
    limits = context.limits();
    metrics = context.metrics();
    inputAllocator = context.inputAllocator();
    channel.config().setRecvByteBufAllocator(inputAllocator);
    memory = metrics.openAccount(limits);
    var callbacks = new Callbacks();
    sequencer =
        new RequestSequencer(
            callbacks, limits, metrics, memory, context.admissionControl().createShare());
    output = new ReplyOutput(channel, callbacks);
    readAhead = new ReadAheadBuffer(memory, limits, context.readAheadBytes());
    handler = handlerFactory.apply(this);
    parser = new RequestParser(limits, memory, handler::isAuthenticated);
    long stallMillis = limits.stallTimeout().toMillis();
    stallCheck =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::checkStall, stallMillis, stallMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf received = (ByteBuf) message;
    metrics.addCount(Counter.BYTES_RECEIVED, received.readableBytes());
    inputStalled = false;
    if (closing) {
      received.release();
      return;
    }
    if (!readAhead.isEmpty() || (paused && sequencer.isBlocked())) {
      readAhead.addChunk(received);
    } else {
      appendInput(received);
    }
    parseRequests();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    // A TLS client ends its output with close_notify, and may close the socket much later.
    if (event instanceof ChannelInputShutdownEvent || event == SslCloseCompletionEvent.SUCCESS) {
      inputEnded = true;
      reportEnding();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOGGER.error("closing the connection of client {}", channel.remoteAddress(), cause);
    }
    channel.close();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    closing = true;
    closed = true;
    stallCheck.cancel(false);
    handler.onClosed();
    CloseListener listener = closeListener;
    if (listener != null) {
      listener.onClosed();
    }
    readAhead.discardChunks();
    sequencer.closeSequencer();
    input.release();
    setInput(Unpooled.EMPTY_BUFFER);
  }

  @Override
  public Scheduler getScheduler() {
    return loop;
  }

  @Override
  public MemoryAccount getMemory() {
    return memory;
  }

  @Override
  public RequestSequencer getSequencer() {
    return sequencer;
  }

  @Override
  public String getRemoteAddress() {
    return formatAddress(channel.remoteAddress());
  }

  @Override
  public String getLocalAddress() {
    return formatAddress(channel.localAddress());
  }

  @Override
  public boolean isOpen() {
    return !closed;
  }

  @Override
  public boolean isEnding() {
    return inputEnded || closing;
  }

  @Override
  public boolean hasInputEnded() {
    return inputEnded || closed;
  }

  @Override
  public boolean isReadAheadFull() {
    return readAhead.isFull();
  }

  @Override
  public boolean hasUnparsedInput() {
    return input.isReadable() || !readAhead.isEmpty();
  }

  @Override
  public boolean hasPartialRequest() {
    return parser.hasPartialRequest();
  }

  @Override
  public boolean isAwaitingReply(Request request) {
    return sequencer.isNextReply(request) && output.getUnsentBytes() == 0;
  }

  @Override
  public void runBlocking(Request request, ReadAheadBuffer.Blocker blocker, Runnable action) {
    readAhead.setBlocker(blocker);
    sequencer.runBlocking(request, action);
  }

  @Override
  public void setCloseListener(@Nullable CloseListener listener) {
    closeListener = listener;
  }

  @Override
  public boolean hasCloseListener() {
    return closeListener != null;
  }

  @Override
  public void writeMessages() {
    ReplyWriter messages = handler.takeMessages();
    if (messages != null && !closing) {
      memory.chargeBytes(messages.getLength());
      output.startMessages(messages.getLength());
      messages.copyTo(output);
      output.flushReplies();
    }
  }

  @Override
  public void scheduleMessages() {
    loop.execute(() -> loop.runAfterInput(changeStep));
  }

  @Override
  public void closeAfterReplies() {
    closing = true;
    reportEnding();
  }

  @Override
  public void closeNow() {
    channel.close();
  }

  @Override
  public void closeAsStalled(String reason) {
    metrics.addCount(Counter.CONNECTIONS_STALLED, 1);
    LOGGER.warn("closing the connection of client {}: {}", channel.remoteAddress(), reason);
    channel.close();
  }

  @Override
  public void closeAfterFailure(Throwable failure) {
    channel.pipeline().fireExceptionCaught(failure);
  }

  /** Sends {@code message} as an error behind the pending replies, and closes. */
  public void closeWithError(@Nullable String message) {
    Request request = addRequest(0, clock.getNanoTime());
    request.getReply().setError(message);
    sequencer.finishRequest(request);
    closeAfterReplies();
  }

  SocketChannel getChannel() {
    return channel;
  }

  private static String formatAddress(@Nullable SocketAddress address) {
    return address instanceof InetSocketAddress socket
        ? socket.getHostString() + ":" + socket.getPort()
        : "";
  }

  private void reportEnding() {
    markChanged();
    CloseListener listener = closeListener;
    if (listener != null) {
      listener.onEnding();
    }
  }

  private void markChanged() {
    if (!changed) {
      changed = true;
      loop.runInTurn(advanceStep);
    }
  }

  /** Writes the finished replies and continues with whatever waited for them. */
  private void advanceConnection() {
    changed = false;
    try {
      if (!closed) {
        sequencer.writeReplies(output);
        if (handler.hasMessages() && output.getUnsentBytes() == 0) {
          writeMessages();
        }
        sequencer.advanceBarrier();
        parseRequests();
        closeIfFinished();
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      closeAfterFailure(failure);
    }
  }

  private void parseRequests() {
    if (hasUnparsedInput() || parser.isWaitingForMemory()) {
      long nowNanos = clock.getNanoTime();
      boolean parsed = true;
      while (parsed && !closing && canAcceptRequest()) {
        parsed = parseRequest(nowNanos) || tryRefillInput();
      }
      paused = !closing && (parsed ? hasUnparsedInput() : parser.isWaitingForMemory());
      if (!input.isReadable()) {
        input.release();
        setInput(Unpooled.EMPTY_BUFFER);
      } else if (!parsed) {
        input.discardSomeReadBytes();
      }
    } else {
      paused = false;
    }
    boolean reading = !paused || (sequencer.isBlocked() && !readAhead.isFull());
    // Netty's epoll transport fails if reading is enabled after the end of the input.
    if (!inputEnded && channel.config().isAutoRead() != reading) {
      channel.config().setAutoRead(reading);
    }
  }

  private boolean tryRefillInput() {
    if (readAhead.isEmpty() || parser.isWaitingForMemory()) {
      return false;
    }
    input.discardSomeReadBytes();
    appendInput(readAhead.takeChunk());
    return true;
  }

  private void appendInput(ByteBuf received) {
    setInput(ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(channel.alloc(), input, received));
  }

  private void setInput(ByteBuf buffer) {
    boolean retained = buffer.capacity() > 0;
    inputAllocator.addRetainedBuffers(Boolean.compare(retained, inputRetained));
    inputRetained = retained;
    input = buffer;
  }

  private boolean canAcceptRequest() {
    return sequencer.canAcceptRequest()
        && (isIdle() || memory.hasRoom(Request.REPLY_ALLOWANCE_BYTES));
  }

  private boolean isIdle() {
    return !sequencer.hasPendingReplies() && output.getUnsentBytes() == 0;
  }

  /** Returns whether a request was added. */
  private boolean parseRequest(long nowNanos) {
    Arguments arguments;
    try {
      arguments = parser.parseRequest(input);
      if (arguments == null) {
        awaitParserMemory();
        return false;
      }
    } catch (CommandException rejection) {
      memoryWait = Duration.ZERO;
      handler.rejectRequest(addRequest(0, nowNanos), parser.getRejectedName(), rejection);
      return true;
    } catch (ProtocolException malformed) {
      metrics.addCount(Counter.PROTOCOL_ERRORS, 1);
      closeWithError(malformed.getMessage());
      return true;
    }
    memoryWait = Duration.ZERO;
    Request request = addRequest(parser.getRequestBytes(), nowNanos);
    request.arguments = arguments;
    request.receivedBytes = SlotTraffic.computeRequestBytes(arguments);
    handler.handleRequest(request, arguments);
    return true;
  }

  private void awaitParserMemory() {
    if (!parser.isWaitingForMemory() || memoryRetryScheduled) {
      return;
    }
    if (memoryWait.compareTo(limits.holdTimeout()) > 0) {
      throw parser.rejectRequest(new CommandException(ClientErrors.MEMORY_ERROR));
    }
    memoryWait = memoryWait.plus(ConnectionLoop.RETRY_INTERVAL);
    memoryRetryScheduled = true;
    loop.schedule(
        ConnectionLoop.RETRY_INTERVAL,
        () -> {
          memoryRetryScheduled = false;
          markChanged();
        });
  }

  private Request addRequest(long argumentBytes, long nowNanos) {
    return sequencer.addRequest(handler.isResp3(), argumentBytes, nowNanos);
  }

  private void closeIfFinished() {
    if (!isIdle()) {
      return;
    }
    if (inputEnded && !paused) {
      channel.close();
    } else if (closing && !channel.isOutputShutdown()) {
      SslHandler tls = channel.pipeline().get(SslHandler.class);
      if (tls != null) {
        tls.closeOutbound();
      }
      channel.shutdownOutput();
      loop.schedule(LINGER_DURATION, channel::close);
    }
  }

  private void checkStall() {
    boolean authenticated = handler.isAuthenticated();
    if (!authenticated && !authenticatedAtLastCheck) {
      // Not logged, because anyone who can reach the port could fill the log.
      metrics.addCount(Counter.CONNECTIONS_STALLED, 1);
      channel.close();
    } else if (handler.isRevokedSubscriber()) {
      channel.close();
    } else if (output.checkStall() || inputStalled) {
      closeAsStalled(
          "no progress for %s with unsentBytes=%d"
              .formatted(limits.stallTimeout(), output.getUnsentBytes()));
    } else {
      sequencer.checkTimeouts(clock.getNanoTime());
    }
    authenticatedAtLastCheck = authenticated;
    inputStalled = !paused && parser.hasChargedMemory();
  }
}
