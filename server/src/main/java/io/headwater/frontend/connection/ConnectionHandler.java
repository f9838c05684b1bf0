package io.headwater.frontend.connection;

import io.headwater.command.Arguments;
import io.headwater.command.CommandException;
import io.headwater.command.ReplyWriter;
import org.jspecify.annotations.Nullable;

/** The protocol state above a {@link Connection}. It is called on the connection's scheduler. */
public interface ConnectionHandler {
  /** Must lead to {@link RequestSequencer#finishRequest}. */
  void handleRequest(Request request, Arguments arguments);

  /**
   * Answers a request that exceeds a limit. {@code name} has only the command's name, if that has
   * arrived.
   */
  void rejectRequest(Request request, @Nullable Arguments name, CommandException error);

  boolean isResp3();

  boolean isAuthenticated();

  /** Returns whether the connection receives messages although its user was changed or removed. */
  boolean isRevokedSubscriber();

  /** Returns whether a request may take effect at once without overtaking a task or a message. */
  boolean isQuiescent();

  /** Publishes a {@code message} that was attached to a reply. */
  void publishMessage(byte[] message);

  boolean hasMessages();

  /** Removes the messages that await the socket and returns them, or null if there are none. */
  @Nullable ReplyWriter takeMessages();

  void onClosed();
}
