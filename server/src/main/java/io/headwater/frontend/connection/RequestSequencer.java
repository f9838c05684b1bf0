package io.headwater.frontend.connection;

import io.headwater.command.CommandException;
import io.headwater.command.ReplyWriter;
import io.headwater.config.ClientLimits;
import io.headwater.frontend.connection.ClientMetrics.Counter;
import io.headwater.frontend.connection.Request.State;
import io.headwater.resp.ReplyOutput;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Orders the replies and published messages of one connection, and accounts for its requests.
 * Confined to the connection's event loop.
 *
 * <p>A request is in {@link #replyQueue} until its reply is written. It then moves to {@link
 * #effectQueue} if it may still take effect, or its messages must wait for such a request. Its
 * memory is released when it leaves both.
 */
public final class RequestSequencer {
  /** The connection. */
  interface Owner {
    /**
     * Memory or admission has been released. If {@code replyReady}, a reply may also be written.
     */
    void onProgress(boolean replyReady);

    /** See {@link ConnectionHandler#isQuiescent}. */
    boolean isQuiescent();

    void publishMessage(byte[] message);
  }

  /** A request that runs alone: no later one is parsed until it is answered. */
  private static final class Barrier {
    enum Kind {
      /** Starts once all earlier requests are answered. */
      AFTER_REPLIES,
      /** Also waits for those that have timed out. */
      AFTER_EFFECTS,
      /** Like {@link #AFTER_REPLIES}, and may then wait without a limit. */
      BLOCKING
    }

    final Request request;
    final Kind kind;

    /** Null once it has started. */
    @Nullable Runnable action;

    Barrier(Request request, Kind kind, @Nullable Runnable action) {
      this.request = request;
      this.kind = kind;
      this.action = action;
    }
  }

  private final Owner owner;
  private final ClientLimits limits;
  private final ClientMetrics metrics;
  private final MemoryAccount memory;
  private final AdmissionControl.Share admissionShare;
  private final ArrayDeque<Request> replyQueue = new ArrayDeque<>();
  private final ArrayDeque<Request> effectQueue = new ArrayDeque<>(0);
  private @Nullable Barrier barrier;

  /** The requests in {@link State#TIMED_OUT}. */
  private int timedOutRequestCount;

  /** The finished requests whose messages wait for earlier requests. */
  private int unpublishedRequestCount;

  /** The published messages that wait for the broker's thread. */
  private int undeliveredMessageCount;

  private int submittedWorkCount;
  private boolean progressedSinceLastCheck;
  private boolean closed;

  RequestSequencer(
      Owner owner,
      ClientLimits limits,
      ClientMetrics metrics,
      MemoryAccount memory,
      AdmissionControl.Share admissionShare) {
    this.owner = owner;
    this.limits = limits;
    this.metrics = metrics;
    this.memory = memory;
    this.admissionShare = admissionShare;
  }

  /** Marks the reply of {@code request} as complete. */
  public void finishRequest(Request request) {
    if (request.hasMessages()) {
      unpublishedRequestCount++;
    }
    releaseAdmission(request);
    if (request.state == State.RUNNING) {
      request.state = State.FINISHED;
      request.chargeReply(memory);
      owner.onProgress(request == replyQueue.peek());
    } else if (request.state == State.TIMED_OUT) {
      request.state = State.FINISHED_LATE;
      timedOutRequestCount--;
      retireFinishedEffects();
    }
  }

  /**
   * Runs {@code action} once all earlier requests are answered, and parses on once {@code request}
   * finishes.
   */
  public void runAlone(Request request, Runnable action) {
    setBarrier(new Barrier(request, Barrier.Kind.AFTER_REPLIES, action));
  }

  /**
   * Like {@link #runAlone}, for an {@code action} that must not overtake a request that has timed
   * out. If {@code request} times out behind one, {@code action} never runs.
   */
  public void runAfterEffects(Request request, Runnable action) {
    var created = new Barrier(request, Barrier.Kind.AFTER_EFFECTS, action);
    setBarrier(created);
    request.setTimeoutHandler(
        () -> {
          if (created.action != null) {
            created.action = null;
            request.getReply().setError(ClientErrors.READ_TIMEOUT_ERROR);
            finishRequest(request);
          }
        });
  }

  /**
   * Finishes {@code request} with {@code action}, once all earlier requests have taken effect or
   * timed out.
   */
  public void runInOrder(Request request, Runnable action) {
    Runnable finishingAction =
        () -> {
          try {
            action.run();
          } catch (CommandException error) {
            request.getReply().setError(error.getMessage());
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
  public void startInOrder(Request request, Runnable action) {
    if (timedOutRequestCount == 0 && canStartInOrder()) {
      action.run();
    } else {
      runAfterEffects(request, action);
    }
  }

  /** Parses no request behind {@code request} until the result runs. */
  public Runnable suspendParsing(Request request) {
    barrier = new Barrier(request, Barrier.Kind.AFTER_REPLIES, null);
    return () -> setBarrier(null);
  }

  /**
   * Charges a message of {@code byteCount} until the result runs, which must follow its delivery.
   */
  public Runnable beginDelivery(long byteCount) {
    memory.chargeBytes(byteCount);
    undeliveredMessageCount++;
    return () -> {
      memory.chargeBytes(-byteCount);
      undeliveredMessageCount--;
      closeAccountIfUnused();
      owner.onProgress(true);
    };
  }

  /**
   * Counts work on another thread. It holds its requests, and builds their replies, after the
   * socket has closed.
   */
  public void addSubmittedWork(int count) {
    if (closed) {
      metrics.addBusyClosedConnections(
          Integer.signum(submittedWorkCount + count) - Integer.signum(submittedWorkCount));
    }
    submittedWorkCount += count;
    closeAccountIfUnused();
  }

  /** Records the progress of a request with many steps, which times out only if one stalls. */
  public void postponeTimeout() {
    progressedSinceLastCheck = true;
  }

  /** Stops counting {@code request} in {@link AdmissionControl}. */
  public void releaseAdmission(Request request) {
    if (!closed) {
      admissionShare.chargeBytes(-request.admittedBytes);
      request.admittedBytes = 0;
    }
  }

  Request addRequest(boolean resp3, long argumentBytes, long nowNanos) {
    var request = new Request(resp3, nowNanos);
    request.addArgumentBytes(argumentBytes);
    request.admittedBytes = request.getChargedBytes();
    admissionShare.chargeBytes(request.admittedBytes);
    memory.chargeBytes(request.admittedBytes);
    replyQueue.add(request);
    return request;
  }

  void runBlocking(Request request, Runnable action) {
    setBarrier(new Barrier(request, Barrier.Kind.BLOCKING, action));
  }

  boolean isBlocked() {
    return barrier != null && barrier.kind == Barrier.Kind.BLOCKING;
  }

  boolean canAcceptRequest() {
    return barrier == null
        && undeliveredMessageCount < limits.maxPendingRequests()
        && replyQueue.size() < limits.maxPendingRequests()
        && admissionShare.hasRoom();
  }

  boolean hasPendingReplies() {
    return !replyQueue.isEmpty();
  }

  boolean isNextReply(Request request) {
    return replyQueue.peek() == request;
  }

  /**
   * Starts the request that runs alone, or ends its barrier. Call it after {@link #writeReplies}.
   */
  void advanceBarrier() {
    if (barrier == null) {
      return;
    }
    Runnable action = barrier.action;
    if (barrier.request.state != State.RUNNING) {
      barrier = null;
    } else if (action != null
        && isNextReply(barrier.request)
        && (barrier.kind != Barrier.Kind.AFTER_EFFECTS || effectQueue.isEmpty())) {
      barrier.action = null;
      action.run();
    }
  }

  /**
   * Writes the replies that no earlier request holds back. Their bytes stay charged for {@code
   * output}.
   */
  void writeReplies(ReplyOutput output) {
    int replyCount = 0;
    long replyBytes = 0;
    long retiredBytes = 0;
    boolean followsEffects = !effectQueue.isEmpty();
    for (Request request : replyQueue) {
      State state = request.state;
      if (state == State.RUNNING
          || (followsEffects && state == State.FINISHED && request.hasMessages())) {
        break;
      }
      replyCount++;
      replyBytes += request.getClientReply().getLength();
      if (outlivesReply(request, followsEffects)) {
        followsEffects = true;
      } else {
        retiredBytes += request.getChargedBytes();
      }
    }
    if (replyCount == 0) {
      return;
    }
    progressedSinceLastCheck = true;
    metrics.addCount(Counter.COMMANDS, replyCount);
    memory.chargeBytes(replyBytes - retiredBytes);
    output.startReplies(replyBytes);
    for (int index = 0; index < replyCount; index++) {
      Request request = replyQueue.removeFirst();
      ReplyWriter reply = request.getClientReply();
      if (outlivesReply(request, !effectQueue.isEmpty())) {
        effectQueue.add(request);
      } else {
        retireRequest(request);
      }
      if (reply.isError()) {
        metrics.addCount(Counter.ERROR_REPLIES, 1);
      }
      reply.copyTo(output);
    }
    output.flushReplies();
  }

  /**
   * Answers the requests that have waited beyond all timeouts, unless there was progress since the
   * previous call.
   */
  void checkTimeouts(long nowNanos) {
    if (!progressedSinceLastCheck) {
      long timeoutNanos =
          limits.stallTimeout().plus(limits.holdTimeout()).plus(limits.forwardTimeout()).toNanos();
      for (Request request : replyQueue) {
        if (nowNanos - request.getReceivedNanos() >= timeoutNanos) {
          timeOutRequest(request);
        }
      }
      owner.onProgress(true);
    }
    progressedSinceLastCheck = false;
  }

  /** Drops the replies. The messages of requests that have taken effect are still published. */
  void closeSequencer() {
    closed = true;
    metrics.addBusyClosedConnections(Integer.signum(submittedWorkCount));
    replyQueue.removeIf(request -> request.hasFinished() && !request.hasMessages());
    admissionShare.releaseAllBytes();
    closeAccountIfUnused();
  }

  private void setBarrier(@Nullable Barrier newBarrier) {
    barrier = newBarrier;
    owner.onProgress(true);
  }

  private boolean canStartInOrder() {
    return unpublishedRequestCount == 0 && owner.isQuiescent();
  }

  private static boolean outlivesReply(Request request, boolean followsEffects) {
    return request.state == State.TIMED_OUT || (followsEffects && request.hasMessages());
  }

  private void timeOutRequest(Request request) {
    switch (request.state) {
      case RUNNING -> {
        if (request.getTimeoutError() != null) {
          request.state = State.TIMED_OUT;
          timedOutRequestCount++;
          request.createTimeoutReply();
          releaseAdmission(request);
        }
        if (request.timeoutHandler != null) {
          request.timeoutHandler.run();
        }
      }
      case FINISHED -> request.state = State.MESSAGES_DEFERRED;
      case MESSAGES_DEFERRED, TIMED_OUT, FINISHED_LATE -> {}
    }
  }

  private void retireFinishedEffects() {
    while (!effectQueue.isEmpty() && effectQueue.getFirst().hasFinished()) {
      Request request = effectQueue.removeFirst();
      memory.chargeBytes(-request.getChargedBytes());
      retireRequest(request);
    }
    owner.onProgress(true);
  }

  /** Call this in request order, once no earlier request can still take effect. */
  private void retireRequest(Request request) {
    if (request.hasFinished() && request.hasMessages()) {
      unpublishedRequestCount--;
      request.getReply().getPublications().forEach(owner::publishMessage);
    }
    request.releaseLargeReply();
  }

  private void closeAccountIfUnused() {
    if (closed && submittedWorkCount == 0) {
      while (!effectQueue.isEmpty() || !replyQueue.isEmpty()) {
        retireRequest((effectQueue.isEmpty() ? replyQueue : effectQueue).removeFirst());
      }
      if (undeliveredMessageCount == 0) {
        memory.closeAccount();
      }
    }
  }
}
