package io.headwater.frontend.connection;

import io.headwater.command.Arguments;
import io.headwater.command.ReplyWriter;
import org.jspecify.annotations.Nullable;

/** A request from its parsing until its reply is written and its effects have ended. */
public final class Request {
  /** Charged in advance, so that most replies need no accounting on a partition's thread. */
  public static final int REPLY_ALLOWANCE_BYTES = 4 << 10;

  /**
   * Only the {@link RequestSequencer} changes the state:
   *
   * <pre>
   * RUNNING --finish--> FINISHED --timeout--> MESSAGES_DEFERRED
   * RUNNING --timeout-> TIMED_OUT --finish--> FINISHED_LATE
   * </pre>
   */
  enum State {
    RUNNING,
    /** The reply is complete. If it has messages, it waits for the effects of earlier requests. */
    FINISHED,
    /** The reply no longer waits for those effects, but its messages do. */
    MESSAGES_DEFERRED,
    /** The client gets an error. The request must not start, but may be running and take effect. */
    TIMED_OUT,
    /** The client gets that error, and only the request's messages remain. */
    FINISHED_LATE
  }

  /** Volatile because a partition's thread reads it before it starts the request. */
  volatile State state = State.RUNNING;

  /** The size that is charged to {@link AdmissionControl} until the request finishes. */
  long admittedBytes;

  @Nullable Runnable timeoutHandler;
  @Nullable Arguments arguments;

  /** For {@link SlotTraffic}. */
  long receivedBytes;

  private long receivedNanos;
  private ReplyWriter reply;
  private long argumentBytes;
  private long chargedReplyBytes = REPLY_ALLOWANCE_BYTES;
  private long requiredReplyBytes;
  private @Nullable String timeoutError;
  private @Nullable ReplyWriter timeoutReply;

  public Request(boolean resp3, long receivedNanos) {
    this.reply = new ReplyWriter(resp3);
    this.receivedNanos = receivedNanos;
  }

  public ReplyWriter getReply() {
    return reply;
  }

  /** Returns null for a malformed request, and for a step of another request. */
  public @Nullable Arguments getArguments() {
    return arguments;
  }

  /** For a blocking command, returns the start of its current attempt. */
  public long getReceivedNanos() {
    return receivedNanos;
  }

  /** Returns the size of the arguments, which is charged to the connection. */
  public long getArgumentBytes() {
    return argumentBytes;
  }

  /** Takes over {@code bytes} that the caller has charged to the connection. */
  public void addArgumentBytes(long bytes) {
    argumentBytes += bytes;
  }

  /** Adds the queued commands of a transaction, whose memory stands for their size. */
  public void addQueuedBytes(long bytes) {
    addArgumentBytes(bytes);
    receivedBytes += bytes;
  }

  public long getChargedReplyBytes() {
    return chargedReplyBytes;
  }

  /** Notes the size of a reply that was dropped for lack of memory. */
  public void setRequiredReplyBytes(long bytes) {
    requiredReplyBytes = bytes;
  }

  public long getRequiredReplyBytes() {
    return requiredReplyBytes;
  }

  /**
   * Returns whether the client gets the timeout error. The request then must not start.
   * Thread-safe.
   */
  public boolean hasTimedOut() {
    State current = state;
    return current == State.TIMED_OUT || current == State.FINISHED_LATE;
  }

  public boolean hasFinished() {
    return state != State.RUNNING && state != State.TIMED_OUT;
  }

  /** Returns the reply after a timeout, or null if the request does not wait for a partition. */
  public @Nullable String getTimeoutError() {
    return timeoutError;
  }

  public void setTimeoutError(@Nullable String error) {
    timeoutError = error;
  }

  /**
   * Runs {@code handler} on the event loop at a timeout. With a {@link #getTimeoutError}, it
   * updates the session's state for that reply. Without one, it may finish the request.
   */
  public void setTimeoutHandler(@Nullable Runnable handler) {
    timeoutHandler = handler;
  }

  /** Begins another attempt, with an empty reply and a new timeout. */
  public void restartRequest(long nowNanos) {
    dropReply();
    receivedNanos = nowNanos;
  }

  /** Raises the charge for the reply to {@code bytes}; see {@link MemoryAccount#tryCharge}. */
  public boolean tryChargeReply(MemoryAccount memory, long bytes, boolean essential) {
    if (bytes > chargedReplyBytes) {
      if (!memory.tryCharge(bytes - chargedReplyBytes, essential)) {
        return false;
      }
      chargedReplyBytes = bytes;
    }
    return true;
  }

  /** Charges the reply of a request that changed nothing, or replaces it with an error. */
  public void chargeReplyOrFail(MemoryAccount memory) {
    if (!tryChargeReply(memory, reply.getHeapBytes(), true)) {
      reply.setError(ClientErrors.MEMORY_ERROR);
    }
  }

  /** Returns the charge for the reply to its initial size. */
  public void releaseReplyReservation(MemoryAccount memory) {
    memory.chargeBytes(REPLY_ALLOWANCE_BYTES - chargedReplyBytes);
    chargedReplyBytes = REPLY_ALLOWANCE_BYTES;
    requiredReplyBytes = 0;
  }

  public void dropReply() {
    reply = new ReplyWriter(reply.isResp3());
  }

  /** Call this when the charge ends, because a partition's queue may still hold the request. */
  void releaseLargeReply() {
    if (chargedReplyBytes > REPLY_ALLOWANCE_BYTES) {
      dropReply();
    }
  }

  /** Charges the finished reply regardless of the limits. */
  void chargeReply(MemoryAccount memory) {
    if (reply.getLength() > chargedReplyBytes) {
      memory.chargeBytes(reply.getLength() - chargedReplyBytes);
      chargedReplyBytes = reply.getLength();
    }
  }

  long getChargedBytes() {
    return argumentBytes + chargedReplyBytes;
  }

  /** Call this only once the request has finished. */
  boolean hasMessages() {
    return reply.getPublicationBytes() > 0;
  }

  /** The error gets its own buffer, because a partition's thread may still write the reply. */
  void createTimeoutReply() {
    timeoutReply = new ReplyWriter(/* resp3= */ false);
    timeoutReply.setError(timeoutError);
  }

  ReplyWriter getClientReply() {
    return timeoutReply == null ? reply : timeoutReply;
  }
}
