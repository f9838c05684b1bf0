package io.headwater.resp;

import io.headwater.command.Arguments;
import io.headwater.command.ReplyWriter;
import org.jspecify.annotations.Nullable;

/** A request from its parsing until its reply is written. */
final class Request {
  /** Charged in advance, so that most replies need no accounting on a partition's thread. */
  static final int REPLY_ALLOWANCE_BYTES = 4 << 10;

  /** For a blocking command, the start of its current attempt. */
  long receivedNanos;

  ReplyWriter reply;

  /** Null for a malformed request, and for a step of another request. */
  @Nullable Arguments arguments;

  /** The size of the arguments, which is charged to the connection. */
  long argumentBytes;

  /** The size that is charged to the connection for the reply. */
  long chargedReplyBytes = REPLY_ALLOWANCE_BYTES;

  /** The size of a reply that was dropped for lack of memory; charged before the next run. */
  long requiredReplyBytes;

  /** The size that is charged to {@link AdmissionControl} until the request finishes. */
  long admittedBytes;

  boolean finished;

  /** The reply after a timeout, or null if the request does not wait for a partition. */
  @Nullable String timeoutError;

  /**
   * Runs on the event loop at a timeout. With a {@link #timeoutError}, it updates the session's
   * state for that reply. Without one, it may finish the request.
   */
  @Nullable Runnable timeoutHandler;

  /**
   * Whether the reply no longer waits for the request's effects. The request then must not start.
   */
  volatile boolean abandoned;

  Request(boolean resp3, long receivedNanos) {
    this.reply = new ReplyWriter(resp3);
    this.receivedNanos = receivedNanos;
  }

  /** Raises the charge for the reply to {@code bytes}; see {@link MemoryAccount#tryCharge}. */
  boolean tryChargeReply(MemoryAccount memory, long bytes, boolean essential) {
    if (bytes > chargedReplyBytes) {
      if (!memory.tryCharge(bytes - chargedReplyBytes, essential)) {
        return false;
      }
      chargedReplyBytes = bytes;
    }
    return true;
  }

  /** Charges the reply of a request that changed nothing, or replaces it with an error. */
  void chargeReplyOrFail(MemoryAccount memory) {
    if (!tryChargeReply(memory, reply.getHeapBytes(), true)) {
      reply.setError(Routing.MEMORY_ERROR);
    }
  }

  /** Returns the charge for the reply to its initial size. */
  void releaseReplyReservation(MemoryAccount memory) {
    memory.chargeBytes(REPLY_ALLOWANCE_BYTES - chargedReplyBytes);
    chargedReplyBytes = REPLY_ALLOWANCE_BYTES;
    requiredReplyBytes = 0;
  }

  void dropReply() {
    reply = new ReplyWriter(reply.isResp3());
  }
}
