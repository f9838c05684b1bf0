package io.headwater.resp;

import io.headwater.command.Arguments;
import io.headwater.command.BlockingHandler;
import io.headwater.command.Command;
import io.headwater.command.CommandException;
import io.headwater.command.Invocation;
import io.headwater.command.Task;
import io.headwater.resp.ServerCommands.AsyncHandler;
import io.headwater.resp.ServerCommands.QueryHandler;
import io.headwater.resp.ServerCommands.SessionHandler;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The protocol state of one connection. It turns each request into a reply or a task. */
final class Session {
  /** The keys of a request of this size and count take over a millisecond to hash. */
  private static final int MIN_PREPARED_REQUEST_BYTES = 1 << 20;

  private static final int MIN_PREPARED_ARGUMENT_COUNT = 16;

  final Connection connection;
  final ServerState server;
  final TransactionState transaction = new TransactionState(this);
  final Subscriptions subscriptions = new Subscriptions(this);
  final Authentication authentication;
  final long id;
  final long startNanos = System.nanoTime();

  @Nullable BlockedCommand blockedCommand;

  // Volatile because CLIENT LIST reads them from other event loops.
  volatile boolean resp3;
  volatile boolean readOnly;
  volatile String name = "";
  volatile String libraryName = "";
  volatile String libraryVersion = "";

  Session(Connection connection) {
    this.connection = connection;
    server = connection.server;
    authentication = new Authentication(connection);
    id = server.lastSessionId.incrementAndGet();
  }

  long getAgeSeconds() {
    return TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
  }

  void handleRequest(Request request, Arguments arguments) {
    request.arguments = arguments;
    transaction.onRequestParsed(arguments);
    Command command;
    try {
      authentication.admitRequest(arguments);
      command = server.commands.resolveCommand(arguments);
      authentication.authorizeCommand(command);
      if (isInSubscriberMode()) {
        PubSubCommands.requireSubscriberCommand(command);
      }
    } catch (CommandException error) {
      boolean endsTransaction = arguments.isKeyword(0, "exec") && authentication.isAuthenticated();
      rejectRequest(request, arguments, endsTransaction ? transaction.abortExec(error) : error);
      return;
    }
    if (request.argumentBytes >= MIN_PREPARED_REQUEST_BYTES
        && arguments.getCount() >= MIN_PREPARED_ARGUMENT_COUNT
        && command.keys().isVariable()) {
      connection.prepareRequest(
          () -> arguments.prepareKeys(command.keys()),
          () -> dispatchCommand(request, command, arguments));
    } else {
      dispatchCommand(request, command, arguments);
    }
  }

  private void dispatchCommand(Request request, Command command, Arguments arguments) {
    try {
      if (transaction.isQueueing() && !TransactionState.runsImmediately(command)) {
        transaction.queueCommand(request, command, arguments);
      } else {
        runCommand(request, command, arguments);
      }
    } catch (CommandException error) {
      request.reply.setError(error.getMessage());
      connection.finishRequest(request);
    }
  }

  /** In RESP2, messages look like replies, so a subscriber may send only a few commands. */
  boolean isInSubscriberMode() {
    return subscriptions.isSubscribed() && !resp3;
  }

  /** Answers a request that names no valid command. It aborts an open transaction. */
  void rejectRequest(Request request, @Nullable Arguments arguments, CommandException error) {
    request.reply.setError(transaction.markAborted(error));
    if (arguments != null && arguments.isKeyword(0, "watch")) {
      transaction.recordRejectedWatch();
    }
    connection.finishRequest(request);
  }

  /** Runs {@code task} on the partition of its keys, or at once if it has none. */
  void submitTask(Request request, Task task) {
    int slot = Invocation.computeCommonSlot(task.getKeys(), Invocation.NO_SLOT);
    if (slot == Invocation.NO_SLOT && task.containsScript()) {
      server.keylessScriptRunner.submitTask(connection, request, task);
    } else if (slot == Invocation.NO_SLOT) {
      task.evaluateWithoutKeys(request.reply);
      connection.finishRequest(request);
    } else {
      connection.submitTask(
          slot, new RoutedTask(request, task, readOnly, () -> connection.finishRequest(request)));
    }
  }

  private void runCommand(Request request, Command command, Arguments arguments) {
    switch (command.handler()) {
      case ServerCommands.PreparedQueryHandler handler ->
          connection.runAlone(
              request,
              () -> {
                var _ =
                    handler
                        .prepareQuery(this, arguments)
                        .thenRunAsync(
                            () -> {
                              handler.evaluateQuery(this, arguments, request.reply);
                              request.chargeReplyOrFail(connection.memory);
                              connection.finishRequest(request);
                            },
                            connection.dispatcher::executeTask);
              });
      case QueryHandler handler ->
          server.keylessScriptRunner.runQuery(
              connection,
              request,
              () -> {
                handler.evaluateQuery(this, arguments, request.reply);
                request.chargeReplyOrFail(connection.memory);
              },
              () -> connection.finishRequest(request));
      case SessionHandler handler -> {
        handler.runCommand(this, arguments, request.reply);
        connection.finishRequest(request);
      }
      case BlockingHandler handler ->
          BlockedCommand.submitCommand(
              connection, request, handler, new Invocation(command, arguments));
      case AsyncHandler handler -> handler.startCommand(this, arguments, request);
      default -> submitTask(request, server.createTask(command, arguments));
    }
  }
}
