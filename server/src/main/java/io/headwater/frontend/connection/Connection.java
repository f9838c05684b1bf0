package io.headwater.frontend.connection;

import io.headwater.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection, as commands see it. Methods run on its scheduler unless they are
 * thread-safe.
 */
public interface Connection {
  /** Follows the connection for a command that blocks. */
  interface CloseListener {
    /** {@link #isEnding} has become true. */
    void onEnding();

    void onClosed();
  }

  Scheduler getScheduler();

  MemoryAccount getMemory();

  RequestSequencer getSequencer();

  /** Returns {@code host:port} of the client. Thread-safe. */
  String getRemoteAddress();

  /** Thread-safe. */
  String getLocalAddress();

  /** Thread-safe. */
  boolean isOpen();

  /** Returns whether the client or the node is closing the connection. Thread-safe. */
  boolean isEnding();

  /** Returns whether the client has closed the connection, or only its output. Thread-safe. */
  boolean hasInputEnded();

  /** Returns whether the node has stopped reading, and so would miss the client's close. */
  boolean isReadAheadFull();

  boolean hasUnparsedInput();

  /** Returns whether a request has been parsed in part. */
  boolean hasPartialRequest();

  /** Returns whether the client has been sent everything before the reply to {@code request}. */
  boolean isAwaitingReply(Request request);

  /**
   * Like {@link RequestSequencer#runAlone}, but keeps reading, so that the node notices the
   * client's close.
   */
  void runBlocking(Request request, ReadAheadBuffer.Blocker blocker, Runnable action);

  void setCloseListener(@Nullable CloseListener listener);

  /** Returns whether a blocked command has set a {@link CloseListener}. Thread-safe. */
  boolean hasCloseListener();

  /** Sends {@link ConnectionHandler#takeMessages} now. */
  void writeMessages();

  /** Sends {@link ConnectionHandler#takeMessages} soon. Thread-safe. */
  void scheduleMessages();

  /** Parses no further request, and closes once the pending ones are answered. */
  void closeAfterReplies();

  /** Closes without waiting for replies. Thread-safe. */
  void closeNow();

  /** Logs {@code reason}, counts the connection as stalled and closes it. */
  void closeAsStalled(String reason);

  /** Logs an unexpected {@code failure} and closes the connection. */
  void closeAfterFailure(Throwable failure);
}
