package io.headwater.frontend;

import io.headwater.command.Arguments;
import io.headwater.command.BlockingHandler;
import io.headwater.command.Command;
import io.headwater.command.CommandException;
import io.headwater.command.Invocation;
import io.headwater.command.ReplyWriter;
import io.headwater.command.Task;
import io.headwater.frontend.blocking.BlockedCommand;
import io.headwater.frontend.connection.Connection;
import io.headwater.frontend.connection.ConnectionHandler;
import io.headwater.frontend.connection.Request;
import io.headwater.frontend.dispatch.Dispatcher;
import io.headwater.frontend.dispatch.KeyPreparer;
import io.headwater.frontend.dispatch.RoutedTask;
import io.headwater.frontend.dispatch.TaskRouter;
import io.headwater.frontend.pubsub.PubSubCommands;
import io.headwater.frontend.pubsub.Publication;
import io.headwater.frontend.pubsub.Subscriptions;
import io.headwater.frontend.session.Authentication;
import io.headwater.frontend.session.ClientSettings;
import io.headwater.frontend.session.ServerCommands;
import io.headwater.frontend.session.ServerCommands.AsyncHandler;
import io.headwater.frontend.session.ServerCommands.PreparedQueryHandler;
import io.headwater.frontend.session.ServerCommands.QueryHandler;
import io.headwater.frontend.session.ServerCommands.SessionHandler;
import io.headwater.frontend.session.Session;
import io.headwater.frontend.transaction.TransactionState;
import io.headwater.frontend.transaction.Watches;
import io.headwater.keyspace.Topology;
import io.headwater.runtime.Futures;
import org.jspecify.annotations.Nullable;

/** The protocol state of one connection. It turns each request into a reply or a task. */
final class ClientSession implements Session, ConnectionHandler, TaskRouter.Listener {
  private final ServerState server;
  private final Connection connection;
  private final ClientSettings settings;
  private final Authentication authentication;
  private final TaskRouter router;
  private final Subscriptions subscriptions;
  private final Watches watches;
  private final TransactionState transaction;

  ClientSession(ServerState server, Dispatcher dispatcher, Connection connection) {
    this.server = server;
    this.connection = connection;
    settings =
        new ClientSettings(
            server.lastSessionId.incrementAndGet(), server.node.clock(), server.node.getTopology());
    authentication = new Authentication(connection, server.security);
    router = new TaskRouter(connection, dispatcher, this);
    subscriptions = new Subscriptions(connection, settings, server.node, server.broker);
    transaction =
        new TransactionState(this, server.node, server.broker, server.keylessScriptRunner);
    watches = transaction.getWatches();
    server.sessions.add(this);
  }

  /** Commands receive no other kind of session. */
  static TransactionState getTransaction(Session session) {
    return ((ClientSession) session).transaction;
  }

  static Subscriptions getSubscriptions(Session session) {
    return ((ClientSession) session).subscriptions;
  }

  @Override
  public Connection getConnection() {
    return connection;
  }

  @Override
  public ClientSettings getSettings() {
    return settings;
  }

  @Override
  public Authentication getAuthentication() {
    return authentication;
  }

  @Override
  public TaskRouter getRouter() {
    return router;
  }

  @Override
  public boolean isSubscribed() {
    return subscriptions.isSubscribed();
  }

  @Override
  public void submitTask(Request request, Task task) {
    int slot = Invocation.computeCommonSlot(task.getKeys(), Invocation.NO_SLOT);
    if (slot == Invocation.NO_SLOT && task.containsScript()) {
      server.keylessScriptRunner.submitTask(connection, request, task);
    } else if (slot == Invocation.NO_SLOT) {
      task.evaluateWithoutKeys(request.getReply());
      finishRequest(request);
    } else {
      router.submitTask(
          slot, new RoutedTask(request, task, settings.isReadOnly(), () -> finishRequest(request)));
    }
  }

  @Override
  public void logIfSlow(Request request) {
    server.slowLog.recordRequest(this, request, server.node.clock().getNanoTime());
  }

  @Override
  public void resetSession() {
    transaction.resetState();
    subscriptions.removeAllNames();
    authentication.clearUser();
    settings.setResp3(false);
    settings.setReadOnly(false);
    settings.setName("");
  }

  @Override
  public void handleRequest(Request request, Arguments arguments) {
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
    if (KeyPreparer.needsPreparation(request, command, arguments)) {
      server.keyPreparer.prepareKeys(
          connection,
          request,
          command,
          arguments,
          () -> dispatchCommand(request, command, arguments));
    } else {
      dispatchCommand(request, command, arguments);
    }
  }

  /** Also answers a request that names no valid command. It aborts an open transaction. */
  @Override
  public void rejectRequest(Request request, @Nullable Arguments name, CommandException error) {
    String message = transaction.markAborted(error);
    if (name != null && name.isKeyword(0, "watch")) {
      watches.recordRejectedWatch();
    } else if (name != null) {
      router.recordRejection(name.getRemaining(1), message);
    }
    failRequest(request, message);
  }

  @Override
  public boolean isResp3() {
    return settings.isResp3();
  }

  @Override
  public boolean isAuthenticated() {
    return authentication.isAuthenticated();
  }

  @Override
  public boolean isRevokedSubscriber() {
    return isSubscribed() && authentication.isRevoked();
  }

  @Override
  public boolean isQuiescent() {
    // A subscriber's earlier replies must also have been written, because messages follow them.
    return router.isIdle() && !isSubscribed();
  }

  @Override
  public void publishMessage(byte[] message) {
    server.broker.publishMessage(connection, Publication.decodeMessage(message), _ -> {});
  }

  @Override
  public boolean hasMessages() {
    return subscriptions.hasBacklog();
  }

  @Override
  public @Nullable ReplyWriter takeMessages() {
    return subscriptions.takeBacklog();
  }

  @Override
  public void onClosed() {
    server.sessions.remove(this);
    subscriptions.removeAllNames();
    watches.cancelAllRegistrations();
  }

  @Override
  public boolean allowsFollowerReads(Topology topology) {
    return watches.allowsFollowerReads(topology);
  }

  @Override
  public String replaceRoutingError(String error, boolean belongsToWrite) {
    return watches.replaceRoutingError(error, belongsToWrite);
  }

  @Override
  public void onTaskExecuted(Request request, Task task, long nowNanos) {
    server.slowLog.recordRequest(this, request, nowNanos);
    if (task.isWrite()) {
      server.keyWaiters.signalWrites(task.getSignalledKeys());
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
      failRequest(request, error.getMessage());
    }
  }

  private void runCommand(Request request, Command command, Arguments arguments) {
    switch (command.handler()) {
      case BlockingHandler handler ->
          BlockedCommand.submitCommand(
              this,
              server.node,
              server.keyWaiters,
              request,
              handler,
              new Invocation(command, arguments));
      case PreparedQueryHandler handler ->
          connection
              .getSequencer()
              .runAlone(
                  request,
                  () -> {
                    Futures.endChain(
                        handler
                            .prepareQuery(this, arguments)
                            .thenRunAsync(
                                () -> {
                                  evaluateQuery(handler, arguments, request);
                                  finishRequest(request);
                                },
                                connection.getScheduler()));
                  });
      case QueryHandler handler ->
          server.keylessScriptRunner.runQuery(
              connection,
              request,
              () -> evaluateQuery(handler, arguments, request),
              () -> finishRequest(request));
      case SessionHandler handler -> {
        handler.runCommand(this, arguments, request.getReply());
        finishRequest(request);
      }
      case AsyncHandler handler -> handler.startCommand(this, arguments, request);
      default -> submitTask(request, ServerCommands.createTask(command, arguments));
    }
  }

  private void evaluateQuery(QueryHandler handler, Arguments arguments, Request request) {
    handler.evaluateQuery(this, arguments, request.getReply());
    request.chargeReplyOrFail(connection.getMemory());
  }
}
