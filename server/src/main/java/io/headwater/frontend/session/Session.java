package io.headwater.frontend.session;

import io.headwater.command.Task;
import io.headwater.frontend.connection.Connection;
import io.headwater.frontend.connection.Request;
import io.headwater.frontend.dispatch.TaskRouter;
import org.jspecify.annotations.Nullable;

/**
 * What a command may use of the client that sent it. Confined to the connection's scheduler, apart
 * from the getters of thread-safe state.
 */
public interface Session {
  Connection getConnection();

  ClientSettings getSettings();

  Authentication getAuthentication();

  TaskRouter getRouter();

  /** Thread-safe. */
  boolean isSubscribed();

  /**
   * Runs {@code task} on the partition of its keys, or at once if it has none, and finishes {@code
   * request}.
   */
  void submitTask(Request request, Task task);

  /** Adds {@code request}, which is ending, to the slow log if it qualifies. */
  void logIfSlow(Request request);

  /** Returns to the state of a new connection. */
  void resetSession();

  /** In RESP2, messages look like replies, so a subscriber may send only a few commands. */
  default boolean isInSubscriberMode() {
    return isSubscribed() && !getSettings().isResp3();
  }

  /** Marks the reply of {@code request} as complete. */
  default void finishRequest(Request request) {
    getConnection().getSequencer().finishRequest(request);
  }

  default void failRequest(Request request, @Nullable String error) {
    request.getReply().setError(error);
    finishRequest(request);
  }
}
