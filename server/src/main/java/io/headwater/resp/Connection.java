package io.headwater.resp;

import io.headwater.command.Arguments;
import io.headwater.command.CommandException;
import io.headwater.command.ReplyWriter;
import io.headwater.config.ClientLimits;
import io.headwater.resp.ClientMetrics.Counter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's socket: parses requests while the limits allow, and writes replies in request order.
 * It stops reading instead of buffering more.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel has no result to act on.
final class Connection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

  /** How long input is discarded before closing. Unread input would reset the last reply. */
  private static final int LINGER_MILLIS = 1000;

  final SocketChannel channel;
  final Dispatcher dispatcher;
  final ServerState server;
  final MemoryAccount memory;
  final Session session;
  final WrittenPositions writtenPositions = new WrittenPositions();

  /** Whether the connection is in the dispatcher's list for this turn. */
  boolean changed;

  private final AdmissionControl.Share admissionShare;
  private final RequestParser parser;
  private final ReplyOutput output;
  private final ReadAheadBuffer readAhead;

  private final ArrayDeque<Request> pendingRequests = new ArrayDeque<>();

  /** Timed-out requests that may still take effect or publish. Later messages wait for them. */
  private final ArrayDeque<Request> abandonedRequests = new ArrayDeque<>(0);

  private final Int2ObjectOpenHashMap<SlotQueue> queuesBySlot = new Int2ObjectOpenHashMap<>();
  private final Future<?> stallCheck;
  private ByteBuf input = Unpooled.EMPTY_BUFFER;

  /** A request that runs alone, and the action that starts it once all before it have finished. */
  private @Nullable Request barrier;

  private @Nullable Runnable barrierAction;

  /** Whether {@link #barrier} may wait without a limit. */
  private boolean barrierBlocks;

  /** Whether {@link #barrier} also waits for {@link #abandonedRequests}. */
  private boolean barrierFollowsEffects;

  /** The number of finished requests whose messages wait for earlier requests. */
  private int unpublishedRequestCount;

  /** The number of published messages that wait for the broker's thread. */
  private int undeliveredMessageCount;

  private int submittedBatchCount;
  private long memoryWaitMillis;
  private boolean memoryRetryScheduled;
  private boolean preparingRequest;
  private boolean paused;
  private boolean inputRetained;
  private boolean inputStalled;
  private boolean repliedSinceLastCheck;
  private boolean authenticatedAtLastCheck;
  private volatile boolean inputEnded;
  private volatile boolean closing;
  private boolean closed;

  Connection(SocketChannel channel, Dispatcher dispatcher, ServerState server) {
    this.channel = channel;
    this.dispatcher = dispatcher;
    this.server = server;
    memory = new MemoryAccount(server.limits, server.metrics.memoryBytes);
    admissionShare = dispatcher.admissionControl.createShare();
    channel.config().setRecvByteBufAllocator(dispatcher.inputAllocator);
    output = new ReplyOutput(this, channel);
    readAhead = new ReadAheadBuffer(memory, server.limits, server.readAheadBytes);
    session = new Session(this);
    parser = new RequestParser(server.limits, memory, session.authentication::isAuthenticated);
    server.sessions.add(session);
    long stallMillis = server.limits.stallTimeout().toMillis();
    stallCheck =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::checkStall, stallMillis, stallMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf received = (ByteBuf) message;
    server.metrics.addCount(Counter.BYTES_RECEIVED, received.readableBytes());
    inputStalled = false;
    if (closing) {
      received.release();
      return;
    }
    if (!readAhead.isEmpty() || (paused && isBlocked())) {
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
      dispatcher.markChanged(this);
      wakeBlockedCommand();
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
    server.sessions.remove(session);
    session.subscriptions.removeAllNames();
    session.transaction.registrations.cancelAllGroups();
    if (session.blockedCommand != null) {
      session.blockedCommand.removeWaiter();
    }
    pendingRequests.removeIf(request -> request.finished && !publishesWithReply(request));
    readAhead.discardChunks();
    closeAccountIfUnused();
    admissionShare.releaseAllBytes();
    input.release();
    setInput(Unpooled.EMPTY_BUFFER);
  }

  void addSubmittedBatches(int count) {
    submittedBatchCount += count;
    closeAccountIfUnused();
  }

  /**
   * A submitted batch holds its requests, and builds their replies, after the socket has closed.
   */
  private void closeAccountIfUnused() {
    if (closed && submittedBatchCount == 0) {
      abandonedRequests.reversed().forEach(pendingRequests::addFirst);
      abandonedRequests.clear();
      while (!pendingRequests.isEmpty()) {
        publishMessages(pendingRequests.removeFirst());
      }
      if (undeliveredMessageCount == 0) {
        memory.closeAccount();
      }
    }
  }

  boolean isOpen() {
    return !closed;
  }

  /** Returns whether the client or the node is closing the connection. Thread-safe. */
  boolean isEnding() {
    return inputEnded || closing;
  }

  /** Returns whether the node has stopped reading, and so would miss the client's close. */
  boolean isReadAheadFull() {
    return readAhead.isFull();
  }

  boolean hasUnparsedInput() {
    return input.isReadable() || !readAhead.isEmpty();
  }

  /** Returns whether the client has been sent everything before the reply to {@code request}. */
  boolean isAwaitingReply(Request request) {
    return pendingRequests.peek() == request && output.getUnsentBytes() == 0;
  }

  void submitTask(int slot, RoutedTask routed) {
    routed.request.timeoutError =
        routed.task.isWrite() ? Routing.WRITE_TIMEOUT_ERROR : Routing.READ_TIMEOUT_ERROR;
    SlotQueue queue = queuesBySlot.get(slot);
    if (queue == null) {
      queue = new SlotQueue(this, slot);
      queuesBySlot.put(slot, queue);
    }
    queue.addTask(routed);
  }

  void removeQueue(SlotQueue queue) {
    queuesBySlot.remove(queue.slot, queue);
  }

  /**
   * Runs {@code action} once all earlier requests are answered, and parses on once {@code request}
   * finishes.
   */
  void runAlone(Request request, Runnable action) {
    barrier = request;
    barrierAction = action;
    barrierBlocks = false;
    barrierFollowsEffects = false;
    dispatcher.markChanged(this);
  }

  /**
   * Like {@link #runAlone}, for an {@code action} that must not overtake a request that has timed
   * out. If {@code request} times out behind one, {@code action} never runs.
   */
  void runAfterEffects(Request request, Runnable action) {
    runAlone(request, action);
    barrierFollowsEffects = true;
    request.timeoutHandler =
        () -> {
          if (barrierAction != null) {
            barrierAction = null;
            request.reply.setError(Routing.READ_TIMEOUT_ERROR);
            finishRequest(request);
          }
        };
  }

  /** Like {@link #runAlone}, but keeps reading, so that the node notices the client's close. */
  void runBlocking(Request request, ReadAheadBuffer.Blocker blocker, Runnable action) {
    readAhead.setBlocker(blocker);
    runAlone(request, action);
    barrierBlocks = true;
  }

  /**
   * Runs {@code preparation} on another thread, and then {@code continuation} on the event loop
   * unless the connection has closed. It parses no request meanwhile.
   */
  void prepareRequest(Runnable preparation, Runnable continuation) {
    preparingRequest = true;
    addSubmittedBatches(1);
    CompletableFuture.runAsync(preparation, server.keyExecutor)
        .thenRunAsync(
            () -> {
              preparingRequest = false;
              if (!closed) {
                continuation.run();
              }
            },
            dispatcher::executeTask)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                channel.pipeline().fireExceptionCaught(failure);
              }
              addSubmittedBatches(-1);
              dispatcher.markChanged(this);
            },
            dispatcher::executeTask);
  }

  private boolean isBlocked() {
    return barrier != null && barrierBlocks;
  }

  private void wakeBlockedCommand() {
    if (session.blockedCommand != null) {
      session.blockedCommand.signalWrite();
    }
  }

  /**
   * Finishes {@code request} with {@code action}, once all earlier requests have taken effect or
   * timed out.
   */
  void runInOrder(Request request, Runnable action) {
    Runnable finishingAction =
        () -> {
          try {
            action.run();
          } catch (CommandException error) {
            request.reply.setError(error.getMessage());
          }
          finishRequest(request);
        };
    if (undeliveredMessageCount == 0 && canStartInOrder()) {
      finishingAction.run();
    } else {
      runAlone(request, finishingAction);
    }
  }

  /**
   * Like {@link #runAfterEffects}, but {@code action} may overlap the delivery of earlier messages.
   */
  void startInOrder(Request request, Runnable action) {
    if (abandonedRequests.isEmpty() && canStartInOrder()) {
      action.run();
    } else {
      runAfterEffects(request, action);
    }
  }

  private boolean canStartInOrder() {
    // A subscriber's earlier replies must also have been written, because messages follow them.
    return queuesBySlot.isEmpty()
        && unpublishedRequestCount == 0
        && !session.subscriptions.isSubscribed();
  }

  /** Marks the reply of {@code request} as complete. */
  void finishRequest(Request request) {
    request.finished = true;
    if (request.reply.getPublicationBytes() > 0) {
      unpublishedRequestCount++;
    }
    releaseAdmission(request);
    if (request.abandoned) {
      removeFinishedAbandonedRequests();
      return;
    }
    if (request.reply.getLength() > request.chargedReplyBytes) {
      memory.chargeBytes(request.reply.getLength() - request.chargedReplyBytes);
      request.chargedReplyBytes = request.reply.getLength();
    }
    if (paused || request == pendingRequests.peek()) {
      dispatcher.markChanged(this);
    }
  }

  private void removeFinishedAbandonedRequests() {
    while (!abandonedRequests.isEmpty() && abandonedRequests.getFirst().finished) {
      Request request = abandonedRequests.removeFirst();
      memory.chargeBytes(-(request.argumentBytes + request.chargedReplyBytes));
      publishMessages(request);
    }
    dispatcher.markChanged(this);
  }

  private static boolean publishesWithReply(Request request) {
    return request.reply.getPublicationBytes() > 0 && !request.abandoned;
  }

  /** Call this in request order, once no earlier request can still take effect. */
  private void publishMessages(Request request) {
    if (request.finished && request.reply.getPublicationBytes() > 0) {
      unpublishedRequestCount--;
      for (byte[] message : request.reply.getPublications()) {
        publishMessage(Publication.decodeMessage(message), _ -> {});
      }
    }
  }

  /** Passes the number of receivers to {@code onDelivered}, on the event loop. */
  void publishMessage(Publication publication, IntConsumer onDelivered) {
    CompletableFuture<Integer> delivery = server.broker.publishMessage(publication);
    if (delivery.isDone()) {
      onDelivered.accept(delivery.join());
      return;
    }
    long byteCount = publication.countBytes();
    memory.chargeBytes(byteCount);
    undeliveredMessageCount++;
    delivery.whenCompleteAsync(
        (receiverCount, failure) -> {
          memory.chargeBytes(-byteCount);
          undeliveredMessageCount--;
          if (failure == null) {
            onDelivered.accept(receiverCount);
          } else {
            channel.pipeline().fireExceptionCaught(failure);
          }
          closeAccountIfUnused();
          dispatcher.markChanged(this);
        },
        dispatcher::executeTask);
  }

  /** Records the progress of a request with many steps, which times out only if one stalls. */
  void postponeTimeout() {
    repliedSinceLastCheck = true;
  }

  /** Stops counting {@code request} in {@link AdmissionControl}. */
  void releaseAdmission(Request request) {
    if (!closed) {
      admissionShare.chargeBytes(-request.admittedBytes);
      request.admittedBytes = 0;
    }
  }

  /** Parses no further request, and closes once the pending ones are answered. */
  void closeAfterReplies() {
    closing = true;
    wakeBlockedCommand();
  }

  void closeWithError(@Nullable String message) {
    Request request = addRequest(0, System.nanoTime());
    request.reply.setError(message);
    finishRequest(request);
    closeAfterReplies();
  }

  void onOutputSent() {
    if (paused || closing || inputEnded || session.subscriptions.hasBacklog()) {
      dispatcher.markChanged(this);
    }
  }

  /** Writes the finished replies and continues with whatever waited for them. */
  void advanceConnection() {
    try {
      if (!closed) {
        writeReplies();
        if (session.subscriptions.hasBacklog() && output.getUnsentBytes() == 0) {
          writeMessages();
        }
        startBarrier();
        parseRequests();
        closeIfFinished();
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      channel.pipeline().fireExceptionCaught(failure);
    }
  }

  /** Sends the backlog of published messages. */
  void writeMessages() {
    ReplyWriter messages = session.subscriptions.takeBacklog();
    if (messages != null && !closing) {
      memory.chargeBytes(messages.getLength());
      output.startMessages(messages.getLength());
      messages.copyTo(output);
      output.flushReplies();
    }
  }

  void closeSlowSubscriber() {
    server.metrics.addCount(Counter.CONNECTIONS_STALLED, 1);
    LOGGER.warn(
        "closing the connection of client {}: its unread messages exceed {} bytes or the memory for clients",
        channel.remoteAddress(),
        Subscriptions.MAX_BACKLOG_BYTES);
    channel.close();
  }

  private void startBarrier() {
    if (barrier != null && barrier.finished) {
      barrier = null;
    } else if (barrierAction != null
        && pendingRequests.peek() == barrier
        && (!barrierFollowsEffects || abandonedRequests.isEmpty())) {
      Runnable action = barrierAction;
      barrierAction = null;
      action.run();
    }
  }

  private void parseRequests() {
    if (hasUnparsedInput() || parser.isWaitingForMemory()) {
      long nowNanos = System.nanoTime();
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
    boolean reading = !paused || (isBlocked() && !readAhead.isFull());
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
    dispatcher.inputAllocator.addRetainedBuffers(Boolean.compare(retained, inputRetained));
    inputRetained = retained;
    input = buffer;
  }

  private boolean canAcceptRequest() {
    return barrier == null
        && !preparingRequest
        && undeliveredMessageCount < server.limits.maxPendingRequests()
        && pendingRequests.size() < server.limits.maxPendingRequests()
        && admissionShare.hasRoom()
        && (isIdle() || memory.hasRoom(Request.REPLY_ALLOWANCE_BYTES));
  }

  private boolean isIdle() {
    return pendingRequests.isEmpty() && output.getUnsentBytes() == 0;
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
      memoryWaitMillis = 0;
      session.rejectRequest(addRequest(0, nowNanos), parser.getRejectedName(), rejection);
      return true;
    } catch (ProtocolException malformed) {
      server.metrics.addCount(Counter.PROTOCOL_ERRORS, 1);
      closeWithError(malformed.getMessage());
      return true;
    }
    memoryWaitMillis = 0;
    session.handleRequest(addRequest(parser.getRequestBytes(), nowNanos), arguments);
    return true;
  }

  private void awaitParserMemory() {
    if (!parser.isWaitingForMemory() || memoryRetryScheduled) {
      return;
    }
    if (memoryWaitMillis > server.limits.holdTimeout().toMillis()) {
      throw parser.rejectRequest(new CommandException(Routing.MEMORY_ERROR));
    }
    memoryWaitMillis += Dispatcher.RETRY_INTERVAL_MILLIS;
    memoryRetryScheduled = true;
    dispatcher.scheduleTask(
        () -> {
          memoryRetryScheduled = false;
          dispatcher.markChanged(this);
        },
        Dispatcher.RETRY_INTERVAL_MILLIS);
  }

  private Request addRequest(long argumentBytes, long nowNanos) {
    Request request = new Request(session.resp3, nowNanos);
    request.argumentBytes = argumentBytes;
    request.admittedBytes = argumentBytes + request.chargedReplyBytes;
    admissionShare.chargeBytes(request.admittedBytes);
    memory.chargeBytes(request.admittedBytes);
    pendingRequests.add(request);
    return request;
  }

  private void writeReplies() {
    int replyCount = 0;
    long replyBytes = 0;
    long chargedBytes = 0;
    for (Request request : pendingRequests) {
      if (!request.finished || (!abandonedRequests.isEmpty() && publishesWithReply(request))) {
        break;
      }
      replyCount++;
      replyBytes += request.reply.getLength();
      chargedBytes += request.argumentBytes + request.chargedReplyBytes;
    }
    if (replyCount == 0) {
      return;
    }
    repliedSinceLastCheck = true;
    server.metrics.addCount(Counter.COMMANDS, replyCount);
    memory.chargeBytes(replyBytes - chargedBytes);
    output.startReplies(replyBytes);
    for (int index = 0; index < replyCount; index++) {
      Request request = pendingRequests.removeFirst();
      if (publishesWithReply(request)) {
        publishMessages(request);
      }
      ReplyWriter reply = request.reply;
      if (reply.isError()) {
        server.metrics.addCount(Counter.ERROR_REPLIES, 1);
      }
      reply.copyTo(output);
    }
    output.flushReplies();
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
      dispatcher.scheduleTask(channel::close, LINGER_MILLIS);
    }
  }

  /** Answers the requests that have waited beyond all timeouts. */
  private void abandonTimedOutRequests() {
    ClientLimits limits = server.limits;
    long timeoutNanos =
        limits.stallTimeout().plus(limits.holdTimeout()).plus(limits.forwardTimeout()).toNanos();
    long nowNanos = System.nanoTime();
    for (int count = pendingRequests.size(); count > 0; count--) {
      Request request = pendingRequests.removeFirst();
      if (nowNanos - request.receivedNanos < timeoutNanos) {
        pendingRequests.add(request);
      } else if (request.finished) {
        pendingRequests.add(request);
        deferMessages(request);
      } else {
        timeOutRequest(request, nowNanos);
      }
    }
    removeFinishedAbandonedRequests();
  }

  /** Lets the reply of a finished request precede its messages, which keep their order. */
  private void deferMessages(Request request) {
    if (publishesWithReply(request)) {
      request.abandoned = true;
      abandonedRequests.add(request);
      // The request is in both queues now, and each releases this charge.
      memory.chargeBytes(request.argumentBytes + request.chargedReplyBytes);
    }
  }

  /**
   * Appends {@code request} to the pending ones, or a substitute if a partition's thread may still
   * write its reply. Its memory then stays charged.
   */
  private void timeOutRequest(Request request, long nowNanos) {
    if (request.timeoutError == null) {
      pendingRequests.add(request);
    } else {
      request.abandoned = true;
      abandonedRequests.add(request);
      releaseAdmission(request);
      Request substitute = addRequest(0, nowNanos);
      substitute.reply.setError(request.timeoutError);
      finishRequest(substitute);
      if (request == barrier) {
        barrier = substitute;
      }
    }
    if (request.timeoutHandler != null) {
      request.timeoutHandler.run();
    }
  }

  private void checkStall() {
    boolean authenticated = session.authentication.isAuthenticated();
    if (!authenticated && !authenticatedAtLastCheck) {
      // Not logged, because anyone who can reach the port could fill the log.
      server.metrics.addCount(Counter.CONNECTIONS_STALLED, 1);
      channel.close();
    } else if (session.subscriptions.isSubscribed() && session.authentication.isRevoked()) {
      channel.close();
    } else if (output.checkStall() || inputStalled) {
      server.metrics.addCount(Counter.CONNECTIONS_STALLED, 1);
      LOGGER.warn(
          "closing the connection of client {}: no progress for {} with unsentBytes={}",
          channel.remoteAddress(),
          server.limits.stallTimeout(),
          output.getUnsentBytes());
      channel.close();
    } else if (!repliedSinceLastCheck) {
      abandonTimedOutRequests();
    }
    repliedSinceLastCheck = false;
    authenticatedAtLastCheck = authenticated;
    inputStalled = !paused && parser.hasChargedMemory();
  }
}
